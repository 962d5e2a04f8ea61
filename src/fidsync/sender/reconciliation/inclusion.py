"""One window's share of the search for files that a change of `paths.exclude` has included.

Until the search ends, points record the former patterns too, so they stay exact.
"""

from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.patterns import compile_patterns, unite_patterns
from fidsync.protocol.receiver import IncludedInodes, SelectInodes
from fidsync.repository.format.position import Inclusion, ResumePosition
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.steps import WindowSteps


class IncludedFiles(NamedTuple):
    fids: BitMap64  # Files and subtrees that lack data.
    point_patterns: list[str]
    inclusion: Inclusion | None  # For the next window.


def find_included_files(
    steps: WindowSteps, base: ResumePosition | None, budget: Budget
) -> IncludedFiles:
    patterns, fids, executor = steps.plan.exclude_patterns, BitMap64(), steps.executor
    old_patterns = base.exclude_patterns if base else []
    if not base or compile_patterns(patterns).includes_matches(compile_patterns(old_patterns)):
        return IncludedFiles(fids, patterns, None)
    next_fid = (
        base.inclusion.next_fid if base.inclusion and base.applied_patterns == patterns else 0
    )
    united_patterns = unite_patterns(old_patterns, patterns)
    deadline = executor.read_clock() + budget.get_walk_seconds(is_background=next_fid > 0)
    while True:
        page = steps.lookup(SelectInodes(IncludedInodes(patterns), next_fid))
        fids |= page.fids
        if page.next_fid is None:
            return IncludedFiles(fids, patterns, None)
        next_fid = page.next_fid
        if united_patterns is not None and executor.read_clock() > deadline:
            inclusion = Inclusion(exclude_patterns=patterns, next_fid=next_fid)
            return IncludedFiles(fids, united_patterns, inclusion)
