"""Finds the user at the other end of a loopback connection, for which TCP has no `SO_PEERCRED`."""

import contextlib
import ipaddress
import socket
import struct
from pathlib import Path

_TABLE_PATHS = (Path("/proc/net/tcp"), Path("/proc/net/tcp6"))

_Endpoint = tuple[ipaddress.IPv4Address | ipaddress.IPv6Address, int]


def find_peer_uid(connection: socket.socket) -> int | None:
    """Return the owner of the peer's socket, or None if no local process has it open."""
    addresses = connection.getpeername(), connection.getsockname()
    expected = [_normalize_endpoint(*address[:2]) for address in addresses]
    for path in _TABLE_PATHS:
        with contextlib.suppress(FileNotFoundError):  # IPv6 can be disabled.
            for line in path.read_text().splitlines()[1:]:
                _, local, remote, _, _, _, _, uid, _, inode, *_ = line.split()
                # A closed socket has no inode, and can be listed with UID 0.
                if inode != "0" and list(map(_parse_endpoint, (local, remote))) == expected:
                    return int(uid)
    return None


def _parse_endpoint(text: str) -> _Endpoint:
    """The kernel prints an address as 32-bit words in the byte order of the host."""
    host, _, port = text.partition(":")
    words = struct.iter_unpack(">I", bytes.fromhex(host))
    return _normalize_endpoint(b"".join(struct.pack("=I", *word) for word in words), int(port, 16))


def _normalize_endpoint(host: str | bytes, port: int) -> _Endpoint:
    address = ipaddress.ip_address(host)
    return getattr(address, "ipv4_mapped", None) or address, port
