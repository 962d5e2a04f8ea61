"""The link emulator's process: `python -m fidsync.cluster.link_node CONFIG_FILE STATE_FILE`."""

import signal
import socket
import sys
from pathlib import Path

import msgspec

from fidsync.cluster.link import ConfigureLink, GetLinkCounters, LinkEmulator, LinkSettings
from fidsync.config import load_config, parse_address
from fidsync.encoding import decode_json
from fidsync.rpc.protocol import Request
from fidsync.rpc.server import Server


class LinkState(msgspec.Struct, frozen=True):
    control_address: str
    settings: LinkSettings


class AddRoutes(Request[None]):
    """Read the configuration again, for the receivers that were added."""


def read_link_state(path: Path) -> LinkState:
    return decode_json(path.read_bytes(), LinkState, str(path))


def serve_link(config_path: Path, state: LinkState) -> None:
    """Forward each receiver's `address` to its `listen_address`."""
    emulator, routed_addresses = LinkEmulator(state.settings), set[str]()

    def add_routes() -> None:
        for receiver in load_config(config_path).receivers:
            if receiver.listen_address and receiver.address not in routed_addresses:
                listener = socket.create_server(parse_address(receiver.address))
                emulator.add_route(listener, receiver.listen_address)
                routed_addresses.add(receiver.address)

    add_routes()
    Server(
        state.control_address,
        load_config(config_path).primary_tls,
        {
            AddRoutes: lambda _request: add_routes(),
            ConfigureLink: lambda request: emulator.apply_settings(request.settings),
            GetLinkCounters: lambda _request: emulator.get_counters(),
        },
    )
    signal.pause()


if __name__ == "__main__":
    serve_link(Path(sys.argv[1]), read_link_state(Path(sys.argv[2])))
