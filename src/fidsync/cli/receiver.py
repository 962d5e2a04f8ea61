"""`fidsync receiver`."""

from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import find_node, load_config
from fidsync.monitoring.backup import BackupObserver
from fidsync.monitoring.logs import configure_logging
from fidsync.monitoring.service import start_monitoring
from fidsync.receiver.node import Receiver


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run a receiver at the backup site, in the foreground. It is safe to kill at any time."""
    config = load_config(config_path)
    node = find_node(config.receivers, name)
    configure_logging(name)
    receiver = Receiver(config, node)
    start_monitoring(config, node)
    receiver.run(BackupObserver(receiver.repository).handlers)
