"""Calibrates the link emulator: the round trip and the rate that it delivers."""

import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import typer

from fidsync.cluster.link import LinkEmulator, LinkSettings
from fidsync.text import parse_rate
from tests.cluster.test_link import connect_sites

BLOCK_BYTES = 1 << 20


def measure_round_trip(primary, backup):
    start_time = time.monotonic()
    primary.sendall(b"x")
    backup.sendall(backup.recv(1))
    assert primary.recv(1) == b"x"
    return time.monotonic() - start_time


def measure_rate(bytes_per_second, connection_count):
    emulator = LinkEmulator(LinkSettings(bytes_per_second=bytes_per_second))
    block_count = int(2 * bytes_per_second / BLOCK_BYTES / connection_count) + 1

    def send_blocks(connection):
        block = bytes(BLOCK_BYTES)
        for _ in range(block_count):
            connection.sendall(block)

    def receive_blocks(connection):
        block = bytearray(BLOCK_BYTES)
        for _ in range(block_count):
            assert connection.recv_into(block, flags=socket.MSG_WAITALL) == BLOCK_BYTES

    primaries, backups = zip(
        *(connect_sites(emulator) for _ in range(connection_count)), strict=True
    )
    start_time = time.monotonic()
    with ThreadPoolExecutor(2 * connection_count) as executor:
        executor.map(send_blocks, primaries)
        list(executor.map(receive_blocks, backups))
    byte_count = block_count * BLOCK_BYTES * connection_count
    assert emulator.get_counters().bytes_to_backup == byte_count
    return byte_count / (time.monotonic() - start_time)


def run_benchmark(repeats: int = 3):
    ends = connect_sites(LinkEmulator(LinkSettings()))
    seconds = statistics.median(measure_round_trip(*ends) for _ in range(200))
    print(f"round trip set to 4 ms: median {seconds * 1000:.2f} ms")
    for rate, connection_count in [("100Mbit", 8), ("10Gbit", 1), ("10Gbit", 16), ("40Gbit", 16)]:
        rates = [measure_rate(parse_rate(rate), connection_count) * 8e-9 for _ in range(repeats)]
        print(f"{rate}, {connection_count} connections: {min(rates):.3f}-{max(rates):.3f} Gbit/s")


if __name__ == "__main__":
    typer.run(run_benchmark)
