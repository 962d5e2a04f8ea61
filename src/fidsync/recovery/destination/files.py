"""The steps of an update that create and modify everything but directories."""

import errno
import itertools
import os
import stat
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, has_file_type, is_in_bitmap
from fidsync.errors import CorruptDataError
from fidsync.recovery.destination.attributes import (
    SPECIAL_FILE_ACTION,
    AttributeWriter,
    restrict_access,
)
from fidsync.recovery.destination.content import (
    Content,
    discard_stale_data,
    load_contents,
    write_content,
)
from fidsync.recovery.destination.directories import (
    Directories,
    TargetDirectories,
    closing_descriptor,
    get_staged_name,
    make_writable,
    move_entry,
    remove_entry,
)
from fidsync.recovery.destination.index import (
    DestinationIndex,
    Origin,
    Problem,
    ProblemKind,
    compute_signature,
    summarize_status,
)
from fidsync.recovery.destination.properties import (
    call_despite_flags,
    create_file,
    get_short_path,
)
from fidsync.recovery.destination.result import TaskResult, describe_rejection
from fidsync.recovery.destination.stage_links import add_later_links
from fidsync.recovery.destination.tasks import (
    TASK_BYTES,
    EntryTask,
    RangeTask,
    UpdateContext,
    is_in_base,
    open_destination,
)
from fidsync.recovery.points.handle import (
    open_cached_repository,
    open_cached_tree,
    open_cached_view,
)
from fidsync.recovery.points.point import IS_AVAILABLE, Omission
from fidsync.recovery.points.reader import read_file_rows
from fidsync.recovery.points.tree import Inode, Link, iterate_inodes
from fidsync.source.interface import SkipReason


def write_files(task: EntryTask) -> TaskResult:
    with open_destination(task.update, TargetDirectories) as (index, directories):
        rows = index.connection.execute(
            "SELECT fid, parent_fid, name, origin FROM pending "
            "WHERE fid BETWEEN ? AND ? AND NOT is_directory",
            [task.first_fid, task.last_fid],
        ).fetchall()
        links = [(row[0], Link(*row[1:3])) for row in rows if row[3] == Origin.EARLIER_STAGE]
        rows = [row for row in rows if row[3] != Origin.EARLIER_STAGE]
        result = write_links(task.update, index, directories, rows)
        if links:
            add_later_links(directories, task.update.target.root_fid, links, result)
        return result


def write_links(
    update: UpdateContext,
    index: DestinationIndex,
    directories: Directories,
    rows: Iterable[tuple[int, int, bytes, int]],
) -> TaskResult:
    """Give each inode all its names, and unless it is a large file, its data and attributes."""
    tree, existing_fids = open_cached_tree(update.view), BitMap64()
    added_links: dict[int, list[Link]] = defaultdict(list)
    kept_links: dict[int, list[Link]] = defaultdict(list)
    for fid, parent_fid, name, origin in rows:
        links = kept_links if origin == Origin.SAME_NAME else added_links
        links[fid].append(Link(parent_fid, name))
        if origin != Origin.ABSENT:
            existing_fids.add(fid)
    intact_fids = BitMap64(
        fid
        for fid in existing_fids
        if _has_signature(directories, fid, kept_links[fid], index.get_signature(fid))
    )

    writer = FileWriter(update, directories)
    inodes = tree.read_inodes(BitMap64(itertools.chain(added_links, kept_links)))
    # Only `fidsync exclude` gives an empty file. Path rules leave no included link.
    lacks_data = pl.col("data_version").is_null() & ~is_in_bitmap(tree.point.excluded_fids)
    reason = pl.when(lacks_data).then(
        pl.concat_str(
            ["skip_reason", pl.lit("without data in the backup")],
            separator=", so ",
            ignore_nulls=True,
        )
    )
    inodes = inodes.with_columns(pl.col("omission").fill_null(reason))
    for fid, omission in inodes.filter(~IS_AVAILABLE)["fid", "omission"].iter_rows():
        writer.discard_links(added_links[fid] + kept_links[fid], omission)
    inodes = inodes.filter(IS_AVAILABLE)
    writer.result.problems.extend(
        Problem(ProblemKind.UNVERIFIED, *link, "")
        for fid in inodes.filter(skip_reason=SkipReason.UNVERIFIED.value)["fid"]
        for link in added_links[fid] + kept_links[fid]
    )
    small_files = inodes.filter(has_file_type(stat.S_IFREG) & (pl.col("size") <= TASK_BYTES))
    contents = load_contents(
        open_cached_repository(update.view.url).store,
        read_file_rows(tree.view, small_files),
        is_in_bitmap(intact_fids) & is_in_base(update),
    )
    # Grouped by directory, so that each one is opened once.
    for inode in sorted(
        iterate_inodes(inodes),
        key=lambda row: (added_links[row.fid] or kept_links[row.fid])[0].parent_fid,
    ):
        fid = inode.fid
        writer.write_inode(
            inode, contents[fid], kept_links[fid], added_links[fid], fid in intact_fids
        )
    return writer.result


