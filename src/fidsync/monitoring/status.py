"""Derives the status from an observation. No I/O."""

from fidsync.config import Config, LustreConfig
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.monitoring.alerts import find_comparison_reason, is_initial_sync, list_alerts
from fidsync.monitoring.bottleneck import find_bottleneck, find_starved_receivers
from fidsync.monitoring.capacity import estimate_seconds_left
from fidsync.monitoring.datasets.evaluation import evaluate_datasets
from fidsync.monitoring.mirrors import list_mirror_ages
from fidsync.monitoring.model import AlertName, ShardStatus, State, Status
from fidsync.monitoring.observer import Observation, ShardObservation
from fidsync.monitoring.progress import estimate_progress
from fidsync.shards import format_shard_name


def evaluate_status(observation: Observation, config: Config) -> Status:
    """Return the status without its subtrees, which are expensive to find."""
    backup, source, publication = observation.backup, observation.source, observation.publication
    cap = config.replication.backlog_cap_records
    point_id = age_seconds = None
    if backup:
        point_id = backup.recent_points[0].point_id if backup.recent_points else None
        age_seconds = backup.point_age_seconds
    elif publication and publication.recovery_point_time_ns:
        point_id = publication.recovery_point_id
        age_seconds = max(0, observation.time_ns - publication.recovery_point_time_ns) / 1e9
    else:
        age_seconds = observation.last_known_age_seconds
    shards = [
        ShardStatus(shard_index=index)
        if isinstance(shard, FidsyncError)
        else _evaluate_shard(observation, index, shard, cap)
        for index, shard in observation.shards.items()
    ]
    backlogs = [shard.backlog_records for shard in shards if shard.backlog_records is not None]
    partial_age_seconds = _get_partial_age(observation)
    datasets, dataset_alerts = evaluate_datasets(
        config,
        observation.path_reports,
        age_seconds if partial_age_seconds is None else partial_age_seconds,
        is_first_sync=point_id is None,
    )
    alerts = list_alerts(observation, config, age_seconds, shards) + dataset_alerts
    alert_names = {alert.name for alert in alerts}
    is_running = alert_names.isdisjoint({AlertName.REPLICATION_STOPPED, AlertName.PAUSED})
    if is_running:
        bottleneck = find_bottleneck(observation, config)
    elif backup or AlertName.PAUSED in alert_names:
        bottleneck = None
    else:
        bottleneck = find_starved_receivers(observation, config)
    capacity = backup.capacity if backup else None
    return Status(
        state=_select_state(observation, alert_names),
        point_id=point_id,
        point_age_seconds=age_seconds if point_id else None,
        partial_point_age_seconds=partial_age_seconds,
        pending_file_count=backup.pending.file_count if backup else None,
        pending_bytes=backup.pending.byte_count if backup else None,
        pending_seconds_left=backup.pending.seconds_left if backup and is_running else None,
        is_auditing=backup.is_auditing if backup else None,
        repository_bytes=capacity.repository_bytes if capacity else None,
        repository_seconds_left=min(estimate_seconds_left(capacity, config).values(), default=None),
        link_usage=backup.link_usage if backup else None,
        unreachable_servers=_list_unreachable_servers(observation, config),
        certificate_seconds_left=min(observation.certificate_seconds_left.values(), default=None),
        backlog_records=sum(backlogs) if backlogs and len(backlogs) == len(shards) else None,
        resync_subtrees=None,
        flagged_subtrees=None,
        alerts=alerts,
        bottleneck=bottleneck,
        sync_progress=estimate_progress(observation, bool(config.paths.exclude)),
        max_point_age_seconds=config.monitoring.max_point_age_seconds,
        backlog_cap_records=cap,
        max_bytes_per_second=source.controls.get_limit(observation.time_ns / 1e9)
        if source
        else None,
        shards=shards,
        nodes=observation.nodes,
        mirrors=list_mirror_ages(backup.mirror_lags, age_seconds) if backup else None,
        recent_points=backup.recent_points if backup else [],
        datasets=datasets,
    )


def _get_partial_age(observation: Observation) -> float | None:
    if observation.backup:
        return observation.backup.partial_point_age_seconds
    publication = observation.publication
    return max(0, observation.time_ns - publication.cut_time_ns) / 1e9 if publication else None


def _list_unreachable_servers(observation: Observation, config: Config) -> list[str]:
    """Metadata servers are queried. The storage servers are those that the last cut omitted."""
    source = config.source
    names = [
        format_shard_name(index)
        if isinstance(source, LustreConfig)
        else source.metadata_servers[index].name
        for index, shard in observation.shards.items()
        if isinstance(shard, UnreachableError)
    ]
    return names + (observation.backup.pending.unavailable_servers if observation.backup else [])


def _select_state(observation: Observation, alert_names: set[AlertName]) -> State:
    if AlertName.POINT_DAMAGED in alert_names:
        return State.DAMAGED
    if observation.backup and observation.backup.is_promoted:
        return State.PROMOTED
    if (
        AlertName.BACKLOG_CAP_EXCEEDED in alert_names
        or find_comparison_reason(observation)
        or (observation.source and observation.source.controls.resync_requests)
    ):
        return State.RESYNC_REQUIRED
    if AlertName.PAUSED in alert_names:
        return State.PAUSED
    if is_initial_sync(observation):
        return State.INITIAL_SYNC
    if observation.walk:
        return State.RESYNC_REQUIRED
    if alert_names & {
        AlertName.POINT_STALE,
        AlertName.REPLICATION_STOPPED,
        AlertName.DATASET_STALE,
    }:
        return State.LAGGING
    return State.OK


def _evaluate_shard(
    observation: Observation, index: int, shard: ShardObservation, cap: int
) -> ShardStatus:
    log, publication = shard.log, observation.publication
    cleared_index = log.consumer.position if log.consumer else log.current_index
    published_indexes = publication.indexes_by_shard if publication else {}
    published_index = published_indexes.get(format_shard_name(index), 0)
    # Indexes that neither the log nor a flag holds are no backlog: their records are lost, or a
    # new registration skipped them.
    start_index = cleared_index
    for flag_range in reversed(shard.flag_ranges):
        if flag_range.start < start_index <= flag_range.end:
            start_index = flag_range.start
    # The publication may have been read after the log.
    backlog_records = max(0, log.current_index - max(start_index, published_index))
    log_records = log.current_index - cleared_index
    seconds_until_cap = None
    if publication and backlog_records and observation.time_ns > publication.cut_time_ns:
        records_per_second = backlog_records * 1e9 / (observation.time_ns - publication.cut_time_ns)
        seconds_until_cap = max(0, cap - backlog_records) / records_per_second
    return ShardStatus(
        shard_index=index,
        current_index=log.current_index,
        backlog_records=backlog_records,
        log_records=log_records,
        flag_count=sum(flag_range.end > published_index for flag_range in shard.flag_ranges),
        seconds_until_cap=seconds_until_cap,
    )
