"""Reads a mounted snapshot by FID, through the directory `.lustre/fid`."""

import errno
import functools
import hashlib
import itertools
import os
import secrets
import stat
import struct
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, InvalidFidError, format_fid
from fidsync.errors import UnreachableError
from fidsync.source.errors import BatchTooLargeError, UnreadableFileError
from fidsync.source.interface import MAX_VARIABLE_FIELD_BYTES
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.messages import ByteRange, Entry, EntryPage, Inode

_THREAD_COUNT = 16  # Each system call waits for a server.
_PAGE_ENTRY_COUNT = 50_000
_STAT_ATTEMPT_COUNT = 5  # Another thread can use or take a lock while it should be cancelled.
_MIN_SPARSE_BYTES = 1 << 20  # Reading a smaller file is cheaper than asking the OST for its holes.
_MAX_TIME_NS = 2**63 - 1  # The year 2262. Lustre stores 64 bits of seconds.
_MAX_FILE_EXTENT_COUNT = 1_000_000  # At most 28 MB in a reply.

# These describe where Lustre stores the inode, and are meaningless on another file system.
_INTERNAL_XATTRS = {
    f"trusted.{name}"
    for name in ("dataver", "dmv", "hsm", "lfsck_ns", "link", "lma", "lmv", "lov", "som", "version")
}


