"""Time and CPU of a batch of one-byte S3 reads, from thread pools and from event loops.

See journal/decisions/hedged-requests.md.
"""

import argparse
import asyncio
import functools
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import obstore.store
import uvloop

from tests.repository.s3_server import run_s3_server
from tests.support.s3_proxy import S3Proxy


def compare_designs(request_count):
    client = obstore.store.S3Store.from_url("s3://backup/a", client_options={"allow_http": True})
    client.put("key", b"data")

    def read_in_threads(executor):
        list(executor.map(lambda _: client.get_range("key", start=0, end=1), range(request_count)))

    async def read_batch():
        await asyncio.gather(
            *(client.get_range_async("key", start=0, end=1) for _ in range(request_count))
        )

    designs = {
        "32 threads": functools.partial(read_in_threads, ThreadPoolExecutor(32)),
        "512 threads": functools.partial(read_in_threads, ThreadPoolExecutor(512)),
        "asyncio": lambda: asyncio.run(read_batch()),
        "uvloop": lambda: uvloop.run(read_batch()),
    }
    for name, send_batch in list(designs.items()) * 4:
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        send_batch()
        cpu_seconds = (time.process_time() - start_cpu_seconds) / request_count
        print(f"{name}: {time.monotonic() - start_time:.2f} s, {cpu_seconds * 1e6:.0f} µs each")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--requests", type=int, default=300)
    request_count = parser.parse_args().requests
    with (
        tempfile.TemporaryDirectory() as directory,
        run_s3_server(Path(directory)) as environment,
        S3Proxy(environment, delay_seconds=0.1) as proxy,
    ):
        os.environ.update(proxy.environment)
        compare_designs(request_count)


if __name__ == "__main__":
    main()
