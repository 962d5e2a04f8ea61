"""The steps of an update that create and modify everything but directories."""

import errno
import itertools
import os
import stat
from collections import defaultdict
from contextlib import suppress

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, is_in_bitmap
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.content import (
    Content,
    discard_stale_data,
    load_contents,
    write_content,
)
from fidsync.recovery.destination.directories import (
    Directories,
    closing_descriptor,
    get_staged_name,
    make_writable,
)
from fidsync.recovery.destination.index import SYNTHETIC_ROOT_FID, Origin
from fidsync.recovery.destination.tasks import (
    TASK_BYTES,
    EntryTask,
    FailureCounts,
    RangeTask,
    is_in_base,
    open_destination,
)
from fidsync.recovery.handle import open_cached_repository, open_cached_view
from fidsync.recovery.tree import Inode, Link, iterate_inodes

_CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


def write_files(task: EntryTask) -> FailureCounts:
    """Give each inode all its names, and unless it is a large file, its data and attributes."""
    update = task.update
    view = open_cached_view(update.view)
    with open_destination(update, update.target) as (index, directories):
        links: dict[int, list[Link]] = defaultdict(list)
        kept_links: dict[int, list[Link]] = defaultdict(list)
        existing_fids = BitMap64()
        for fid, parent_fid, name, origin in index.connection.execute(
            "SELECT fid, parent_fid, name, origin FROM pending "
            "WHERE fid BETWEEN ? AND ? AND NOT is_directory",
            [task.first_fid, task.last_fid],
        ):
            (kept_links if origin == Origin.SAME_NAME else links)[fid].append(
                Link(parent_fid, name)
            )
            if origin != Origin.ABSENT:
                existing_fids.add(fid)

        inodes = view.read_inodes(BitMap64(itertools.chain(links, kept_links)))
        small_files = inodes.filter(has_file_type(stat.S_IFREG) & (pl.col("size") <= TASK_BYTES))
        rows = view.read_chunks(
            small_files.select("fid", offset=pl.lit(0, pl.Int64), length="size")
        )
        store = open_cached_repository(update.view.url).store
        chunks = load_contents(store, rows, is_in_bitmap(existing_fids) & is_in_base(update))

        # A file inherits an ACL from a directory that already has its attributes.
        inherits_xattrs = update.base is not None or update.target.root_fid == SYNTHETIC_ROOT_FID
        attributes = AttributeWriter(removes_xattrs=inherits_xattrs)
        # Grouped by directory, so that each one is opened once.
        for inode in sorted(
            iterate_inodes(inodes), key=lambda row: (links[row.fid] or kept_links[row.fid])[0][0]
        ):
            fid = inode.fid
            has_current_data = fid in existing_fids and (
                inode.size > TASK_BYTES or chunks[fid].present_ranges
            )
            if has_current_data and not inode.is_excluded:
                link = _relink_file(directories, fid, kept_links[fid], links[fid])
                _patch_file(directories, link, inode, chunks[fid], attributes)
            else:
                _create_inode(
                    directories, links[fid] + kept_links[fid], inode, chunks[fid], attributes
                )
    return attributes.failure_counts


def write_range(task: RangeTask) -> FailureCounts:
    update = task.update
    ranges = pl.DataFrame(
        [(task.fid, task.start, task.end - task.start)], RANGE_SCHEMA, orient="row"
    )
    rows = open_cached_view(update.view).read_chunks(ranges)
    store = open_cached_repository(update.view.url).store
    chunks = load_contents(store, rows, is_in_base(update) & (not task.is_new))[task.fid]
    with open_destination(update, update.target) as (index, directories):
        link = index.list_links("pending", task.fid)[0]
        with closing_descriptor(open_file(directories, link)) as descriptor:
            if not task.is_new:
                discard_stale_data(descriptor, task.start, task.end, chunks)
            write_content(descriptor, task.end, chunks)
    return FailureCounts()


