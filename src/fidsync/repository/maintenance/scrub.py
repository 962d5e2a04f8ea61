"""The background scrub."""

from fidsync.repository.maintenance.reports import report_damage

__all__ = ["report_damage"]
