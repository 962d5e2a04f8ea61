"""The protocol versions of this release. A version covers all messages and all stored formats.

Two processes connect if their ranges overlap. They use what a version adds only once the repository
records it as finalized. "Changing a message or a format" in CONTRIBUTING.md has the rules.
"""

PROTOCOL_VERSIONS = range(7, 8)

# The names for the TLS handshake (ALPN). A server selects the first that its client offers.
VERSIONS_BY_NAME = {f"fidsync/{version}": version for version in reversed(PROTOCOL_VERSIONS)}

_min_peer_version = PROTOCOL_VERSIONS[0]


def get_min_peer_version() -> int:
    return _min_peer_version


def refuse_older_peers(finalized_version: int) -> None:
    """Make this process refuse all calls from and to peers that lack `finalized_version`."""
    global _min_peer_version
    _min_peer_version = max(_min_peer_version, finalized_version)
