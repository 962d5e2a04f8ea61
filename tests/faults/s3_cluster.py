"""A distributed, erasure-coded MinIO cluster whose nodes are processes of this host."""

import contextlib
import itertools
import secrets
import shutil
import subprocess

from fidsync.cluster.topology import find_free_addresses
from tests.repository.s3_server import get_s3_environment, is_ready
from tests.support.waiting import wait_until

BUCKET = "backup"


class S3Cluster(contextlib.ExitStack):
    def start_nodes(self, directory, node_count, host):
        """Return the environment variables that select the first node."""
        executable = shutil.which("minio")
        if executable is None:
            raise SystemExit("minio is not on PATH; conda-forge has it as minio-server")
        free_addresses = itertools.islice(find_free_addresses(set()), node_count)
        addresses = [f"{host}:{address.rpartition(':')[2]}" for address in free_addresses]
        self._drives = [directory / f"drive{index}" for index in range(node_count)]
        endpoints = list(map("http://{}{}".format, addresses, self._drives))
        client_environment = get_s3_environment(addresses[0], secrets.token_hex(16))
        environment = {
            "HOME": str(directory),
            "MINIO_ROOT_USER": client_environment["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": client_environment["AWS_SECRET_ACCESS_KEY"],
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_CI_CD": "on",  # Permits drives on the root file system.
        }
        self._processes = []
        for address, drive in zip(addresses, self._drives, strict=True):
            drive.mkdir(parents=True)
            command = [executable, "server", "--quiet", "--address", address, *endpoints]
            with drive.with_suffix(".log").open("wb") as log:
                process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
            self._processes.append(self.enter_context(process))
            self.callback(process.kill)
        wait_until(lambda: all(map(is_ready, addresses)))
        for drive in self._drives:  # MinIO formats only empty drives.
            (drive / BUCKET).mkdir()
        return client_environment

    def destroy_last_node(self):
        self._processes[-1].kill()
        self._processes[-1].wait()
        shutil.rmtree(self._drives[-1])
