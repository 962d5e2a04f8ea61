"""Sharing a verification among hosts."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from fidsync.recovery.hosts.command import SharedCommand
from fidsync.recovery.hosts.mailbox import Mailbox, open_mailbox_directory
from fidsync.recovery.hosts.messages import TaskFunction
from fidsync.recovery.progress import ReportWarning
from fidsync.recovery.verification import changes, compare, files, links, sample, scrub, structure
from fidsync.recovery.verification.checkpoint import (
    VERIFY_PREFIX,
    CheckpointFile,
    CheckpointLocation,
    CheckpointObject,
)
from fidsync.recovery.verification.verify import Verification
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError

_TASK_FUNCTIONS: list[TaskFunction] = [
    *(scrub.check_object_batch, scrub.check_chunks),
    *(compare.compare_files, files.check_files),
    *(changes.find_changed_fids, sample.take_first_inodes),
    *(structure.summarize_inodes, structure.summarize_entries, structure.digest_parent_index),
    *(links.search_inodes, links.search_entries),
    *(structure.list_children, structure.check_extents),
]


def verify_on_hosts(
    repository: Repository,
    checkpoint_path: Path | None,
    digest: str,
    verify: Callable[[WorkerPool, CheckpointLocation | None], Verification],
    worker_count: int | None,
    warn: ReportWarning,
) -> Verification:
    with _open_shared_state(repository, checkpoint_path, digest) as (mailbox, location):
        verification = SharedCommand(
            mailbox=mailbox,
            digest=digest,
            lead=lambda pool: verify(pool, location),
            outcome_type=Verification,
            task_functions=_TASK_FUNCTIONS,
            conflict_message=f"another verify uses --checkpoint {checkpoint_path}",
            warn=warn,
        ).run_on_host(worker_count)
    if location:
        location.delete_checkpoint()
    return verification


@contextmanager
def _open_shared_state(
    repository: Repository, checkpoint_path: Path | None, digest: str
) -> Iterator[tuple[Mailbox, CheckpointLocation | None]]:
    store, key = repository.store, VERIFY_PREFIX + digest
    if checkpoint_path:
        with open_mailbox_directory(Path(f"{checkpoint_path.absolute()}.hosts")) as mailbox:
            yield mailbox, CheckpointFile(checkpoint_path, store)
    elif _accepts_writes(repository, f"{key}.probe"):
        yield Mailbox(store, f"{key}/"), CheckpointObject(store, f"{key}.json")
    else:
        with tempfile.TemporaryDirectory() as path, open_mailbox_directory(Path(path)) as mailbox:
            yield mailbox, None


def _accepts_writes(repository: Repository, key: str) -> bool:
    if repository.chain.read_newest().format_version == 1:
        return False
    try:
        repository.store.put(key, b"")
        repository.store.delete(key)
    except StoreError:
        return False
    return True
