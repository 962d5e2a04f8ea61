"""Compares a whole snapshot with the base, if no list of the changes since then is complete."""

import stat

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.failback.source_state import SourceState, group_entries, split_fids
from fidsync.failback.unreplicated import has_attributes
from fidsync.patterns import compile_patterns

_BATCH_DIRECTORY_COUNT = 1000


def find_differing_fids(state: SourceState) -> BitMap64:
    """Return the root, and the inodes of the base that have other attributes, names or entries.

    Excluded directories are not entered.
    """
    assert state.base
    differing_fids, visited_fids = BitMap64([ROOT_FID]), BitMap64([ROOT_FID])
    stack = [(ROOT_FID, compile_patterns(state.base.point.exclude_patterns))]
    while matchers := dict(stack[-_BATCH_DIRECTORY_COUNT:]):
        del stack[-len(matchers) :]
        listings = state.list_directories(BitMap64(matchers))
        base_listings = group_entries(state.base.view.list_entries(BitMap64(matchers)))
        differing_fids.update([fid for fid in matchers if listings[fid] != base_listings[fid]])
        links = {
            fid: (parent_fid, name)
            for parent_fid in matchers
            for name, fid in listings[parent_fid].items()
        }
        linked_fids = BitMap64(
            fid
            for parent_fid in matchers
            for _, fid in listings[parent_fid].items() - base_listings[parent_fid].items()
        )
        for fids in split_fids(BitMap64(links)):
            inodes, base_inodes = state.read_inodes(fids), state.read_base_inodes(fids)[0]
            for fid, inode in inodes.items():
                base_inode, (parent_fid, name) = base_inodes.get(fid), links[fid]
                if base_inode and (fid in linked_fids or not has_attributes(inode, base_inode)):
                    differing_fids.add(fid)
                is_directory, matcher = stat.S_ISDIR(inode.mode), matchers[parent_fid]
                if (
                    is_directory
                    and fid not in visited_fids
                    and not matcher.matches_name(name, True)
                ):
                    visited_fids.add(
                        fid
                    )  # A directory of an inconsistent source has several links.
                    stack.append((fid, matcher.enter_directory(name)))
    return differing_fids
