"""Measures the link and the S3 store without fidsync. Each command prints one line of JSON.

Several hosts that measure from the same UNIX_TIME load the link or the store together.
`benchmarks.time_table` adds up the rates in the files named `*.capacity.json`.
"""

import os
import secrets
import socket
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import obstore.store
import typer

from benchmarks.testbed import print_summary
from fidsync.config import parse_address

BLOCK_BYTES = 4 << 20
SMALL_OBJECT_BYTES = 1024
LATENCY_SAMPLE_COUNT = 11
TIMEOUT_SECONDS = 30

StartTime = Annotated[float, typer.Option(help="UNIX_TIME. By default, now.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


def measure_latency(function):
    def time_call(index):
        start_time = time.monotonic()
        function(index)
        return time.monotonic() - start_time

    return statistics.median(map(time_call, range(LATENCY_SAMPLE_COUNT)))


def measure_rate(send_blocks, targets, start_time, duration_seconds):
    """Call `send_blocks` in one thread for each of `targets`. Transfers release the GIL."""
    block = os.urandom(BLOCK_BYTES)
    if start_time:
        delay_seconds = start_time - time.time()
        assert delay_seconds > 0, f"start_time {start_time} has passed"
        time.sleep(delay_seconds)
    start_time = time.time()
    with ThreadPoolExecutor(len(targets)) as executor:
        end_time = start_time + duration_seconds
        block_count = sum(executor.map(lambda each: send_blocks(each, block, end_time), targets))
    return block_count * BLOCK_BYTES / (time.time() - start_time)


def open_bucket(url):
    """The AWS_* variables select the server."""
    return obstore.store.S3Store.from_url(
        url, client_options={"allow_http": True}, retry_config={"max_retries": 0}
    )


def _put_blocks(store, block, end_time):
    block_count = 0
    while not block_count or time.time() < end_time:
        store.put(secrets.token_hex(16), block, use_multipart=False)
        block_count += 1
    return block_count


def measure_store(bucket, duration_seconds, thread_count, start_time=0.0):
    """The latencies are those of the idle store. The objects are deleted afterwards."""
    url = f"s3://{bucket}/capacity-{secrets.token_hex(8)}"
    store, data = open_bucket(url), os.urandom(SMALL_OBJECT_BYTES)
    capacity = {
        "store_write_s": measure_latency(lambda index: store.put(f"small-{index}", data)),
        "store_read_s": measure_latency(lambda index: store.get(f"small-{index}").bytes()),
        "store_bytes_per_s": measure_rate(
            _put_blocks, [store] * thread_count, start_time, duration_seconds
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
            _send_blocks, addresses * connections, start, duration
        )


@app.command("store")
def print_store_capacity(bucket: str, start: StartTime = 0, duration: float = 5, threads: int = 16):
    """At the backup site, write objects of 4 MiB to BUCKET."""
    with print_summary(digit_count=5) as summary:
        summary |= measure_store(bucket, duration, threads, start)
