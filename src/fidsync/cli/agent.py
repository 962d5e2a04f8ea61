"""`fidsync agent`."""

import os
from pathlib import Path

import msgspec

from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import LustreConfig, find_node, load_config
from fidsync.control.running_config import RunningConfig
from fidsync.deployment.ownership import require_root_ownership
from fidsync.errors import ConfigurationError
from fidsync.memory import retain_freed_buffers
from fidsync.monitoring.logs import configure_logging
from fidsync.protocol.settings import GetSettings
from fidsync.rpc.server import Server, reduce_thread_switch_interval
from fidsync.source.lustre.agent.node import Node
from fidsync.source.lustre.agent.pools import PoolGuard
from fidsync.source.lustre.agent.service import create_handlers


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run the agent of a Lustre server or client, in the foreground. It is safe to kill."""
    config = load_config(config_path)
    if not isinstance(config.source, LustreConfig):
        raise ConfigurationError(f'an agent requires source.type = "lustre" in {config_path}')
    node = find_node(config.source.agents, name)
    if os.geteuid() != 0:
        raise ConfigurationError("an agent must run as root, to create and mount snapshots")
    for path in (config_path, *msgspec.structs.astuple(config.primary_tls)):
        require_root_ownership(Path(path))
    configure_logging(name)
    reduce_thread_switch_interval()
    retain_freed_buffers()
    local_node = Node(config.source.file_system)
    pools = PoolGuard(local_node)
    handlers = create_handlers(local_node, pools)
    settings_handlers = RunningConfig(config_path, config, "agent", name).handlers
    handlers = {**handlers, GetSettings: settings_handlers[GetSettings]}  # Nothing is reloadable.
    Server(node.listen_address or node.address, config.primary_tls, handlers)
    pools.watch_targets()
