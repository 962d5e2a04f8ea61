from contextlib import closing
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, NameOption
from fidsync.cli.output import print_line
from fidsync.config import find_node, load_config
from fidsync.rpc.client import Client
from fidsync.sim.connections import get_simulator_config
from fidsync.sim.messages import DrainServer, RetireServer

RetireOption = Annotated[
    bool, typer.Option("--retire", help="Remove the server, which must be empty.")
]


def run_command(
    config_path: ConfigOption, name: NameOption, should_retire: RetireOption = False
) -> None:
    """Permanently stop placing new files or directories on a metadata or storage server."""
    config = load_config(config_path)
    node = find_node(get_simulator_config(config).list_servers(), name)
    with closing(Client(node.address, config.primary_tls)) as client:
        client.call(RetireServer() if should_retire else DrainServer())
    if should_retire:
        print_line(f"{name} is retired. Set `retired = true` for it, and run `fidsync reload`.")
    else:
        print_line(f"{name} is draining. Running clients learn that within 5 seconds.")
