"""One window's share of the audit: a scan of the backup for included files that have no data.

Windows infer from the base's paths which renames and rule changes have included a file. An audit
follows each period in which those paths can be wrong, and no point is complete until it ends.
"""

from pyroaring import BitMap64

from fidsync.protocol.receiver import FidPage, IncludedInodes, ReplicationState
from fidsync.repository.format.position import Plan
from fidsync.repository.format.tables import ENTRIES
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.steps import WindowSteps


def advance_audit(steps: WindowSteps, state: ReplicationState, budget: Budget) -> FidPage:
    """Return the files that the window must compare, and the `next_audited_fid` after it."""
    plan, base = steps.plan, state.position
    if not base:
        return FidPage(BitMap64(), None)
    if has_outdated_paths(plan, state):
        needs_audit = base.exclude_patterns or base.next_audited_fid is not None
        return FidPage(BitMap64(), 0 if needs_audit or plan.exclude_patterns else None)
    return steps.select_page(
        IncludedInodes(plan.exclude_patterns, has_unknown_renames=True),
        base.next_audited_fid,
        budget.get_inode_limit(state.pending_file_count),
        budget.get_walk_seconds(is_background=False),
    )


def has_outdated_paths(plan: Plan, state: ReplicationState) -> bool:
    """Whether the base's entries can differ from the source by changes that no window has seen."""
    base = state.position
    rollback = plan.rollback or (base.rollback.rollback if base and base.rollback else None)
    return bool(
        plan.starts_full_walk
        or (base and base.walk and base.walk.start_point_id)
        or (rollback and rollback.metadata_servers)
        or any(damage.table == ENTRIES.name for damage in state.damage)
    )
