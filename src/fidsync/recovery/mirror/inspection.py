"""The search of a running mirror for the changes of other programs, some directories at a time.

It repairs nothing, because such a change can be the only copy of a job's output.
"""

import logging
import time
from pathlib import Path

from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.recovery.destination.index import DestinationIndex, DestinationState
from fidsync.recovery.mirror.comparison import ComparisonTask, Differences, compare_directories
from fidsync.recovery.points.handle import ViewHandle, create_handle
from fidsync.repository.repository import Repository

logger = logging.getLogger(__name__)

_TIME_FRACTION = 0.05
_STEP_SECONDS = 0.25  # An update waits for this, and for one batch.
_PASS_INTERVAL_SECONDS = 60.0
_DIRECTORIES_PER_BATCH = 16
_MAX_COMPARED_BYTES = 16 << 20  # Of a file whose attributes are those of the backup.


class Inspector:
    def __init__(self, repository: Repository, path: Path, index: DestinationIndex) -> None:
        self._repository = repository
        self._path = path
        self._index = index
        self._due_time = 0.0

    def run_step(self, state: DestinationState) -> Differences:
        """Continue at `state.inspected_fid`, if that is due. The tree should equal `state.base`.

        The search stays at a batch with differences, so `state.is_modified` lasts while they do.
        """
        found, old_position = Differences(), (state.inspected_fid, state.is_modified)
        if (start_time := time.monotonic()) < self._due_time:
            return found
        delay_seconds = _PASS_INTERVAL_SECONDS
        try:
            found = self._compare_batches(state, start_time + _STEP_SECONDS)
            delay_seconds *= state.is_modified or not state.inspected_fid
        except (FidsyncError, OSError) as error:  # The next pass tries that batch again.
            logger.warning("mirror inspection failed: %s", error)
        if (state.inspected_fid, state.is_modified) != old_position:
            self._index.commit_state(state)
        duration = time.monotonic() - start_time
        self._due_time = start_time + max(duration / _TIME_FRACTION, delay_seconds)
        return found

    def _compare_batches(self, state: DestinationState, deadline: float) -> Differences:
        assert state.base is not None
        manifest = self._repository.chain.read_newest()  # The mirror's hold retains its point.
        view = self._repository.open_view(manifest, state.base.point_id)
        while fids := self._list_directories(state):
            start_fid = state.inspected_fid
            if not state.is_modified:  # An unreadable directory must not stop the search.
                state.inspected_fid = fids.max()
            task = self._create_task(state, create_handle(self._repository, view), fids)
            found = compare_directories(task)
            state.is_modified = found != Differences()
            state.inspected_fid = start_fid if state.is_modified else fids.max()
            if state.is_modified or time.monotonic() > deadline:
                return found
        state.inspected_fid, state.is_modified = 0, False
        return Differences()

    def _list_directories(self, state: DestinationState) -> BitMap64:
        assert state.base is not None
        query = "SELECT fid FROM unchanged WHERE fid > ? AND is_directory ORDER BY fid LIMIT ?"
        fids = self._index.select_fids(query, [state.inspected_fid, _DIRECTORIES_PER_BATCH])
        if state.base.root_fid > state.inspected_fid:
            fids.add(state.base.root_fid)
        return fids[:_DIRECTORIES_PER_BATCH]

    def _create_task(
        self, state: DestinationState, view: ViewHandle, fids: BitMap64
    ) -> ComparisonTask:
        assert state.base is not None
        index_path = self._index.path.absolute()
        return ComparisonTask(
            view,
            self._path,
            index_path,
            state.base.root_fid,
            fids,
            compares_owners=index_path.stat().st_uid == 0,
            max_compared_bytes=_MAX_COMPARED_BYTES,
        )