class SnapshotReader:
    def __init__(self, mount_path: Path, cancel_locks: Callable[[], None]) -> None:
        self._mount_path = mount_path
        self._cancel_locks = cancel_locks
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)
        self._listings: dict[str, Generator[Entry]] = {}

    def close(self) -> None:
        """Close every descriptor, so that the snapshot can be unmounted."""
        self._executor.shutdown(cancel_futures=True)
        while self._listings:
            self._listings.popitem()[1].close()

    def read_inodes(self, request: messages.ReadInodes) -> list[Inode]:
        inodes, variable_bytes = [], 0
        # Leaving the loop cancels the reads that have not started.
        for inode in filter(None, self._executor.map(self._read_inode, request.fids)):
            *_, symlink_target, xattrs = inode
            variable_bytes += len(symlink_target or b"") + len(xattrs or b"")
            if variable_bytes > MAX_VARIABLE_FIELD_BYTES and len(request.fids) > 1:
                raise BatchTooLargeError(
                    f"attributes of {len(request.fids)} inodes exceed "
                    f"{MAX_VARIABLE_FIELD_BYTES} bytes"
                )
            inodes.append(inode)
        return inodes

    def list_directories(self, request: messages.ListDirectories) -> EntryPage:
        return self._read_page(self._iterate_entries(request.fids))

    def continue_listing(self, request: messages.ContinueListing) -> EntryPage:
        if (entries := self._listings.pop(request.cursor, None)) is None:
            raise UnreachableError("the agent restarted during a directory listing")
        return self._read_page(entries)

    def list_links(self, request: messages.ListLinks) -> list[Entry]:
        links = list(itertools.chain(*self._executor.map(self._read_links, request.fids)))
        parents = {parent_fid for parent_fid, _, _ in links}
        visible = dict(
            zip(parents, self._executor.map(self._find_visible_fid, parents), strict=True)
        )
        # A stripe without a path stands for itself, and `resolve_migrations` reports it as absent.
        return [(visible[parent_fid] or parent_fid, name, fid) for parent_fid, name, fid in links]

    def resolve_migrations(self, request: messages.ResolveMigrations) -> dict[int, int]:
        new_fids = self._executor.map(self._resolve_migration, request.fids)
        pairs = zip(request.fids, new_fids, strict=True)
        return {fid: new_fid for fid, new_fid in pairs if new_fid is not None}

    def select_files_on_targets(self, request: messages.SelectFilesOnTargets) -> BitMap64:
        indexes = {int(target[3:], 16) for target in request.targets}

        def has_object(fid: int) -> bool:
            with _report_unreadable(fid):
                is_visible = self._find_visible_fid(fid) == fid
                layout = self._read_xattr(fid, "trusted.lov") if is_visible else b""
                return not indexes.isdisjoint(llapi.list_storage_indexes(layout))

        return BitMap64(
            itertools.compress(request.fids, self._executor.map(has_object, request.fids))
        )

    def list_extents(self, request: messages.ListExtents) -> list[ByteRange]:
        return list(itertools.chain(*self._executor.map(self._list_file_extents, request.fids)))

    def read_data(self, request: messages.ReadData) -> bytes:
        files = [list(group) for _, group in itertools.groupby(request.ranges, lambda row: row[0])]
        return b"".join(itertools.chain(*self._executor.map(self._read_file_ranges, files)))

    def _get_path(self, fid: int) -> str:
        if fid == ROOT_FID:
            return str(self._mount_path)
        return f"{self._mount_path}/.lustre/fid/[{format_fid(fid)}]"

    @functools.cached_property
    def _lost_and_found_fids(self) -> set[int]:
        """LFSCK's directories have normal FIDs, although no listing of the root leads to them."""
        entries = llapi.read_directory(f"{self._mount_path}/.lustre/lost+found")
        return {llapi.convert_inode_number(inode_number) for _, inode_number in entries}

    @contextmanager
    def _open_inode(self, fid: int) -> Iterator[tuple[int, int | None]]:
        """Yield `fid` and its descriptor, the directory of a stripe and None, or 0 and None."""
        if llapi.is_reserved_fid(fid) or fid in self._lost_and_found_fids:
            yield 0, None
            return
        try:
            descriptor = os.open(self._get_path(fid), os.O_PATH | os.O_NOFOLLOW)
        except FileNotFoundError:
            yield 0, None
        except PermissionError:
            # Lustre refuses to look up a stripe, which includes the old FID of a partly migrated
            # directory, and gives it the path of its directory.
            path = llapi.resolve_fid(self._mount_path, fid)
            if (directory_fid := llapi.resolve_path(self._mount_path, path) if path else 0) == fid:
                raise
            yield directory_fid, None
        else:
            try:
                yield fid, descriptor
            finally:
                os.close(descriptor)

    def _find_visible_fid(self, fid: int) -> int:
        with self._open_inode(fid) as (visible_fid, _):
            return visible_fid

    def _stat_inode(self, fid: int) -> os.stat_result | None:
        """Return None unless a directory entry names `fid`."""
        # A single lstat would also report ENOENT for a file whose OST object is lost.
        with self._open_inode(fid) as (_, descriptor):
            if descriptor is None:
                return None
            status = stat_descriptor(descriptor, self._cancel_locks)
        if llapi.convert_inode_number(status.st_ino) != fid:
            raise InvalidFidError(f"inode number {status.st_ino:#x} is not FID {format_fid(fid)}")
        return status if status.st_nlink else None

    def _read_inode(self, fid: int) -> Inode | None:
        with _report_unreadable(fid):
            if (status := self._stat_inode(fid)) is None:
                return None
            path = os.fsencode(self._get_path(fid))
            xattrs = sorted(
                (os.fsencode(name), os.getxattr(path, name, follow_symlinks=False))
                for name in os.listxattr(path, follow_symlinks=False)
                if name not in _INTERNAL_XATTRS and not name.startswith("lustre.")
            )
            return (
                fid,
                status.st_mode,
                status.st_uid,
                status.st_gid,
                status.st_nlink,
                status.st_size,
                status.st_rdev,
                _clamp_time(status.st_atime_ns),
                _clamp_time(status.st_mtime_ns),
                _clamp_time(status.st_ctime_ns),
                self._compute_version(fid, status.st_size) if stat.S_ISREG(status.st_mode) else 0,
                os.readlink(path) if stat.S_ISLNK(status.st_mode) else None,
                msgspec.msgpack.encode(dict(xattrs)) if xattrs else None,
            )

    def _compute_version(self, fid: int, size: int) -> int:
        """Lustre's version sums per-OST counters, so it is comparable only within one layout."""
        try:
            with self._open_file(fid) as (descriptor, layout):
                identity = b"%d %d %b" % (llapi.get_data_version(descriptor), size, layout)
        except UnreadableFileError:
            return secrets.randbits(63)  # Reading the data reports the error, unless excluded.
        return int.from_bytes(hashlib.blake2b(identity, digest_size=8).digest()) >> 1

    def _iterate_entries(self, fids: BitMap64) -> Generator[Entry]:
        for fid in fids:
            with _report_unreadable(fid):
                status = self._stat_inode(fid)
                if status and stat.S_ISDIR(status.st_mode):
                    for name, inode_number in llapi.read_directory(self._get_path(fid)):
                        yield fid, name, llapi.convert_inode_number(inode_number)

    def _read_page(self, entries: Generator[Entry]) -> EntryPage:
        page = list(itertools.islice(entries, _PAGE_ENTRY_COUNT))
        if len(page) < _PAGE_ENTRY_COUNT:
            return EntryPage(page, None)
        cursor = secrets.token_hex()
        self._listings[cursor] = entries
        return EntryPage(page, cursor)

    def _read_links(self, fid: int) -> list[Entry]:
        with _report_unreadable(fid):
            has_links = fid != ROOT_FID and self._stat_inode(fid)
            value = self._read_xattr(fid, "trusted.link") if has_links else b""
            return [(*link, fid) for link in llapi.parse_links(value)] if value else []

    def _read_xattr(self, fid: int, name: str) -> bytes:
        """Return an empty value if the inode or the attribute is absent."""
        try:
            return os.getxattr(self._get_path(fid), name, follow_symlinks=False)
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ENODATA):
                return b""
            raise

    def _resolve_migration(self, fid: int) -> int | None:
        with _report_unreadable(fid):
            if (visible_fid := self._find_visible_fid(fid)) != fid:
                return visible_fid
            return fid if llapi.is_migrating(self._read_xattr(fid, "trusted.lmv")) else None

    def _list_file_extents(self, fid: int) -> list[ByteRange]:
        with _report_unreadable(fid):
            status = self._stat_inode(fid)
        if status is None or not stat.S_ISREG(status.st_mode) or not status.st_size:
            return []
        if status.st_size <= _MIN_SPARSE_BYTES:
            return [(fid, 0, status.st_size)]
        extents, end = [], 0
        with self._open_file(fid) as (descriptor, _):
            while end < status.st_size:
                try:
                    start = os.lseek(descriptor, end, os.SEEK_DATA)
                except OSError as error:
                    if error.errno == errno.ENXIO:
                        break
                    raise
                end = os.lseek(descriptor, start, os.SEEK_HOLE)
                extents.append((fid, start, end - start))
                if len(extents) > _MAX_FILE_EXTENT_COUNT:
                    extents = merge_nearest_extents(extents)
        return extents

    def _read_file_ranges(self, ranges: list[ByteRange]) -> list[bytes]:
        parts = []
        with self._open_file(ranges[0][0]) as (descriptor, _):
            for _, start, length in ranges:
                offset, end = start, start + length
                while offset < end:
                    parts.append(os.pread(descriptor, end - offset, offset) or bytes(end - offset))
                    offset += len(parts[-1])
        return parts

    @contextmanager
    def _open_file(self, fid: int) -> Iterator[tuple[int, bytes]]:
        """Yield a descriptor and the layout of a regular file."""
        with _report_unreadable(fid):
            descriptor = os.open(self._get_path(fid), os.O_RDONLY | os.O_NOFOLLOW)
            try:
                layout = self._read_xattr(fid, "lustre.lov")
                if llapi.has_data_on_mdt(layout):
                    raise UnreadableFileError(
                        f"file {format_fid(fid)} has data on an MDT, where changes are not "
                        "tracked; move it with `lfs migrate -c 1`"
                    )
                yield descriptor, layout
            finally:
                os.close(descriptor)


