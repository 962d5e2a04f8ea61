"""The checks that need only the rows of some files. The full and the partial check share them."""

import functools
import stat

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.matching import LinkedPaths
from fidsync.changelog.ranges import END
from fidsync.errors import CorruptDataError
from fidsync.recovery.points.tree import get_excluded_fids, is_invalid_inode, iterate_inodes
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.query.links import read_links
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.query.view import View

_FILE_TYPES = (
    stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK,
    stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK,
)  # fmt: skip

# A source that lost a transaction between shards can have such an inode. No restore reaches it.
ORPHAN_DESCRIPTION = "inode has no entry"
LINK_COUNT_DESCRIPTION = "link count differs from the number of entries"
INVALID_INODE_DESCRIPTION = "inode has invalid attributes"
INVALID_ENTRY_DESCRIPTION = "directory has an invalid entry"
DATALESS_DESCRIPTION = "inode has no data version, but is not excluded"

# A description of each problem, and the inodes that have it.
Problems = dict[str, BitMap64]


def add_problems(problems: Problems, found: Problems) -> None:
    for description, fids in found.items():
        if fids:
            problems.setdefault(description, BitMap64()).update(fids)


def select_point_problems(view: View, problems: Problems) -> Problems:
    """Omit what is no problem in the point of `view`."""
    problems = dict(problems)
    # No rule applies to an inode without a name.
    dataless_fids = problems.get(DATALESS_DESCRIPTION, BitMap64())
    problems[DATALESS_DESCRIPTION] = dataless_fids - problems.get(ORPHAN_DESCRIPTION, BitMap64())
    if not view.point.is_complete:  # A pending directory can hold further entries.
        problems[ORPHAN_DESCRIPTION] = problems[LINK_COUNT_DESCRIPTION] = BitMap64()
    return {description: fids for description, fids in problems.items() if fids}


@functools.lru_cache(maxsize=1)
def read_pending_tree(view: View) -> PendingTree:
    return PendingTree(view)


def select_included_fids(view: View, fids: BitMap64) -> BitMap64:
    """Return the `fids` that the path rules do not exclude."""
    if not fids:
        return fids
    paths = LinkedPaths(functools.partial(read_links, view), fids)
    return fids - paths.select_excluded(view.point.exclude_patterns)


def find_dataless_files(view: View, inodes: pl.DataFrame) -> BitMap64:
    """Return those that lack data without a reason."""
    fids = get_excluded_fids(inodes.filter(pl.col("skip_reason").is_null()))
    return select_included_fids(
        view, fids - view.point.excluded_fids - read_pending_tree(view).fids
    )


def find_invalid_inodes(inodes: pl.DataFrame) -> BitMap64:
    has_known_type = pl.any_horizontal(map(has_file_type, _FILE_TYPES))
    is_invalid = is_invalid_inode() | ~has_known_type | (pl.col("symlink_target") == b"")
    fids = to_bitmap(inodes.filter(is_invalid)["fid"])
    for inode in iterate_inodes(inodes.drop_nulls("xattrs")):
        try:
            inode.decode_xattrs()
        except CorruptDataError:
            fids.add(inode.fid)
    return fids


def find_invalid_extents(view: View, chunks: pl.DataFrame, inodes: pl.DataFrame) -> Problems:
    """Chunks can overlap only within a block, so `chunks` must have whole blocks."""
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
    rows = chunks.select("fid", "offset", "length").join(
        inodes.select("fid", "mode", "size"), on="fid", how="left", maintain_order="left"
    )
    pending_fids = read_pending_tree(view).fids
    return {
        description: to_bitmap(rows.filter(~is_valid.fill_null(False))["fid"]) - pending_fids
        for description, is_valid in requirements.items()
    }
