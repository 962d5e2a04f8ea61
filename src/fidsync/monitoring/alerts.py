"""The conditions that need an operator's attention, each with its cause. No I/O."""

from collections.abc import Iterator

from rich import filesize

from fidsync.config import Config
from fidsync.control.progress import describe_rollback
from fidsync.errors import FidsyncError, UnrestorableError
from fidsync.hosts import fold_hosts
from fidsync.monitoring.backup import BackupStatus
from fidsync.monitoring.capacity import estimate_seconds_left
from fidsync.monitoring.mirrors import check_mirrors
from fidsync.monitoring.model import (
    Alert,
    AlertName,
    NodeStatus,
    ShardStatus,
    format_duration,
    format_owner,
)
from fidsync.monitoring.observer import Observation, SourceObservation
from fidsync.rpc.workers import WORKER_ERROR_PREFIX
from fidsync.text import escape_text

_CAP_WARNING_FRACTION = 0.5
# The recovery from lost records can end between two polls, so its alert outlasts it.
_LOSS_ALERT_SECONDS = 3600
CERTIFICATE_WARNING_SECONDS = 30 * 86400
_CAPACITY_WARNING_SECONDS = 14 * 86400


def list_alerts(
    observation: Observation, config: Config, age_seconds: float | None, shards: list[ShardStatus]
) -> list[Alert]:
    max_age_seconds = config.monitoring.max_point_age_seconds
    alerts = []
    if age_seconds is not None and age_seconds > max_age_seconds:
        backup = observation.backup
        is_partial = backup and not backup.recent_points
        kind = "partial point" if is_partial else "recovery point"
        message = (
            f"the newest {kind} is {format_duration(age_seconds)} old; "
            f"the objective is {format_duration(max_age_seconds)}"
        )
        if backup and not is_partial and backup.pending.byte_count:
            message += f"; pending data: {filesize.decimal(backup.pending.byte_count)}"
        if backup and backup.is_auditing:
            message += "; points are partial until the audit ends"
        alerts.append(Alert(AlertName.POINT_STALE, message))
    elif observation.backup and observation.backup.is_age_unknown:
        message = (
            "the newest point may be older than reported, because a receiver's clock precedes "
            "its publication; synchronize the clocks"
        )
        alerts.append(Alert(AlertName.POINT_STALE, message))
    return [
        *alerts,
        *(Alert(AlertName.REPLICATION_STOPPED, cause) for cause in _list_stop_causes(observation)),
        *_check_backlog(shards, config.replication.backlog_cap_records),
        *_check_pending_backlog(observation, config.replication.backlog_cap_records),
        *_check_source(observation),
        *(_check_backup(observation.backup) if observation.backup else ()),
        *_check_capacity(observation, config),
        *check_mirrors(
            observation.backup.mirror_lags if observation.backup else [],
            age_seconds,
            config.monitoring.max_mirror_age_seconds,
        ),
        *_check_nodes(observation),
        *_check_certificates(observation),
    ]


def is_initial_sync(observation: Observation) -> bool:
    if observation.backup:
        return observation.backup.is_initial_sync
    publication = observation.publication
    return bool(observation.source) and not (publication and publication.recovery_point_id)


def find_comparison_reason(observation: Observation) -> str | None:
    """Return why changes must be found without records, until they are replicated."""
    if is_initial_sync(observation):
        return None
    published_names = observation.publication.shard_names if observation.publication else []
    if any(not log.consumer and name in published_names for name, log in observation.logs.items()):
        return "records are missing: the consumer was deregistered"
    return observation.backup.full_walk_reason if observation.backup else None


def is_pending_above_cap(observation: Observation, cap: int) -> bool:
    """Whether a log no longer keeps the records of the oldest pending change."""
    start_indexes = observation.backup.pending.start_indexes if observation.backup else {}
    return any(
        log.current_index - start_indexes.get(name, 0) > cap
        for name, log in observation.logs.items()
        if start_indexes
    )


