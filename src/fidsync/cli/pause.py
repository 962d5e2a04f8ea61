"""`fidsync pause`."""

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config
from fidsync.control.client import apply_controls


def run_command(config_path: ConfigOption) -> None:
    """Stop replication until `fidsync resume`, also across restarts.

    Records accumulate in the change logs, and the backlog cap still applies.
    """
    config = load_config(config_path)
    with open_source_state(config) as (_, state):
        state.update_controls(lambda _: {"is_paused": True})
    apply_controls(config)
    print_line("Replication is paused.")
