"""Checking that the tables of a recovery point describe one tree."""

import functools
import stat
from collections import defaultdict
from collections.abc import Callable

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, is_in_bitmap, to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.matching import LinkedPaths
from fidsync.changelog.ranges import END
from fidsync.errors import CorruptDataError
from fidsync.recovery.handle import ViewHandle, open_cached_view
from fidsync.recovery.tree import (
    batch_pages,
    get_directory_fids,
    get_excluded_fids,
    is_invalid_entry,
    is_invalid_inode,
    iterate_inodes,
)
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES, PARENTS
from fidsync.repository.query.links import read_links
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.query.view import View

_MIN_BACKGROUND_ENTRY_COUNT = 100_000  # A smaller tree is checked before a worker has started.
_FILE_TYPES = (
    stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK,
    stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK,
)  # fmt: skip

# A source that lost a transaction between shards can have such an inode. No restore reaches it.
ORPHAN_DESCRIPTION = "inode has no entry"

# A description of each problem, and the inodes that have it.
Problems = dict[str, BitMap64]


def start_structure_check(handle: ViewHandle, pool: WorkerPool) -> Callable[[], Problems]:
    """Return a function that waits for the result, so that a scrub can run in the meantime."""
    if open_cached_view(handle).point.entry_count < _MIN_BACKGROUND_ENTRY_COUNT:
        pool = WorkerPool(1)
    results = [
        pool.submit_task(check, handle).result
        for check in (_check_tree, _check_chunks, _check_index)
    ]
    return lambda: {key: fids for get_result in results for key, fids in get_result().items()}


def _check_tree(handle: ViewHandle) -> Problems:
    """Memory use is a few FID bitmaps, and one row for each file with several links."""
    view = open_cached_view(handle)
    problems: Problems = defaultdict(BitMap64)
    pending = PendingTree(view)
    inode_fids, directory_fids, dataless_fids = BitMap64(), BitMap64(), BitMap64()
    # The rows of each file sum to its links in the inode table minus those in the entry table.
    link_balances = [pl.DataFrame(schema={"fid": pl.UInt64, "count": pl.Int64})]
    for inodes in view.scan_table(INODES):
        problems["inode has invalid attributes"] |= _find_invalid_inodes(inodes)
        unversioned_fids = get_excluded_fids(inodes) - view.point.excluded_fids - pending.fids
        if unversioned_fids:
            paths = LinkedPaths(functools.partial(read_links, view), unversioned_fids)
            unversioned_fids -= paths.select_excluded(view.point.exclude_patterns)
        dataless_fids |= unversioned_fids
        inode_fids |= to_bitmap(inodes["fid"])
        directory_fids |= get_directory_fids(inodes)
        linked = inodes.filter(~has_file_type(stat.S_IFDIR) & (pl.col("link_count") != 1))
        link_balances.append(linked.select("fid", count=pl.col("link_count").cast(pl.Int64) - 1))

    named_fids, parent_fids = BitMap64([ROOT_FID]), BitMap64([ROOT_FID])
    for entries in batch_pages(view.scan_table(ENTRIES)):
        invalid = entries.filter(is_invalid_entry())
        problems["directory has an invalid entry"] |= to_bitmap(invalid["parent_fid"])
        parent_fids |= to_bitmap(entries["parent_fid"])
        counts = entries["fid"].drop_nulls().value_counts()
        fids = to_bitmap(counts["fid"])
        is_first = (~is_in_bitmap(fids & named_fids)).cast(pl.Int64)
        counts = counts.with_columns(count=is_first - pl.col("count"))
        link_balances.append(counts.filter(pl.col("count") != 0))
        named_fids |= fids

    balances = pl.concat(link_balances).group_by("fid").sum().filter(pl.col("count") != 0)
    # No rule applies to an inode without a name.
    problems["inode has no data version, but is not excluded"] = dataless_fids & named_fids
    problems["entry has no inode"] = named_fids - inode_fids - pending.unread_fids
    if view.point.is_complete:  # Otherwise a pending directory can hold further entries.
        problems["link count differs from the number of entries"] = to_bitmap(balances["fid"])
        problems[ORPHAN_DESCRIPTION] = inode_fids - named_fids
        unreachable_fids = parent_fids - _find_reachable_directories(view, directory_fids)
        problems["parent of an entry is not a reachable directory"] = unreachable_fids
    return {description: fids for description, fids in problems.items() if fids}


def _find_invalid_inodes(inodes: pl.DataFrame) -> BitMap64:
    has_known_type = pl.any_horizontal(map(has_file_type, _FILE_TYPES))
    is_invalid = is_invalid_inode() | ~has_known_type | (pl.col("symlink_target") == b"")
    fids = to_bitmap(inodes.filter(is_invalid)["fid"])
    for inode in iterate_inodes(inodes.drop_nulls("xattrs")):
        try:
            inode.decode_xattrs()
        except CorruptDataError:
            fids.add(inode.fid)
    return fids


def _find_reachable_directories(view: View, directory_fids: BitMap64) -> BitMap64:
    reachable_fids, level_fids = BitMap64(), directory_fids & BitMap64([ROOT_FID])
    while level_fids:
        reachable_fids |= level_fids
        child_fids = BitMap64()
        for entries in view.list_entries(level_fids):
            child_fids |= to_bitmap(entries["fid"].drop_nulls()) & directory_fids
        level_fids = child_fids - reachable_fids
    return reachable_fids


def _check_chunks(handle: ViewHandle) -> Problems:
    view = open_cached_view(handle)
    is_in_file = has_file_type(stat.S_IFREG) & pl.col("offset").is_between(
        0, pl.col("size") - pl.col("length")
    )
    is_in_block = pl.col("length").is_between(1, BLOCK_BYTES - pl.col("offset") % BLOCK_BYTES)
    starts_file = pl.col("fid").ne_missing(pl.col("fid").shift())
    requirements = {
        "chunk is outside a regular file": is_in_file,
        "chunk crosses a block boundary": is_in_block,
        "chunks overlap": starts_file | (pl.col("offset") >= END.shift()),
    }
    problems: Problems = defaultdict(BitMap64)
    chunks, pending_fids = CHUNKS.schema.to_frame(), PendingTree(view).fids
    for page in view.scan_table(CHUNKS):
        chunks = chunks.tail(1).vstack(page)
        inodes = view.read_inodes(to_bitmap(chunks["fid"])).select("fid", "mode", "size")
        rows = chunks.join(inodes, on="fid", how="left", maintain_order="left")
        for description, is_valid in requirements.items():
            problems[description] |= to_bitmap(rows.filter(~is_valid.fill_null(False))["fid"])
    return {key: fids - pending_fids for key, fids in problems.items() if fids - pending_fids}


def _check_index(handle: ViewHandle) -> Problems:
    view, fids = open_cached_view(handle), BitMap64()
    for page in batch_pages(view.scan_table(ENTRIES)) if view.manifest.has_parent_index else ():
        entries = page.drop_nulls("fid")
        hints = view.read_rows(PARENTS, to_bitmap(entries["fid"]))
        fids |= to_bitmap(entries.join(hints, on=PARENTS.key_columns, how="anti")["fid"])
    return {"parent index lacks a link": fids} if fids else {}
