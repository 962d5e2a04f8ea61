"""The status as text for a terminal."""

from collections.abc import Iterator

from rich import filesize
from rich.text import Text

from fidsync.hosts import fold_hosts, fold_messages
from fidsync.monitoring.bottleneck import format_bottleneck
from fidsync.monitoring.datasets.evaluation import (
    describe_exact_point,
    describe_path,
    describe_pending,
)
from fidsync.monitoring.mirrors import format_mirror
from fidsync.monitoring.model import (
    NodeStatus,
    PathState,
    PathStatus,
    State,
    Status,
    SyncProgress,
    Usage,
    format_duration,
    format_owner,
)
from fidsync.text import escape_text

_STATE_STYLES = {
    State.OK: "green",
    State.INITIAL_SYNC: "yellow",
    State.PAUSED: "yellow",
    State.PROMOTED: "yellow",
}
_PATH_STYLES = {PathState.OK: "green", PathState.INEXACT: "yellow", PathState.UNKNOWN: "yellow"}


def format_status(status: Status | PathStatus) -> Text:
    lines = _generate_lines(status) if isinstance(status, Status) else _generate_path_lines(status)
    return Text("\n").join(Text(escape_text(line), style) for line, style in lines)


def _generate_path_lines(status: PathStatus) -> Iterator[tuple[str, str]]:
    yield f"State:           {status.state}", _PATH_STYLES.get(status.state, "red")
    fields = {
        "Path": escape_text(status.path),
        "Exact": None if status.exact_age_seconds is None else describe_exact_point(status),
        "Cause": status.cause,
        "Pending": describe_pending(status),
    }
    yield from ((f"{label + ':':17}{value}", "") for label, value in fields.items() if value)
    for item in status.pending_paths:
        yield (
            f"{filesize.decimal(item.byte_count):>15}  {escape_text(item.path)} ({item.reason})",
            "",
        )


def _generate_lines(status: Status) -> Iterator[tuple[str, str]]:
    yield f"State:           {status.state}", _STATE_STYLES.get(status.state, "red")
    for label, value in _list_fields(status):
        yield f"{label + ':':17}{value}", ""
    if status.datasets:
        yield "Datasets:", "bold"
    name_width = max((len(dataset.name) for dataset in status.datasets), default=0)
    for dataset in status.datasets:
        line = f"  {dataset.name:{name_width}}  {dataset.state:8}  {describe_path(dataset)}"
        yield line, "" if dataset.state is PathState.OK else _PATH_STYLES.get(dataset.state, "red")
    if status.alerts:
        yield "Alerts:", "bold"
    for name, message in _fold_alerts(status):
        yield f"  {name}: {message}", "yellow"
    if usage := status.link_usage:
        interval = format_duration(usage.sent_interval_seconds)
        yield from _generate_usage_lines("Most pending data", usage.pending)
        yield from _generate_usage_lines(f"Most data sent in the last {interval}", usage.sent)
    if status.flagged_subtrees:
        yield "Flagged subtrees (changes, path):", "bold"
    for subtree in status.flagged_subtrees or []:
        count = "-" if subtree.change_count is None else f"{subtree.change_count:,}"
        suffix = " (recursive)" if subtree.is_recursive else ""
        yield f"{count:>15}  {escape_text(subtree.path)}{suffix}", ""


def _fold_alerts(status: Status) -> Iterator[tuple[str, str]]:
    """Nodes with the same alert share a line."""
    node_names = {node.name for node in status.nodes}
    for name in dict.fromkeys(alert.name for alert in status.alerts):
        parts = [alert.message.partition(": ") for alert in status.alerts if alert.name == name]
        yield from ((name, "".join(items)) for items in parts if items[0] not in node_names)
        messages = [(subject, text) for subject, _, text in parts if subject in node_names]
        yield from ((name, ": ".join(items)) for items in fold_messages(messages))


def _generate_usage_lines(title: str, usage: Usage) -> Iterator[tuple[str, str]]:
    rows = [(item.byte_count, escape_text(item.path)) for item in usage.directories]
    rows += [(item.byte_count, f"owner {format_owner(item.uid)}") for item in usage.owners]
    if rows:
        yield f"{title}:", "bold"
    for byte_count, name in rows:
        yield f"{filesize.decimal(byte_count):>15} {byte_count / usage.byte_count:5.0%}  {name}", ""


