"""A MinIO server on the loopback interface, with a bucket named `backup`."""

import contextlib
import secrets
import shutil
import socket
import subprocess
import urllib.request

import pytest

from tests.support.waiting import wait_until


def require_minio():
    if (executable := shutil.which("minio")) is None:
        pytest.skip("minio is not on PATH; conda-forge has it as minio-server")
    return executable


@contextlib.contextmanager
def run_s3_server(directory):
    """Yield the environment variables that select the server."""
    executable = require_minio()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    (directory / "data" / "backup").mkdir(parents=True, exist_ok=True)
    password = secrets.token_hex(16)
    environment = {
        "HOME": str(directory),
        "MINIO_ROOT_USER": "fidsync",
        "MINIO_ROOT_PASSWORD": password,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    command = [executable, "server", "--quiet", "--address", address, directory / "data"]
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: is_ready(address))
            yield get_s3_environment(address, password)
        finally:
            process.kill()


def get_s3_environment(address, password):
    return {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ACCESS_KEY_ID": "fidsync",
        "AWS_SECRET_ACCESS_KEY": password,
        "AWS_REGION": "us-east-1",
        "NO_PROXY": "127.0.0.1",
    }


def is_ready(address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://{address}/minio/health/cluster"):
        return True
    return False
