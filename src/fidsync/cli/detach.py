"""`fidsync detach`."""

import re
from typing import Annotated

import typer

from fidsync.errors import ConfigurationError
from fidsync.source.lustre.agent.node import Node
from fidsync.source.lustre.agent.pools import PoolGuard


def run_command(
    target: Annotated[str, typer.Argument(metavar="TARGET", help="A name such as lab-OST002a.")],
) -> None:
    """Unmount what the agent has mounted from a Lustre target's pool, so that it can be exported.

    Run it as root on the target's server, after unmounting the target. It needs no running agent.
    """
    if not (match := re.fullmatch(r"([\w-]{1,8})-((?:MDT|OST)[0-9a-f]{4})", target, re.ASCII)):
        raise ConfigurationError(f"target {target!r} is not a name such as lab-OST002a")
    PoolGuard(Node(match[1])).release_pool(match[2])
