"""Calibrates the link emulator: the round trip and the rate that it delivers."""

import multiprocessing
import socket
import statistics
import time

import typer

from fidsync.cluster.link import LinkEmulator, LinkSettings
from fidsync.text import parse_rate
from tests.cluster.test_link import connect_sites

DURATION_SECONDS = 3
BLOCK_BYTES = 1 << 20
TLS_RECORD_BYTES = 16 << 10


def measure_round_trip(primary, backup):
    start_time = time.monotonic()
    primary.sendall(b"x")
    backup.sendall(backup.recv(1))
    assert primary.recv(1) == b"x"
    return time.monotonic() - start_time


def send_blocks(connection, block_count):
    record = bytes(TLS_RECORD_BYTES)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(block_count * BLOCK_BYTES // TLS_RECORD_BYTES):
        connection.sendall(record)


def receive_blocks(connection, block_count):
    block = bytearray(BLOCK_BYTES)
    for _ in range(block_count):
        assert connection.recv_into(block, flags=socket.MSG_WAITALL) == BLOCK_BYTES


def measure_rate(bytes_per_second, connection_count):
    """Return Gbit/s and the emulator's CPU seconds per GB. Each endpoint is another process."""
    emulator = LinkEmulator(LinkSettings(bytes_per_second=bytes_per_second))
    block_count = int(DURATION_SECONDS * bytes_per_second / BLOCK_BYTES / connection_count) + 1
    processes = [
        multiprocessing.get_context("fork").Process(target=function, args=[end, block_count])
        for _ in range(connection_count)
        for function, end in zip(
            [send_blocks, receive_blocks], connect_sites(emulator), strict=True
        )
    ]
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    gigabytes = emulator.get_counters().bytes_to_backup / 1e9
    cpu_seconds = time.process_time() - start_cpu_seconds
    return 8 * gigabytes / (time.monotonic() - start_time), cpu_seconds / gigabytes


def run_benchmark(repeats: int = 3):
    ends = connect_sites(LinkEmulator(LinkSettings()))
    seconds = statistics.median(measure_round_trip(*ends) for _ in range(200))
    print(f"round trip set to 4 ms: median {seconds * 1000:.2f} ms")
    for rate, connection_count in [("100Mbit", 8), ("10Gbit", 1), ("10Gbit", 24), ("40Gbit", 24)]:
        results = [measure_rate(parse_rate(rate), connection_count) for _ in range(repeats)]
        rates, costs = zip(*results, strict=True)
        print(
            f"{rate}, {connection_count} connections: {min(rates):.3f}-{max(rates):.3f} Gbit/s, "
            f"at most {max(costs):.2f} CPU-s per GB"
        )


if __name__ == "__main__":
    typer.run(run_benchmark)
