"""Sharing the update of a destination among hosts."""

from collections.abc import Callable
from pathlib import Path

from fidsync.recovery.destination.batches import write_batch
from fidsync.recovery.destination.drift import check_signatures
from fidsync.recovery.destination.presence import find_absent_links
from fidsync.recovery.destination.readability import check_ranges
from fidsync.recovery.destination.selection import list_entries
from fidsync.recovery.destination.staging import describe_conflict
from fidsync.recovery.destination.steps import RESTRICTION_STEP, STEPS
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.hosts.command import OutcomeT, SharedCommand
from fidsync.recovery.hosts.mailbox import open_mailbox_directory
from fidsync.recovery.hosts.messages import TaskFunction
from fidsync.recovery.progress import ReportWarning
from fidsync.recovery.workers import WorkerPool

_TASK_FUNCTIONS: list[TaskFunction] = [
    list_entries,
    write_batch,
    find_absent_links,
    check_signatures,
    check_ranges,
    *(step.run_task for step in [RESTRICTION_STEP, *STEPS]),
]


def update_on_hosts(
    destination: Destination,
    mailbox_path: Path,
    digest: str,
    lead: Callable[[WorkerPool], OutcomeT],
    outcome_type: type[OutcomeT],
    worker_count: int | None,
    warn: ReportWarning,
) -> OutcomeT:
    with open_mailbox_directory(mailbox_path) as mailbox:
        return SharedCommand(
            mailbox=mailbox,
            digest=digest,
            lead=lead,
            outcome_type=outcome_type,
            task_functions=_TASK_FUNCTIONS,
            conflict_message=describe_conflict(destination.path),
            warn=warn,
            sync_writes=destination.sync_writes,
        ).run_on_host(worker_count)
