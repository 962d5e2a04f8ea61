"""Selects the adapter for the configured source."""

import time

from fidsync.background import start_thread
from fidsync.config import Config, SimulatorConfig
from fidsync.errors import ConfigurationError
from fidsync.sim.membership import describe_moved_server, map_server_ids
from fidsync.source.interface import Source
from fidsync.source.simulator.adapter import SimulatorSource

_CLOSE_DELAY_SECONDS = 600.0  # The deadline of a call.


def open_source(config: Config) -> Source:
    """Return the adapter without contacting a server."""
    if isinstance(config.source, SimulatorConfig):
        if config.source.lustre_costs:
            from fidsync.source.simulator.lustre_costs import LustreCostSource

            return LustreCostSource(config, config.source.lustre_costs)
        return SimulatorSource(config)
    from fidsync.source.lustre.adapter import LustreSource

    return LustreSource(config.source, config.primary_tls, config.replication.consumer)


def require_same_positions(old_config: Config, config: Config) -> None:
    """A window in progress would continue with the records or the data of other servers."""
    old, new = old_config.source, config.source
    if isinstance(old, SimulatorConfig) and isinstance(new, SimulatorConfig):
        known = {key: node for key, node in map_server_ids(old).items() if not node.retired}
        if message := describe_moved_server(map_server_ids(new), known):
            raise ConfigurationError(f"{message}, or restart a node that has the wrong order")


def reopen_source(source: Source, old_config: Config, config: Config) -> Source:
    """Return `source`, or a new adapter if the servers differ. Running work keeps the old one."""

    def close_later() -> None:
        time.sleep(_CLOSE_DELAY_SECONDS)
        source.close()

    if config.source == old_config.source:
        return source
    start_thread(close_later)
    return open_source(config)
