"""Carries the files whose writes can still be in a client's cache from window to window."""

from fidsync.protocol.tasks import InodeResult
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.write_back import RecentWrites
from fidsync.sender.window.changes import Changes


def list_recent_writes(
    plan: Plan, base: ResumePosition | None, changes: Changes, inodes: InodeResult
) -> RecentWrites:
    if not plan.write_back:
        return {}
    added_fids = changes.scan.recently_written_fids
    if plan.lists_changed_inodes:  # Any inode that has changed can have lost its CLOSE record.
        added_fids = added_fids | (changes.hints.template.fids - inodes.directories)
    return plan.write_back.update_recent_writes(
        base.recent_writes if base else {},
        plan.cut.time_ns,
        added_fids,
        changes.dirty.removed | inodes.absent_fids,
    )
