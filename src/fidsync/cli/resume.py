"""`fidsync resume`."""

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config
from fidsync.control.client import apply_controls


def run_command(config_path: ConfigOption) -> None:
    """Continue replication after `fidsync pause` or `fidsync deregister`."""
    config = load_config(config_path)
    with open_source_state(config) as (_, state):
        state.update_controls(lambda _: {"is_paused": False})
    apply_controls(config)
    print_line("Replication is resumed.")