def _clamp_time(time_ns: int) -> int:
    return max(-_MAX_TIME_NS, min(time_ns, _MAX_TIME_NS))


def merge_nearest_extents(extents: list[ByteRange]) -> list[ByteRange]:
    """Cover the sorted `extents` of one file with half as many, by including the smaller holes."""
    holes = [start - sum(previous[1:]) for previous, (_, start, _) in itertools.pairwise(extents)]
    max_hole_length = sorted(holes)[len(holes) // 2]
    merged = extents[:1]
    for hole_length, extent in zip(holes, extents[1:], strict=True):
        if hole_length <= max_hole_length:
            fid, start, length = merged[-1]
            merged[-1] = fid, start, length + hole_length + extent[2]
        else:
            merged.append(extent)
    return merged


def stat_descriptor(descriptor: int, cancel_locks: Callable[[], None]) -> os.stat_result:
    """Like `os.fstat`, but with the attributes of every stripe of a directory.

    A client does not fetch those of a stripe whose lock it has cached, as after a refused lookup
    or the eviction of the inode. The stripe's times then count as 0, and the link count is 1.
    """
    for _ in range(_STAT_ATTEMPT_COUNT):
        status = os.fstat(descriptor)
        if not stat.S_ISDIR(status.st_mode) or status.st_nlink != 1:
            return status
        cancel_locks()
    if not status.st_ctime_ns:
        raise OSError(errno.ESTALE, "the directory's stripes report no attributes")
    return status  # The stored link count is wrong.


@contextmanager
def _report_unreadable(fid: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnreadableFileError(f"cannot read {format_fid(fid)}: {error.strerror}") from error
    except (InvalidFidError, struct.error) as error:  # A malformed layout or link attribute.
        raise UnreadableFileError(f"cannot read {format_fid(fid)}: {error}") from error
