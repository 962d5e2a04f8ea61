"""`fidsync sender`."""

from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import find_node, load_config
from fidsync.memory import retain_freed_buffers
from fidsync.monitoring.logs import configure_logging
from fidsync.monitoring.service import start_monitoring
from fidsync.rpc.server import reduce_thread_switch_interval
from fidsync.sender.node import Sender
from fidsync.source.factory import open_source


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run a sender at the primary site, in the foreground. It is safe to kill at any time."""
    config = load_config(config_path)
    node = find_node(config.senders, name)
    configure_logging(name)
    reduce_thread_switch_interval()
    retain_freed_buffers()
    start_monitoring(config, node)
    Sender(config, node, open_source(config)).run()