def _list_stop_causes(observation: Observation) -> Iterator[str]:
    reachable_roles = {node.role for node in observation.nodes if node.is_reachable}
    if observation.includes_primary and "sender" not in reachable_roles:
        yield "no sender is reachable"
    if "receiver" not in reachable_roles:
        yield "no receiver is reachable"
    elif not observation.backup:
        yield "no receiver can read the repository"
    elif observation.backup.is_promoted:
        yield _describe_promotion(observation.backup, observation.source)
    for index, shard in observation.shards.items():
        if isinstance(shard, FidsyncError):
            yield f"shard {index}: {shard}"
    for node in observation.nodes:
        yield from (f"{node.name}: {error}" for error in node.errors if _is_stop_cause(node, error))


def _is_stop_cause(node: NodeStatus, error: str) -> bool:
    """The other workers or the main process take the tasks of a worker that has failed."""
    return node.is_coordinator and not error.startswith(WORKER_ERROR_PREFIX)


def _describe_promotion(backup: BackupStatus, source: SourceObservation | None) -> str:
    rollback = None
    if source and backup.promoted_progress:
        rollback = describe_rollback(backup.promoted_progress, source.publication, source.controls)
    return rollback or "the backup was promoted; `fidsync failback` resumes replication"


def _check_backlog(shards: list[ShardStatus], cap: int) -> Iterator[Alert]:
    if flagged_indexes := [str(shard.shard_index) for shard in shards if shard.flag_count]:
        yield Alert(
            AlertName.BACKLOG_CAP_EXCEEDED,
            f"the backlog passed the cap of {cap:,} records on shard {', '.join(flagged_indexes)}; "
            "the next window resyncs the flagged subtrees",
        )
    for shard in sorted(shards, key=lambda shard: -(shard.log_records or 0)):
        if not shard.flag_count and (shard.log_records or 0) >= cap * _CAP_WARNING_FRACTION:
            index = shard.shard_index
            message = f"shard {index} holds {shard.log_records:,} of at most {cap:,} records"
            if shard.seconds_until_cap is not None:
                message += f"; {format_duration(shard.seconds_until_cap)} left at the average rate"
            yield Alert(AlertName.BACKLOG_NEAR_CAP, message)
            return  # The other shards reach the cap later.


def _check_pending_backlog(observation: Observation, cap: int) -> Iterator[Alert]:
    if is_pending_above_cap(observation, cap):
        yield Alert(
            AlertName.BACKLOG_CAP_EXCEEDED,
            f"more than the cap of {cap:,} records follow the oldest pending change; "
            "the subtrees with pending files are flagged until their data is copied",
        )


def _check_source(observation: Observation) -> Iterator[Alert]:
    source = observation.source
    loss = observation.publication.record_loss if observation.publication else None
    if reason := find_comparison_reason(observation):
        yield Alert(AlertName.RECORDS_LOST, f"{reason}; any file may differ from the backup")
    elif loss and (age_seconds := (observation.time_ns - loss.time_ns) / 1e9) < _LOSS_ALERT_SECONDS:
        message = (
            f"{loss.reason}; the recovery without them began {format_duration(age_seconds)} ago"
        )
        yield Alert(AlertName.RECORDS_LOST, message)
    if source and source.controls.is_paused:
        yield Alert(AlertName.PAUSED, "replication is paused; `fidsync resume` continues it")


def _check_backup(backup: BackupStatus) -> Iterator[Alert]:
    yield from _check_damage(backup)
    yield from _check_mass_changes(backup)
    yield from _check_missing_data(backup)
    if inconsistency := backup.inconsistency:
        yield Alert(
            AlertName.SOURCE_INCONSISTENT,
            f"the source has inodes ({inconsistency.inode_count:,}) that are missing or have too "
            f"many names, at {', '.join(map(escape_text, inconsistency.paths))}; "
            "repair the file system, or remove the wrong names",
        )


def _check_damage(backup: BackupStatus) -> Iterator[Alert]:
    if not (damage := backup.damage):
        return
    if damage.lost_point_count:
        yield Alert(
            AlertName.POINT_DAMAGED,
            f"the records of {damage.lost_point_count:,} points are lost; "
            "`fidsync verify --repair` acknowledges that",
        )
    if not damage.object_count:
        return
    objects = _format_names(damage.object_keys, damage.object_count)
    cause = f"no intact copy remains of {objects}; `fidsync verify` lists the affected files"
    if damage.affects_newest_point:
        yield Alert(AlertName.POINT_DAMAGED, f"the newest point cannot be fully restored: {cause}")
    else:
        message = f"the newest point is intact, but older ones cannot be fully restored: {cause}"
        yield Alert(AlertName.HISTORY_DAMAGED, message)


