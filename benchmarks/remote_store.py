"""A testbed whose repository is on MinIO, behind a proxy that adds 20 ms to each request."""

import contextlib
import os
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.testbed import create_testbed
from tests.repository.s3_server import run_s3_server
from tests.support.s3_proxy import S3Proxy


@contextlib.contextmanager
def create_remote_testbed(parent_directory, options, is_remote):
    """Yield the testbed and the proxy. Unless `is_remote`, the repository is a directory."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
        if is_remote:
            os.environ.update(environment := stack.enter_context(run_s3_server(directory / "s3")))
            options = replace(options, repository="s3://backup/benchmark")
        testbed, proxy = stack.enter_context(create_testbed(directory, options)), None
        if is_remote:  # The testbed samples the point age without the proxy.
            proxy = stack.enter_context(S3Proxy(environment, process_count=4))
            os.environ.update(proxy.environment)
        yield testbed, proxy
