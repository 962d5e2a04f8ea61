"""Reads the complete status, with its subtrees, for the commands."""

import time

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.config import Config
from fidsync.errors import FidsyncError
from fidsync.monitoring.alerts import find_comparison_reason, is_pending_above_cap
from fidsync.monitoring.model import State, Status, Subtree, Usage, find_user_name
from fidsync.monitoring.observer import Observation, Observer
from fidsync.monitoring.status import evaluate_status
from fidsync.monitoring.subtrees import (
    MAX_SUBTREE_COUNT,
    WHOLE_TREE,
    find_flagged_subtrees,
    roll_up_paths,
)

DEFAULT_FLAG_TIMEOUT_SECONDS = 20.0

_RECENT_POINT_COUNT = 10
# Resolving FIDs loads the metadata servers, so a repeating reader does it a tenth of the time.
_FLAG_CACHE_TIME_FACTOR = 9


class StatusReader:
    def __init__(self, config: Config, flag_timeout_seconds: float) -> None:
        self._config = config
        self._observer = Observer(config, _RECENT_POINT_COUNT, local_node=None)
        self._flag_timeout_seconds = flag_timeout_seconds
        self._flagged_subtrees: list[Subtree] = []
        self._flag_expiry_time = 0.0

    def read_status(self) -> Status:
        observation = self._observer.observe_sites(self._config, is_interactive=True)
        status = evaluate_status(observation, self._config)
        try:
            subtrees = self._list_subtrees(observation, status)
        except FidsyncError:
            subtrees = None
        if usage := status.link_usage:
            usage = replace(
                usage, pending=_name_owners(usage.pending), sent=_name_owners(usage.sent)
            )
        paths = None if subtrees is None else sorted({subtree.path for subtree in subtrees})
        return replace(status, resync_subtrees=paths, flagged_subtrees=subtrees, link_usage=usage)

    def _list_subtrees(self, observation: Observation, status: Status) -> list[Subtree] | None:
        source = self._observer.source
        if find_comparison_reason(observation):
            return [WHOLE_TREE]
        if not source or not observation.source or status.backlog_records is None:
            return None
        if status.state != State.RESYNC_REQUIRED:
            self._flag_expiry_time = 0.0
            return []
        requested_fids = BitMap64(observation.source.controls.resync_requests.values())
        requested_paths = dict.fromkeys(source.resolve_fids(requested_fids).values(), 1)
        requested = [
            Subtree(subtree.path, None, is_recursive=True)
            for subtree in roll_up_paths(requested_paths, MAX_SUBTREE_COUNT // 2)
        ]
        pending: list[Subtree] = []
        if is_pending_above_cap(observation, self._config.replication.backlog_cap_records):
            listed = self._observer.list_pending_subtrees(observation)
            pending = [WHOLE_TREE] if listed is None else listed
        max_count = MAX_SUBTREE_COUNT - len(requested) - len(pending)
        start_time = time.monotonic()
        if start_time > self._flag_expiry_time or len(self._flagged_subtrees) > max_count:
            self._flagged_subtrees = find_flagged_subtrees(
                source, self._config.replication.consumer, max_count, self._flag_timeout_seconds
            )
            end_time = time.monotonic()
            self._flag_expiry_time = end_time + _FLAG_CACHE_TIME_FACTOR * (end_time - start_time)
        return requested + pending + self._flagged_subtrees


def _name_owners(usage: Usage) -> Usage:
    owners = [replace(owner, name=find_user_name(owner.uid)) for owner in usage.owners]
    return replace(usage, owners=owners)