def _check_mass_changes(backup: BackupStatus) -> Iterator[Alert]:
    for change in backup.mass_changes:
        counts = {"deleted": change.deleted_count, "overwritten": change.overwritten_count}
        losses = " and ".join(f"{count:,} were {verb}" for verb, count in counts.items() if count)
        yield Alert(
            AlertName.MASS_DELETION,
            f"of about {change.file_count:,} files in {escape_text(change.path)}, {losses} by "
            f"point {change.point_id}; main owner: {format_owner(change.uid)}; point "
            f"{change.clean_point_id} precedes that; acknowledge with "
            f"`fidsync release {change.hold_label}`",
        )
    deletion = backup.mass_deletion
    if deletion and all(deletion.hold_label != item.hold_label for item in backup.mass_changes):
        yield Alert(
            AlertName.MASS_DELETION,
            f"the entry count fell from {deletion.held_entry_count:,} at point "
            f"{deletion.held_point_id} to {deletion.entry_count:,} at point {deletion.point_id}; "
            f"the earlier point is held until `fidsync release {deletion.hold_label}`",
        )
    named_labels = {item.hold_label for item in (deletion, *backup.mass_changes) if item}
    if labels := [label for label in backup.automatic_hold_labels if label not in named_labels]:
        yield Alert(
            AlertName.MASS_DELETION,
            "these holds precede a mass change, a part of one, or an exclusion that is too large "
            f"to examine: {', '.join(labels)}; acknowledge each with `fidsync release`",
        )


def _check_missing_data(backup: BackupStatus) -> Iterator[Alert]:
    pending = backup.pending
    if names := pending.unavailable_servers:
        yield Alert(
            AlertName.SERVER_UNREACHABLE,
            f"points are partial until these storage servers answer: {fold_hosts(names)}",
        )
    if file_count := pending.unreadable_file_count:
        paths = _format_names(list(map(escape_text, pending.unreadable_paths)), file_count)
        yield Alert(
            AlertName.FILES_UNREADABLE,
            f"the source cannot read {paths}; points are partial until each is repaired, deleted "
            "or passed to `fidsync exclude`",
        )
    counts = {f"files that are {reason}": n for reason, n in backup.skipped_file_counts.items()}
    counts = {"excluded files": backup.excluded_file_count, **counts}
    if parts := [f"{files}: {count}" for files, count in counts.items() if count]:
        yield Alert(
            AlertName.FILES_EXCLUDED, f"the newest point lacks the data of {'; '.join(parts)}"
        )


def _format_names(names: list[str], total_count: int) -> str:
    omitted_count = total_count - len(names)
    return ", ".join(names) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")


def _check_capacity(observation: Observation, config: Config) -> Iterator[Alert]:
    capacity = observation.backup.capacity if observation.backup else None
    for limit, seconds in estimate_seconds_left(capacity, config).items():
        if seconds <= _CAPACITY_WARNING_SECONDS:
            state = f"reaches {limit} in about {format_duration(seconds)}"
            yield Alert(
                AlertName.REPOSITORY_FILLING,
                f"the repository {state if seconds else f'has reached {limit}'}; "
                "`fidsync usage` shows what fills it",
            )


def _check_certificates(observation: Observation) -> Iterator[Alert]:
    for site, seconds in observation.certificate_seconds_left.items():
        if seconds < CERTIFICATE_WARNING_SECONDS:
            state = f"expires in {format_duration(seconds)}" if seconds > 0 else "has expired"
            yield Alert(
                AlertName.CERTIFICATE_EXPIRING, f"the certificate of the {site} site {state}"
            )


def _check_nodes(observation: Observation) -> Iterator[Alert]:
    for node in observation.nodes:
        name = AlertName.NODE_ERROR if node.is_reachable else AlertName.NODE_UNREACHABLE
        for error in node.errors:
            if _is_stop_cause(node, error):
                continue
            is_damage = error.startswith(UnrestorableError.PREFIX)
            yield Alert(AlertName.POINT_DAMAGED if is_damage else name, f"{node.name}: {error}")
