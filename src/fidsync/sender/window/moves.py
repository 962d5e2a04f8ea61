"""Finds what the rename of a directory affects, although no record names its content."""

from pyroaring import BitMap64

from fidsync.changelog.ancestors import LinkReader, derive_values, read_ancestor_links
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.matching import match_directories
from fidsync.patterns import compile_patterns
from fidsync.protocol.receiver import PendingInodes
from fidsync.repository.format.position import Walk
from fidsync.sender.window.steps import WindowSteps


def find_moved_subtrees(
    steps: WindowSteps,
    read_links: LinkReader,
    directories: BitMap64,
    walk: Walk,
    unwalked_fids: BitMap64,
    old_patterns: list[str],
    new_patterns: list[str],
) -> tuple[BitMap64, BitMap64]:
    """Return those of the renamed `directories` to compare, and those that lack data.

    They have left a subtree that `walk` has not reached, one of `unwalked_fids`, or a path that
    excluded some of their files. The patterns are those of the base and of the new point.
    """
    if not directories or not (old_patterns or walk.subtree_fids or unwalked_fids):
        return BitMap64(), BitMap64()
    old_links = steps.lookup_ancestors(directories)
    # The entries of a directory that a walk will list are outdated, so a directory can have no
    # path in the base, or several. It is then treated as if it lacked data.
    old_links = old_links.filter(old_links["fid"].is_unique())

    def select_descendants(roots: BitMap64) -> BitMap64:
        is_below = derive_values(
            old_links, ROOT_FID in roots, lambda is_below, _, fid: is_below or fid in roots
        )
        return BitMap64(fid for fid in directories if is_below.get(fid, True))

    missing_fids = select_descendants((walk.subtree_fids & walk.missing_fids) | unwalked_fids)
    if old_patterns:
        missing_fids |= select_descendants(walk.missing_fids)
        new_links = read_ancestor_links(read_links, directories)
        pattern_pairs = [(old_patterns, new_patterns)]
        if (applied_patterns := steps.plan.exclude_patterns) != new_patterns:
            # The search for included files skips what these excluded at the old path.
            pattern_pairs.append((applied_patterns, applied_patterns))
        for pair in pattern_pairs:
            old, new = map(match_directories, (old_links, new_links), pair)
            missing_fids |= BitMap64(
                fid
                for fid in directories - missing_fids
                if not new.get(fid, compile_patterns([])).includes_matches(old[fid])
            )
    return select_descendants(walk.subtree_fids), missing_fids


def find_excluded_pending(
    steps: WindowSteps, read_links: LinkReader, directories: BitMap64
) -> BitMap64:
    """Return at least the pending files that the renames of `directories` have excluded."""
    if not (directories and (patterns := steps.plan.exclude_patterns)):
        return BitMap64()
    old = match_directories(steps.lookup_ancestors(directories), patterns)
    new = match_directories(read_ancestor_links(read_links, directories), patterns)
    roots = BitMap64(
        fid
        for fid in directories
        if fid in new and not old.get(fid, compile_patterns([])).includes_matches(new[fid])
    )
    return steps.select_inodes(PendingInodes(roots)) if roots else roots
