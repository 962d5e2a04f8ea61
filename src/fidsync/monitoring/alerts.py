"""The conditions that need an operator's attention, each with its cause. No I/O."""

from collections.abc import Iterator

from fidsync.config import Config
from fidsync.errors import FidsyncError
from fidsync.monitoring.model import Alert, AlertName, ShardStatus, format_duration
from fidsync.monitoring.observer import Observation, ShardObservation

_CAP_WARNING_FRACTION = 0.5
# A full comparison of a small tree can end between two polls, so its alert outlasts it.
_LOSS_ALERT_SECONDS = 3600


def list_alerts(
    observation: Observation, config: Config, age_seconds: float | None, shards: list[ShardStatus]
) -> list[Alert]:
    max_age_seconds = config.monitoring.max_point_age_seconds
    alerts = []
    if age_seconds is not None and age_seconds > max_age_seconds:
        message = (
            f"the newest published cut is {format_duration(age_seconds)} old; "
            f"the objective is {format_duration(max_age_seconds)}"
        )
        alerts.append(Alert(AlertName.POINT_STALE, message))
    return [
        *alerts,
        *(Alert(AlertName.REPLICATION_STOPPED, cause) for cause in _list_stop_causes(observation)),
        *_check_backlog(shards, config.replication.backlog_cap_records),
        *_check_source(observation),
        *_check_backup(observation),
        *_check_nodes(observation),
    ]


def is_initial_sync(observation: Observation) -> bool:
    if observation.backup:
        return observation.backup.is_initial_sync
    publication = observation.publication
    return bool(observation.source) and not (publication and publication.recovery_point_id)


def find_comparison_reason(observation: Observation) -> str | None:
    """Return why the whole tree must be compared, until that comparison ends."""
    if is_initial_sync(observation):
        return None
    shards = [shard for shard in observation.shards if isinstance(shard, ShardObservation)]
    if observation.publication and not all(shard.log.consumer for shard in shards):
        return "records are missing: the consumer was deregistered"
    return observation.backup.full_walk_reason if observation.backup else None


def _list_stop_causes(observation: Observation) -> Iterator[str]:
    reachable_roles = {node.role for node in observation.nodes if node.is_reachable}
    if observation.includes_primary and "sender" not in reachable_roles:
        yield "no sender is reachable"
    if "receiver" not in reachable_roles:
        yield "no receiver is reachable"
    elif not observation.backup:
        yield "no receiver can read the repository"
    elif observation.backup.is_promoted:
        yield "the backup was promoted; `fidsync failback` resumes replication"
    for index, shard in enumerate(observation.shards):
        if isinstance(shard, FidsyncError):
            yield f"shard {index}: {shard}"
    for node in observation.nodes:
        if node.is_coordinator:
            yield from (f"{node.name}: {error}" for error in node.errors)


def _check_backlog(shards: list[ShardStatus], cap: int) -> Iterator[Alert]:
    if flagged_indexes := [str(index) for index, shard in enumerate(shards) if shard.flag_count]:
        yield Alert(
            AlertName.BACKLOG_CAP_EXCEEDED,
            f"the backlog passed the cap of {cap:,} records on shard {', '.join(flagged_indexes)}; "
            "the next window resyncs the flagged subtrees",
        )
    for index, shard in sorted(enumerate(shards), key=lambda item: -(item[1].log_records or 0)):
        if not shard.flag_count and (shard.log_records or 0) >= cap * _CAP_WARNING_FRACTION:
            message = f"shard {index} holds {shard.log_records:,} of at most {cap:,} records"
            if shard.seconds_until_cap is not None:
                message += f"; {format_duration(shard.seconds_until_cap)} left at the average rate"
            yield Alert(AlertName.BACKLOG_NEAR_CAP, message)
            return  # The other shards reach the cap later.


def _check_source(observation: Observation) -> Iterator[Alert]:
    source = observation.source
    loss = observation.publication.record_loss if observation.publication else None
    if reason := find_comparison_reason(observation):
        yield Alert(AlertName.RECORDS_LOST, f"{reason}; the whole tree must be compared")
    elif loss and (age_seconds := (observation.time_ns - loss.time_ns) / 1e9) < _LOSS_ALERT_SECONDS:
        message = f"{loss.reason}; a full comparison began {format_duration(age_seconds)} ago"
        yield Alert(AlertName.RECORDS_LOST, message)
    if source and source.controls.is_paused:
        yield Alert(AlertName.PAUSED, "replication is paused; `fidsync resume` continues it")


def _check_backup(observation: Observation) -> Iterator[Alert]:
    if not (backup := observation.backup):
        return
    if deletion := backup.mass_deletion:
        yield Alert(
            AlertName.MASS_DELETION,
            f"the entry count fell from {deletion.held_entry_count:,} at point "
            f"{deletion.held_point_id} to {deletion.entry_count:,} at point {deletion.point_id}; "
            f"the earlier point is held until `fidsync release {deletion.hold_label}`",
        )
    if backup.excluded_file_count:
        yield Alert(
            AlertName.FILES_EXCLUDED,
            f"the newest point lacks the data of excluded files: {backup.excluded_file_count}",
        )


def _check_nodes(observation: Observation) -> Iterator[Alert]:
    for node in observation.nodes:
        if not node.is_coordinator:
            name = AlertName.NODE_ERROR if node.is_reachable else AlertName.NODE_UNREACHABLE
            yield from (Alert(name, f"{node.name}: {error}") for error in node.errors)