def open_file(directories: Directories, link: Link) -> int:
    """Open an existing file for writing. The caller resets its mode."""
    parent = directories.open_directory(link.parent_fid)
    with closing_descriptor(os.open(link.name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)) as handle:
        # A tampered repository can claim that an existing device node is now a regular file.
        if not stat.S_ISREG(os.fstat(handle).st_mode):
            raise OSError(errno.EINVAL, "Not a regular file", link.name)
        path = f"/proc/self/fd/{handle}"
        make_writable(path)
        return os.open(path, os.O_RDWR)


def _create_inode(
    directories: Directories,
    links: list[Link],
    inode: Inode,
    chunks: Content,
    attributes: AttributeWriter,
) -> None:
    """Replace whatever has the names: an older version, or the output of an interrupted task."""
    parent_fid, name = links[0]
    parent = directories.open_writable(parent_fid)
    try:
        is_created = _create_first_link(parent, name, inode, chunks, attributes)
    except FileExistsError:
        os.unlink(name, dir_fd=parent)
        is_created = _create_first_link(parent, name, inode, chunks, attributes)
    if is_created and len(links) > 1:
        _add_links(directories, links[0], links[1:])


def _create_first_link(
    parent: int, name: bytes, inode: Inode, chunks: Content, attributes: AttributeWriter
) -> bool:
    if stat.S_ISREG(inode.mode):
        descriptor = os.open(name, _CREATE_FLAGS, 0o600, dir_fd=parent)
        try:
            if write_content(descriptor, inode.size, chunks) < inode.size and not inode.is_excluded:
                os.ftruncate(descriptor, inode.size)
            attributes.write_attributes(descriptor, inode)
        finally:
            os.close(descriptor)
        return True
    if stat.S_ISLNK(inode.mode):
        os.symlink(inode.symlink_target or b"", name, dir_fd=parent)
    else:
        try:
            os.mknod(name, stat.S_IFMT(inode.mode) | 0o600, inode.device, dir_fd=parent)
        except OSError as error:
            attributes.count_refusal("create a special file", error)
            return False
    # Opening a special file has side effects, and the xattr calls take no directory descriptor.
    attributes.write_attributes(b"/proc/self/fd/%d/%s" % (parent, name), inode)
    return True


def _add_links(directories: Directories, existing: Link, links: list[Link]) -> None:
    with closing_descriptor(os.dup(directories.open_directory(existing.parent_fid))) as source:
        for parent_fid, name in links:
            parent = directories.open_writable(parent_fid)
            with suppress(FileNotFoundError):
                os.unlink(name, dir_fd=parent)
            os.link(
                existing.name, name, src_dir_fd=source, dst_dir_fd=parent, follow_symlinks=False
            )


def _relink_file(
    directories: Directories, fid: int, kept_links: list[Link], added_links: list[Link]
) -> Link:
    """Add the new names of an existing file. Return one of its links."""
    if not added_links:
        return kept_links[0]
    parent = directories.open_writable(added_links[0].parent_fid)
    with suppress(FileNotFoundError):  # It lost no name, or an interrupted task moved it.
        os.rename(
            get_staged_name(fid),
            added_links[0].name,
            src_dir_fd=directories.staging,
            dst_dir_fd=parent,
        )
    existing, *missing = kept_links[:1] + added_links
    _add_links(directories, existing, missing)
    return existing


def _patch_file(
    directories: Directories,
    link: Link,
    inode: Inode,
    chunks: Content,
    attributes: AttributeWriter,
) -> None:
    with closing_descriptor(open_file(directories, link)) as descriptor:
        os.ftruncate(descriptor, inode.size)
        if inode.size <= TASK_BYTES:
            discard_stale_data(descriptor, 0, inode.size, chunks)
            write_content(descriptor, inode.size, chunks)
            attributes.write_attributes(descriptor, inode)