def write_range(task: RangeTask) -> TaskResult:
    """After a failure, the last step removes the file; other tasks may still be writing to it."""
    update, result = task.update, TaskResult()
    with open_destination(update, TargetDirectories) as (index, directories):
        links = [link for link in index.list_links("pending", task.fid) if not index.is_lost(link)]
        if not links:
            return result
        ranges = [(task.fid, task.start, task.end - task.start)]
        view, store = open_cached_view(update.view), open_cached_repository(update.view.url).store
        rows = view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
        content = load_contents(store, rows, is_in_base(update) & (not task.is_new))[task.fid]
        try:
            with closing_descriptor(open_file(directories, links[0])) as descriptor:
                if update.base:  # An update that release 0.1 began has no signatures.
                    discard_stale_data(descriptor, task.start, task.end, content)
                write_content(descriptor, task.end, content)
        except CorruptDataError:
            result.add_lost_links(links, Omission.DAMAGED)
        except OSError as error:
            result.add_lost_links(links, describe_rejection(error))
    return result


def open_file(directories: Directories, link: Link) -> int:
    """Open an existing file for writing. The caller resets its mode."""
    parent = directories.open_directory(link.parent_fid)
    with closing_descriptor(os.open(link.name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)) as handle:
        # A tampered repository can claim that an existing device node is now a regular file.
        if not stat.S_ISREG(os.fstat(handle).st_mode):
            raise OSError(errno.EINVAL, "Not a regular file", link.name)
        path = f"/proc/self/fd/{handle}"
        make_writable(path)
        return call_despite_flags(
            partial(os.open, path, os.O_RDWR), [get_short_path(parent, link.name)]
        )