def _list_fields(status: Status) -> Iterator[tuple[str, str]]:
    if status.point_age_seconds is None:
        yield "Recovery point", "none" if status.state == State.INITIAL_SYNC else "unknown"
    else:
        age = format_duration(status.point_age_seconds)
        objective = format_duration(status.max_point_age_seconds)
        yield "Recovery point", f"{status.point_id}, {age} old (objective {objective})"
    partial_age_seconds = status.partial_point_age_seconds
    if partial_age_seconds is not None and partial_age_seconds != status.point_age_seconds:
        yield "Partial point", f"{format_duration(partial_age_seconds)} old"
    yield "Pending", _format_pending(status)
    if status.is_auditing:
        yield "Audit", "points are partial until the scan for included files without data ends"
    yield "Backlog", _format_backlog(status)
    if bottleneck := status.bottleneck:
        yield "Bottleneck", format_bottleneck(bottleneck)
    if status.sync_progress:
        yield "Progress", _format_progress(status.sync_progress)
    if catch_up := next((node.catch_up for node in status.nodes if node.catch_up), None):
        share = f"about {catch_up.finished_fraction:.0%} of {catch_up.record_count:,} records"
        yield "Catch-up", f"{share}{_format_time_left(catch_up.seconds_left)}"
    if status.max_bytes_per_second:
        yield "Bandwidth limit", f"{status.max_bytes_per_second / 1e6:g} MB/s"
    if status.repository_bytes is not None:
        yield "Repository", f"{filesize.decimal(status.repository_bytes)} before compression"
    for mirror in status.mirrors or []:
        yield "Mirror", format_mirror(mirror)
    if status.unreachable_servers:
        yield "Servers down", fold_hosts(status.unreachable_servers)
    for role in ("sender", "receiver"):
        notes = [(node.name, _describe_node(node)) for node in status.nodes if node.role == role]
        yield f"{role.title()}s", ", ".join(map("".join, fold_messages(notes))) or "none"
    if versions := [(node.name, node.version) for node in status.nodes if node.version]:
        yield "Versions", "; ".join(f"{text} on {names}" for names, text in fold_messages(versions))


def _format_pending(status: Status) -> str:
    if not (file_count := status.pending_file_count):
        return "unknown" if file_count is None else "nothing"
    size = filesize.decimal(status.pending_bytes or 0)
    noun = "file" if file_count == 1 else "files"
    return f"{size} in {file_count:,} {noun}{_format_time_left(status.pending_seconds_left)}"


def _format_time_left(seconds: float | None) -> str:
    return "" if seconds is None else f", about {format_duration(seconds)} left"


def _format_backlog(status: Status) -> str:
    if status.backlog_records is None:
        return "unknown"
    fraction = max(shard.log_records or 0 for shard in status.shards) / status.backlog_cap_records
    text = f"{status.backlog_records:,} records; the longest log is at {fraction:.0%} of the cap"
    times = [s.seconds_until_cap for s in status.shards if s.seconds_until_cap is not None]
    if times and status.state in (State.LAGGING, State.PAUSED):
        text += f", {format_duration(min(times))} left"
    return text


def _format_progress(progress: SyncProgress) -> str:
    parts = []
    if progress.copied_bytes is not None and progress.estimated_bytes:
        sizes = map(filesize.decimal, (progress.copied_bytes, progress.estimated_bytes))
        parts.append(" of about ".join(sizes))
    if total_count := progress.estimated_inode_count:
        parts.append(f"{progress.visited_inode_count:,} of about {total_count:,} inodes")
    amounts = ", ".join(parts) or "copying file data"
    return f"{progress.reason}: {amounts}{_format_time_left(progress.estimated_seconds_left)}"


def _describe_node(node: NodeStatus) -> str:
    if not node.is_reachable:
        return " (unreachable)"
    if node.is_coordinator:
        return f" (coordinator{f': {node.activity}' if node.activity else ''})"
    return " (leader)" if node.is_leader else ""
