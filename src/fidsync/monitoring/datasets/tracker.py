"""Keeps the findings for the paths that callers ask about current, in a bounded share of time."""

import dataclasses
import logging
import math
import threading
import time
from collections.abc import MutableMapping, Sequence
from typing import NamedTuple

import cachetools
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.background import start_thread
from fidsync.config import MAX_DATASET_COUNT
from fidsync.errors import FidsyncError
from fidsync.monitoring.cache import TimeBudget
from fidsync.monitoring.datasets.search import (
    Finding,
    is_excluded,
    is_intact,
    list_damage,
    search_paths,
)
from fidsync.monitoring.model import PathReport, PathState
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.resolution import split_path
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError

logger = logging.getLogger(__name__)

_EXPIRY_SECONDS = 600.0  # Of a path that no caller has asked about.


class _Result(NamedTuple):
    finding: Finding
    sequence: int
    damage: list[Damage]


@dataclasses.dataclass
class _Entry:
    unknown_start_time: float | None = None  # Since which each request has found no valid result.
    read_time: float = -math.inf  # Of the manifest of the last search.
    result: _Result | None = None
    error: str | None = None  # Of the last search.


class PathTracker:
    """Thread-safe. An earlier finding stays true until its point is pruned or damaged."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._entries: MutableMapping[bytes, _Entry] = cachetools.TTLCache(
            4 * MAX_DATASET_COUNT, _EXPIRY_SECONDS
        )
        self._requested_entries: dict[bytes, _Entry] = {}  # The next search has these.
        self._budget = TimeBudget()
        self._start_time = -math.inf
        self._is_searching = False
        self._condition = threading.Condition()

    def update_findings(
        self,
        manifest: Manifest,
        read_time: float,
        paths: Sequence[bytes],
        max_delay_seconds: float,
        deadline: float,
    ) -> None:
        """Search `manifest`, which was the newest at `read_time`, and wait until `deadline`.

        A search exceeds the time budget if the last one is older than `max_delay_seconds`, or if
        a path has no valid finding.
        """

        def is_outdated(entry: _Entry) -> bool:
            has_result = entry.result and entry.result.sequence == manifest.sequence
            return entry.read_time < read_time and not has_result

        with self._condition:
            entries = {path: self._entries.get(path) or _Entry() for path in paths}
            self._entries.update(entries)
            while outdated := {path: item for path, item in entries.items() if is_outdated(item)}:
                self._requested_entries |= outdated
                if not self._is_searching:
                    is_due = time.monotonic() >= min(
                        self._budget.next_allowed_time, self._start_time + max_delay_seconds
                    )
                    point_ids = get_point_ids(manifest)
                    if not is_due and all(
                        entry.error or _is_valid(entry.result, manifest, point_ids)
                        for entry in outdated.values()
                    ):
                        return
                    self._start_search(manifest, read_time, self._requested_entries)
                if not self._condition.wait(deadline - time.monotonic()):
                    return

    def list_findings(
        self, manifest: Manifest, read_time: float, paths: Sequence[bytes]
    ) -> dict[bytes, Finding]:
        """Return what is known about `manifest`. Call `update_findings` first."""
        findings, now, point_ids = {}, time.monotonic(), get_point_ids(manifest)
        with self._condition:
            for path in paths:
                entry = self._entries.get(path) or _Entry()
                is_newer = entry.read_time > read_time  # `manifest` can lack its point.
                if entry.result and (is_newer or _is_valid(entry.result, manifest, point_ids)):
                    findings[path] = _advance_finding(entry.result.finding, manifest, path)
                    entry.unknown_start_time = None
                    continue
                entry.unknown_start_time = entry.unknown_start_time or now
                report = PathReport(
                    state=PathState.UNKNOWN,
                    cause=entry.error or "the search of the pending files has not ended",
                    unknown_seconds=now - entry.unknown_start_time,
                )
                findings[path] = Finding(report)
        return findings

    def _start_search(
        self, manifest: Manifest, read_time: float, entries: dict[bytes, _Entry]
    ) -> None:
        self._start_time = time.monotonic()
        start_thread(lambda: self._run_search(manifest, read_time, entries))
        self._is_searching, self._requested_entries = True, {}

    def _run_search(
        self, manifest: Manifest, read_time: float, entries: dict[bytes, _Entry]
    ) -> None:
        findings, message = {}, "the search has failed; the receiver's log has the cause"
        try:
            try:
                findings = search_paths(self._repository, manifest, entries)
            except ObjectMissingError:  # Nothing pins `manifest`.
                read_time = time.monotonic()
                manifest, findings = self._repository.chain.apply_to_newest(
                    lambda newest: search_paths(self._repository, newest, entries)
                )
        except FidsyncError as error:
            logger.info("status query failed", extra={"error": (message := str(error))})
        finally:
            with self._condition:
                for path, entry in entries.items():
                    entry.read_time, entry.result, entry.error = read_time, None, message
                    if finding := findings.get(path):
                        entry.result = _Result(finding, manifest.sequence, list_damage(manifest))
                        entry.error = None
                self._budget.record_query(self._start_time)
                self._is_searching = False
                self._condition.notify_all()


def _is_valid(result: _Result | None, manifest: Manifest, point_ids: BitMap64) -> bool:
    if not result or result.damage != list_damage(manifest):
        return False
    point = result.finding.exact_point
    return not point or point.point_id in point_ids


def _advance_finding(finding: Finding, manifest: Manifest, path: bytes) -> Finding:
    """Use what needs no search: a later complete point, and the refreshed time of the last one."""
    report, point, is_directory = finding
    if not point:
        return finding
    newest, last = manifest.newest_point, manifest.last_point
    if (
        newest
        and newest.point_id > point.point_id
        and is_intact(manifest, newest)
        and not is_excluded(newest, split_path(path), is_directory)
    ):
        point, report = newest, replace(report, exact_point_id=newest.point_id, cause=None)
    if last and last.point_id == point.point_id:
        point = last
        report = replace(report, pending_file_count=0, pending_bytes=0, pending_paths=[])
    return Finding(report, point, is_directory)
