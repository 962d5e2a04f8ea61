"""The status as text for a terminal."""

from collections.abc import Iterator

from rich.text import Text

from fidsync.monitoring.model import NodeStatus, State, Status, SyncProgress, format_duration
from fidsync.text import escape_text

_STATE_STYLES = {State.OK: "green", State.INITIAL_SYNC: "yellow", State.PAUSED: "yellow"}


def format_status(status: Status) -> Text:
    lines = (Text(escape_text(line), style) for line, style in _generate_lines(status))
    return Text("\n").join(lines)


def _generate_lines(status: Status) -> Iterator[tuple[str, str]]:
    yield f"State:           {status.state}", _STATE_STYLES.get(status.state, "red")
    for label, value in _list_fields(status):
        yield f"{label + ':':17}{value}", ""
    if status.alerts:
        yield "Alerts:", "bold"
    for alert in status.alerts:
        yield f"  {alert.name}: {alert.message}", "yellow"
    if status.flagged_subtrees:
        yield "Flagged subtrees (changes, path):", "bold"
    for subtree in status.flagged_subtrees or []:
        count = "-" if subtree.change_count is None else f"{subtree.change_count:,}"
        suffix = " (recursive)" if subtree.is_recursive else ""
        yield f"{count:>15}  {escape_text(subtree.path)}{suffix}", ""


def _list_fields(status: Status) -> Iterator[tuple[str, str]]:
    if status.point_age_seconds is None:
        yield "Recovery point", "none" if status.state == State.INITIAL_SYNC else "unknown"
    else:
        age = format_duration(status.point_age_seconds)
        objective = format_duration(status.max_point_age_seconds)
        yield "Recovery point", f"{status.point_id}, {age} old (objective {objective})"
    yield "Backlog", _format_backlog(status)
    if status.sync_progress:
        yield "Progress", _format_progress(status.sync_progress)
    if status.max_bytes_per_second:
        yield "Bandwidth limit", f"{status.max_bytes_per_second / 1e6:g} MB/s"
    for role in ("sender", "receiver"):
        nodes = ", ".join(_format_node(node) for node in status.nodes if node.role == role)
        yield f"{role.title()}s", nodes or "none"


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
    text = (
        f"{progress.reason}: {progress.visited_inode_count:,} of about "
        f"{progress.estimated_inode_count:,} inodes"
    )
    if progress.estimated_seconds_left is not None:
        text += f", about {format_duration(progress.estimated_seconds_left)} left"
    return text


def _format_node(node: NodeStatus) -> str:
    if not node.is_reachable:
        return f"{node.name} (unreachable)"
    if node.is_coordinator:
        return f"{node.name} (coordinator{f': {node.activity}' if node.activity else ''})"
    return node.name
