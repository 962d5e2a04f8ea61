"""`fidsync resume`."""

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config


def run_command(config_path: ConfigOption) -> None:
    """Continue replication after `fidsync pause` or `fidsync deregister`."""
    with open_source_state(load_config(config_path)) as (_, state):
        state.update_controls(lambda _: {"is_paused": False})
    print_line("Replication is resumed.")
