"""The link emulator's process: `python -m fidsync.cluster.link_node CONFIG_FILE STATE_FILE`."""

import signal
import socket
import sys
from pathlib import Path

import msgspec

from fidsync.cluster.link import ConfigureLink, GetLinkCounters, LinkEmulator, LinkSettings
from fidsync.config import Config, load_config, parse_address
from fidsync.encoding import decode_json
from fidsync.rpc.server import Server


class LinkState(msgspec.Struct, frozen=True):
    control_address: str
    settings: LinkSettings


def read_link_state(path: Path) -> LinkState:
    return decode_json(path.read_bytes(), LinkState, str(path))


def serve_link(config: Config, state: LinkState) -> None:
    """Forward each receiver's `address` to its `listen_address`."""
    emulator = LinkEmulator(state.settings)
    for receiver in config.receivers:
        if receiver.listen_address:
            listener = socket.create_server(parse_address(receiver.address))
            emulator.add_route(listener, receiver.listen_address)
    Server(
        state.control_address,
        config.primary_tls,
        {
            ConfigureLink: lambda request: emulator.apply_settings(request.settings),
            GetLinkCounters: lambda _request: emulator.get_counters(),
        },
    )
    signal.pause()


if __name__ == "__main__":
    serve_link(load_config(Path(sys.argv[1])), read_link_state(Path(sys.argv[2])))
