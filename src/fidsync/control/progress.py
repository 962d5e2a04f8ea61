"""Detects a rolled-back repository, by what the source has recorded about it. No I/O."""

import msgspec

from fidsync.control.state import Controls, Publication
from fidsync.protocol.receiver import ReplicationState

UNDONE_FAILBACK_MESSAGE = (
    "the repository was rolled back into a failover that has ended; put the newer copy back, "
    "or run `fidsync failback --no-copy`, which keeps the source as it is"
)


class RepositoryProgress(msgspec.Struct, frozen=True, kw_only=True):
    """What only publications, backfill jobs and failbacks change, so that a copy keeps it."""

    repository_id: str
    point_id: int
    complete_point_id: int
    pending_file_count: int | None  # None while the repository has lost rows.
    failback_count: int
    is_promoted: bool


def get_progress(state: ReplicationState) -> RepositoryProgress:
    return RepositoryProgress(
        repository_id=state.repository_id,
        point_id=state.last_point_id,
        complete_point_id=state.complete_point_id,
        pending_file_count=None if state.damage else state.pending_file_count,
        failback_count=state.failback_count,
        is_promoted=state.promoted,
    )


def get_recorded_progress(publication: Publication) -> RepositoryProgress:
    return RepositoryProgress(
        repository_id=publication.repository_id,
        point_id=publication.point_id,
        complete_point_id=publication.recovery_point_id or 0,
        pending_file_count=publication.pending_file_count,
        failback_count=publication.failback_count,
        is_promoted=publication.is_promoted,
    )


def describe_missing_commit(actual: RepositoryProgress, expected: RepositoryProgress) -> str | None:
    """Return why `actual` precedes `expected` of the same repository, if it does."""
    if actual.point_id < expected.point_id:
        return f"it ends at point {actual.point_id}, but point {expected.point_id} was published"
    if actual.complete_point_id < expected.complete_point_id:
        return f"it lacks the data that completed point {expected.complete_point_id}"
    if (
        actual.point_id == expected.point_id
        and expected.pending_file_count is not None
        and (actual.pending_file_count or 0) > expected.pending_file_count
    ):
        return f"it lacks data that was added to point {expected.point_id}"
    if actual.failback_count < expected.failback_count:
        return "it lacks the last failback"
    if (
        actual.failback_count == expected.failback_count
        and actual.is_promoted < expected.is_promoted
    ):
        return "it lacks the last promotion"
    return None


def describe_rollback(
    progress: RepositoryProgress, publication: Publication | None, controls: Controls
) -> str | None:
    """Return the cause and the remedy, if the repository must not be used as it is."""
    if not publication or publication.repository_id != progress.repository_id:
        return None
    if publication.point_id == controls.abandoned_point_id:
        return None
    if progress.is_promoted and progress.failback_count < publication.failback_count:
        return UNDONE_FAILBACK_MESSAGE
    cause = describe_missing_commit(progress, get_recorded_progress(publication))
    if not cause:
        return None
    message = (
        f"the repository was rolled back: {cause}; put the newer copy back, or run "
        "`fidsync resync / --accept-rollback`"
    )
    if progress.is_promoted:
        message += "; only a `fidsync failback` with --no-copy then keeps the source as it is"
    return message
