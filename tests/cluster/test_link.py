"""Durations are checked only against lower bounds, which a busy host cannot violate."""

import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fidsync.cluster.link import LinkCounters, LinkEmulator, LinkSettings


def connect_sites(emulator):
    """Return the primary's and the backup's end of a connection through `emulator`."""
    link_listener = socket.create_server(("127.0.0.1", 0))
    with socket.create_server(("127.0.0.1", 0)) as backup_listener:
        emulator.add_route(link_listener, f"127.0.0.1:{backup_listener.getsockname()[1]}")
        return socket.create_connection(link_listener.getsockname()), backup_listener.accept()[0]


def transfer_data(source, destination, data):
    with ThreadPoolExecutor() as executor:
        received = executor.submit(destination.makefile("rb").read)
        source.sendall(data)
        source.shutdown(socket.SHUT_WR)
        return received.result()


def test_both_directions_are_forwarded_and_counted():
    emulator = LinkEmulator(LinkSettings())
    primary, backup = connect_sites(emulator)
    data = random.Random(1).randbytes(5_000_000)
    assert transfer_data(primary, backup, data) == data
    assert transfer_data(backup, primary, b"reply") == b"reply"
    assert emulator.get_counters() == LinkCounters(len(data), 5)


def test_connections_share_the_rate():
    emulator = LinkEmulator(LinkSettings(bytes_per_second=1e6))
    connections = [connect_sites(emulator) for _ in range(4)]
    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda ends: transfer_data(*ends, bytes(100_000)), connections))
    assert time.monotonic() - start_time >= 0.4


def test_a_round_trip_takes_the_configured_time():
    primary, backup = connect_sites(LinkEmulator(LinkSettings(rtt_seconds=0.3)))
    start_time = time.monotonic()
    transfer_data(backup, primary, transfer_data(primary, backup, b"ping"))
    assert time.monotonic() - start_time >= 0.3


def test_an_outage_stalls_a_connection_without_losing_data():
    emulator = LinkEmulator(LinkSettings())
    primary, backup = connect_sites(emulator)
    emulator.apply_settings(LinkSettings(is_up=False))
    primary.sendall(b"late request")
    primary.close()
    backup.settimeout(0.3)
    with pytest.raises(TimeoutError):
        backup.recv(1)

    emulator.apply_settings(LinkSettings())
    backup.settimeout(None)
    assert backup.makefile("rb").read() == b"late request"


def test_a_closed_receiver_resets_the_sender():
    primary, backup = connect_sites(LinkEmulator(LinkSettings()))
    backup.close()
    with pytest.raises(ConnectionError):
        for _ in range(10_000):
            primary.sendall(bytes(1 << 20))


def test_unsent_data_of_a_reset_connection_does_not_use_the_link():
    emulator = LinkEmulator(LinkSettings(bytes_per_second=2000))
    primary, backup = connect_sites(emulator)
    primary.sendall(bytes(60_000))
    assert backup.recv(1)
    primary.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    primary.close()
    backup.sendall(b"heartbeat")
    backup.makefile("rb").read()
    assert emulator.get_counters().bytes_to_backup < 60_000


def test_a_stalled_receiver_blocks_only_its_own_sender():
    emulator = LinkEmulator(LinkSettings())
    primary, _stalled_backup = connect_sites(emulator)
    primary.settimeout(0.3)
    with pytest.raises(TimeoutError):
        for _ in range(500):
            primary.sendall(bytes(1 << 20))
    assert transfer_data(*connect_sites(emulator), b"other") == b"other"
