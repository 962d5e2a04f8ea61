"""Lookups in the base of a plan or a backfill job, and the check of the runs that they have read.

A lookup may answer from a cache, although the store has lost the run. A point that builds on such
a run cannot be restored. So each reply names the runs that were read, the coordinator unites them,
and the commit requires that the store has them all. That is one round of requests, after the cut.
"""

import functools
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError
from fidsync.protocol.receiver import Lookup, LookupReply, ReduceResult, ReduceTask
from fidsync.protocol.results import BaseReads
from fidsync.repository.format.runs import Run
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import require_redundant

T = TypeVar("T")


class _RecordingRepository(Repository):
    """The repository as one request uses it. Its only plan view is that of the request's base."""

    def __init__(self, repository: Repository, plan_id: int, base_clock_ns: int) -> None:
        vars(self).update(vars(repository))
        self.read_runs = BitMap64()
        self._get_base = functools.partial(repository.read_base, plan_id, base_clock_ns)

    def open_plan_view(self, plan_id: int) -> View:
        base = self._get_base()

        def record_runs(runs: Iterable[Run]) -> None:
            self.read_runs.update([base.run_indexes[run.object_key] for run in runs])

        return self.create_plan_view(base.manifest, record_runs)


def record_lookup(
    handler: Callable[[Repository, Any], T], repository: Repository, request: Lookup[T]
) -> LookupReply[T]:
    recorder = _RecordingRepository(repository, request.plan_id, request.base_clock_ns)
    return LookupReply(handler(recorder, request), recorder.read_runs)


def record_task(
    handler: Callable[[Repository, ReduceTask], ReduceResult],
    repository: Repository,
    task: ReduceTask,
) -> ReduceResult:
    recorder = _RecordingRepository(repository, task.window.plan_id, task.window.base_clock_ns)
    result = handler(recorder, task)
    return replace(result, read_runs=recorder.read_runs)


def check_reads(repository: Repository, plan_id: int, reads: BaseReads | None) -> None:
    """Raise `ObjectMissingError` if a run of `reads`, or a page or FID set of its base, is lost."""
    if not (reads and reads.run_indexes):
        return
    base = repository.read_base(plan_id, reads.base_clock_ns)
    if reads.run_indexes.max() >= len(run_keys := list(base.run_indexes)):
        raise CorruptDataError(f"the base of plan {plan_id} has no run {reads.run_indexes.max()}")
    references = [*base.manifest.run_pages, *base.manifest.fid_sets]
    keys = [*(run_keys[index] for index in reads.run_indexes), *(item.key for item in references)]
    require_redundant(repository.store, keys)
