"""Group commit: one manifest takes all the updates that wait in this process."""

import contextlib
import dataclasses
import threading
from collections.abc import Callable
from concurrent.futures import Future

from fidsync.repository.commits.chain import CLAIM_RANK, ManifestChain
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.store.base import Store

# A receiver reads the same manifest for every request of a window.
_TRUSTED_SECONDS = 2.0


@dataclasses.dataclass(eq=False)
class _Update:
    function: Callable[[Manifest], Manifest]
    allow_loss: bool
    rank: int
    result: Future[tuple[Manifest, bool]] = dataclasses.field(default_factory=Future)


class BatchingChain(ManifestChain):
    """A reply can include the effects of other updates, like that of a repeated request."""

    def __init__(self, store: Store) -> None:
        super().__init__(store, _TRUSTED_SECONDS)
        self._waiting: list[_Update] = []
        self._commit_lock = threading.Lock()

    def _write_update(
        self, update: Callable[[Manifest], Manifest], allow_loss: bool, rank: int
    ) -> tuple[Manifest, bool]:
        self._waiting.append(entry := _Update(update, allow_loss, rank))
        while not entry.result.done():
            with self._commit_lock:
                if not entry.result.done():
                    self._commit_waiting()
        return entry.result.result()

    def _commit_waiting(self) -> None:
        updates = sorted(self._waiting, key=lambda update: update.rank)
        applied: list[_Update] = []

        def apply_updates(manifest: Manifest) -> Manifest:
            applied.clear()
            for update in updates:
                if update.rank != CLAIM_RANK and _has_new_plan_or_job(manifest):
                    continue
                with contextlib.suppress(Exception):  # It is repeated alone, and then fails.
                    manifest = update.function(manifest)
                    applied.append(update)
            return manifest

        with contextlib.suppress(Exception):
            if len(updates) > 1:
                result = super()._write_update(apply_updates, False, 0)
                for update in applied:
                    self._waiting.remove(update)
                    update.result.set_result(result)
                if applied:
                    return
        self._waiting.remove(update := updates[0])
        try:
            update.result.set_result(super()._write_update(update.function, update.allow_loss, 0))
        except BaseException as error:
            update.result.set_exception(error)


def _has_new_plan_or_job(manifest: Manifest) -> bool:
    """An ID is the sequence number of the next manifest. Only compactions can share one."""
    new_id, job = manifest.sequence + 1, manifest.backfill
    has_new_plan = manifest.plan is not None and manifest.plan_id == new_id
    return has_new_plan or (job is not None and job.batch_id == new_id)
