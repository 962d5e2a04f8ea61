"""Measures the link and the S3 store without fidsync. Each command prints one line of JSON.

Several hosts that measure from the same UNIX_TIME load the link or the store together.
`benchmarks.time_table` adds up the rates in the files named `*.capacity.json`.
"""

import multiprocessing
import os
import secrets
import socket
import statistics
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Annotated

import obstore.store
import typer

from benchmarks.testbed import print_summary
from fidsync.config import parse_address

BLOCK_BYTES = 4 << 20
SMALL_OBJECT_BYTES = 1024
LATENCY_SAMPLE_COUNT = 11
TIMEOUT_SECONDS = 30
START_DELAY_SECONDS = 3  # For the processes to load their libraries.

StartTime = Annotated[float, typer.Option(help="UNIX_TIME. By default, as soon as possible.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


def measure_latency(function):
    def time_call(index):
        start_time = time.monotonic()
        function(index)
        return time.monotonic() - start_time

    return statistics.median(map(time_call, range(LATENCY_SAMPLE_COUNT)))


def measure_rate(send_blocks, targets, thread_count, start_time, duration_seconds):
    """Call `send_blocks` in `thread_count` threads of one process for each of `targets`."""
    start_time = start_time or time.time() + START_DELAY_SECONDS
    assert time.time() < start_time, f"start_time {start_time} has passed"
    with ProcessPoolExecutor(len(targets), multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(
                _run_threads, send_blocks, target, thread_count, start_time, duration_seconds
            )
            for target in targets
        ]
        block_counts, end_times = zip(*(future.result() for future in futures), strict=True)
    return sum(block_counts) * BLOCK_BYTES / (max(end_times) - start_time)


def _run_threads(send_blocks, target, thread_count, start_time, duration_seconds):
    block = os.urandom(BLOCK_BYTES)
    time.sleep(max(start_time - time.time(), 0))
    with ThreadPoolExecutor(thread_count) as executor:
        arguments = target, block, start_time + duration_seconds
        futures = [executor.submit(send_blocks, *arguments) for _ in range(thread_count)]
        return sum(future.result() for future in futures), time.time()


def open_bucket(url):
    """The AWS_* variables select the server."""
    return obstore.store.S3Store.from_url(
        url, client_options={"allow_http": True}, retry_config={"max_retries": 0}
    )


def _put_blocks(url, block, end_time):
    store, block_count = open_bucket(url), 0
    while not block_count or time.time() < end_time:
        store.put(secrets.token_hex(16), block, use_multipart=False)
        block_count += 1
    return block_count


def measure_store(bucket, duration_seconds, process_count, thread_count, start_time=0.0):
    """The latencies are those of the idle store. The objects are deleted afterwards."""
    url = f"s3://{bucket}/capacity-{secrets.token_hex(8)}"
    store, data = open_bucket(url), os.urandom(SMALL_OBJECT_BYTES)
    capacity = {
        "store_write_s": measure_latency(lambda index: store.put(f"small-{index}", data)),
        "store_read_s": measure_latency(lambda index: store.get(f"small-{index}").bytes()),
        "store_bytes_per_s": measure_rate(
            _put_blocks, [url] * process_count, thread_count, start_time, duration_seconds
        ),
    }
    store.delete([entry["path"] for entry in store.list().collect()])
    return capacity


def _connect_sink(address):
    connection = socket.create_connection(parse_address(address), TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def _request_acknowledgement(connection):
    connection.sendall(b"?")
    assert connection.recv(1) == b"!", "the sink closed the connection"


def _send_blocks(address, block, end_time):
    block_count = 0
    with _connect_sink(address) as connection:
        while not block_count or time.time() < end_time:
            connection.sendall(b"+")
            connection.sendall(block)
            block_count += 1
        _request_acknowledgement(connection)
    return block_count


def _discard_blocks(connection):
    buffer = bytearray(BLOCK_BYTES)
    with connection:
        while command := connection.recv(1):
            if command == b"?":
                connection.sendall(b"!")
            else:
                connection.recv_into(buffer, flags=socket.MSG_WAITALL)


@app.command("sink")
def run_sink(address: str, duration: float = 60):
    """At the backup site, discard what `link` sends to ADDRESS, for --duration seconds."""

    def accept_connections():
        while True:
            connection, _ = listener.accept()
            threading.Thread(target=_discard_blocks, args=[connection], daemon=True).start()

    listener = socket.create_server(parse_address(address), backlog=256)
    threading.Thread(target=accept_connections, daemon=True).start()
    time.sleep(duration)


@app.command("link")
def print_link_capacity(
    addresses: list[str], start: StartTime = 0, duration: float = 5, connections: int = 4
):
    """At the primary site, send over --connections connections to each sink of ADDRESSES."""
    with print_summary(digit_count=5) as summary, _connect_sink(addresses[0]) as connection:
        summary["round_trip_s"] = measure_latency(lambda _: _request_acknowledgement(connection))
        summary["link_bytes_per_s"] = measure_rate(
            _send_blocks, addresses, connections, start, duration
        )


@app.command("store")
def print_store_capacity(
    bucket: str, start: StartTime = 0, duration: float = 5, processes: int = 2, threads: int = 8
):
    """At the backup site, write objects of 4 MiB to BUCKET."""
    with print_summary(digit_count=5) as summary:
        summary |= measure_store(bucket, duration, processes, threads, start)