class FileWriter:
    """Writes each inode completely, or else removes it and records why."""

    def __init__(self, update: UpdateContext, directories: Directories) -> None:
        self.result = TaskResult()
        self.attributes = AttributeWriter(
            self.result.problems,
            removes_xattrs=update.inherits_xattrs,
            locks_inodes=not update.existing_directory,  # Its files have yet to be moved.
        )
        self._directories = directories
        self._records_signatures = update.records_signatures

    def write_inode(
        self,
        inode: Inode,
        content: Content,
        kept_links: list[Link],
        added_links: list[Link],
        is_intact: bool,
    ) -> None:
        """`is_intact` means that the destination has the inode as it was in the base."""
        links, is_large = kept_links + added_links, inode.size > TASK_BYTES
        if self._records_signatures:
            self.result.signatures[inode.fid] = None
        try:
            is_reusable = (
                is_intact and not inode.is_excluded and (is_large or content.present_ranges)
            )
            if is_reusable and self._patch_file(inode, content, links[0], not kept_links):
                self._add_links(links[0], links[max(len(kept_links), 1) :])
            else:
                links = self._create_inode(inode, content, links)
                if not links or is_large:  # Without a signature, all its ranges are written.
                    return

            properties = inode.decode_properties()
            has_flags = properties and (properties.flags or is_reusable) and not is_large
            if has_flags or (is_reusable and kept_links):
                # An immutable file cannot lose a link, and losing one alters the change time.
                with suppress(FileNotFoundError):
                    os.unlink(get_staged_name(inode.fid), dir_fd=self._directories.staging)
            if has_flags:
                self._write_flags(inode, links[0])
            if self._records_signatures:
                parent = self._directories.open_directory(links[0].parent_fid)
                status = os.lstat(links[0].name, dir_fd=parent)
                self.result.signatures[inode.fid] = summarize_status(status)
        except CorruptDataError:
            self.discard_links(links, Omission.DAMAGED)
        except OSError as error:
            error.filename = links[0].name
            raise

    def discard_links(self, links: list[Link], reason: str) -> None:
        self.result.add_lost_links(links, reason)
        self.remove_links(links)

    def remove_links(self, links: list[Link]) -> None:
        for parent_fid, name in links:
            try:
                remove_entry(self._directories.open_writable(parent_fid), name)
            except OSError as error:
                describe_rejection(error)

    def _write_flags(self, inode: Inode, link: Link) -> None:
        """An immutable file can neither gain nor lose a link."""
        parent = self._directories.open_directory(link.parent_fid)
        self.attributes.write_flags(get_short_path(parent, link.name), inode)

    def _patch_file(self, inode: Inode, content: Content, link: Link, is_staged: bool) -> bool:
        """Return False if the file must be replaced, as a running program must."""
        try:
            if is_staged:
                parent = self._directories.open_writable(link.parent_fid)
                move_entry(self._directories.staging, get_staged_name(inode.fid), parent, link.name)
            with closing_descriptor(open_file(self._directories, link)) as descriptor:
                restrict_access(descriptor, inode)
                os.ftruncate(descriptor, inode.size)
                if inode.size <= TASK_BYTES:
                    discard_stale_data(descriptor, 0, inode.size, content)
                    write_content(descriptor, inode.size, content)
                    self.attributes.write_attributes(descriptor, inode, sets_flags=False)
        except OSError as error:
            if error.errno != errno.ETXTBSY:
                describe_rejection(error)
            return False
        return True

    def _create_inode(self, inode: Inode, content: Content, links: list[Link]) -> list[Link]:
        """Return `links`, from the first that the destination accepts."""
        for link_index, link in enumerate(links):
            try:
                parent = self._directories.open_writable(link.parent_fid)
                try:
                    is_created = self._create_first_link(parent, link.name, inode, content)
                except FileExistsError:  # An older version, or the output of an interrupted task.
                    remove_entry(parent, link.name)
                    is_created = self._create_first_link(parent, link.name, inode, content)
            except OSError as error:
                self.discard_links([link], describe_rejection(error))
                continue
            if not is_created:
                break
            self._add_links(link, links[link_index + 1 :])
            return links[link_index:]
        return []

    def _create_first_link(self, parent: int, name: bytes, inode: Inode, content: Content) -> bool:
        if stat.S_ISREG(inode.mode):
            report_refusal = partial(self.attributes.add_refusal, inode)
            descriptor = create_file(parent, name, 0o600, inode.decode_properties(), report_refusal)
            try:
                if (
                    not inode.is_excluded
                    and write_content(descriptor, inode.size, content) < inode.size
                ):
                    os.ftruncate(descriptor, inode.size)
                if inode.size <= TASK_BYTES:
                    self.attributes.write_attributes(descriptor, inode, sets_flags=False)
            finally:
                os.close(descriptor)
            return True
        if stat.S_ISLNK(inode.mode):
            os.symlink(inode.symlink_target or b"", name, dir_fd=parent)
        else:
            try:
                os.mknod(name, stat.S_IFMT(inode.mode) | 0o600, inode.device, dir_fd=parent)
            except OSError as error:
                self.attributes.add_refusal(inode, SPECIAL_FILE_ACTION, error)
                return False
        # Opening a special file has side effects, and the xattr calls take no directory descriptor.
        self.attributes.write_attributes(get_short_path(parent, name), inode)
        return True

    def _add_links(self, existing: Link, links: list[Link]) -> None:
        for link in links:
            source = os.dup(self._directories.open_directory(existing.parent_fid))
            try:
                parent = self._directories.open_writable(link.parent_fid)
                with suppress(FileNotFoundError):
                    remove_entry(parent, link.name)
                paths = get_short_path(source, existing.name), get_short_path(parent, link.name)
                call_despite_flags(
                    partial(os.link, *paths, follow_symlinks=False), [paths[0], parent]
                )
            except OSError as error:
                self.result.add_lost_links([link], describe_rejection(error))
            finally:
                os.close(source)


def _has_signature(
    directories: Directories, fid: int, kept_links: list[Link], signature: int | None
) -> bool:
    """A file that keeps none of its names is in the staging directory.

    After a point with too low a link count, its names can be separate copies.
    """
    try:
        statuses = [
            os.lstat(name, dir_fd=directories.open_directory(parent_fid))
            for parent_fid, name in kept_links
        ] or [os.lstat(get_staged_name(fid), dir_fd=directories.staging)]
    except OSError:
        return False
    return all(compute_signature(status) == signature for status in statuses)
