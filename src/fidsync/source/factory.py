"""Selects the adapter for the configured source."""

from fidsync.config import Config, SimulatorConfig
from fidsync.source.interface import Source
from fidsync.source.simulator.adapter import SimulatorSource


def open_source(config: Config) -> Source:
    """Return the adapter without contacting a server."""
    if isinstance(config.source, SimulatorConfig):
        if config.source.lustre_costs:
            from fidsync.source.simulator.lustre_costs import LustreCostSource

            return LustreCostSource(config, config.source.lustre_costs)
        return SimulatorSource(config)
    from fidsync.source.lustre.adapter import LustreSource

    return LustreSource(config.source, config.primary_tls, config.replication.consumer)
