"""Distinguishes a storage server that is down from one that only this sender cannot reach."""

import contextlib
from collections.abc import Mapping

from fidsync.errors import FidsyncError
from fidsync.protocol.sender import ListDownServers
from fidsync.rpc.client import Client
from fidsync.source.interface import Source

_PEER_DEADLINE_SECONDS = 10.0


class IsolationDetector:
    """A sender is isolated if a peer reaches every storage server that it does, and another one.

    Senders that lack different servers therefore all continue.
    """

    def __init__(self, source: Source, node_name: str, peers: Mapping[str, Client]) -> None:
        self.error: str | None = None
        self._source = source
        self._node_name = node_name
        self._peers = peers
        self._previous_cause: str | None = None
        self._suspect_names: set[str] | None = None

    def add_suspects(self, names: list[str] | None) -> None:
        """Unless `names` is None, a task has failed. The next comparison then calls all servers."""
        if names is not None:
            self._suspect_names = {*(self._suspect_names or ()), *names}

    def compare_with_peers(self) -> None:
        cause = None
        with contextlib.suppress(FidsyncError):
            cause = self._find_cause()
        # A peer can be the first to notice that a server has returned, so one result is not enough.
        self.error, self._previous_cause = self._previous_cause and cause, cause

    def _find_cause(self) -> str | None:
        suspect_names, self._suspect_names = self._suspect_names, None
        if suspect_names is not None:
            self._source.list_snapshots()
        down_names = set(self._source.list_down_servers(suspect_names or ()))
        for peer_name, client in self._peers.items() if down_names else ():
            with contextlib.suppress(FidsyncError):
                request = ListDownServers(sorted(down_names))
                peer_names = set(client.call(request, _PEER_DEADLINE_SECONDS))
                if peer_names < down_names:
                    names = ", ".join(sorted(down_names - peer_names))
                    return f"{self._node_name} cannot reach {names}, although {peer_name} can"
        return None
