"""Finds where a tree at the backup site differs from its base: the point that it started from."""

import os
import secrets
import stat
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.failback.change_times import ChangeTimeValidator
from fidsync.failback.local import Listing, read_xattrs, scan_directories
from fidsync.recovery.destination.index import DestinationIndex, ProblemKind, compute_signature
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_directory, open_short_path
from fidsync.recovery.destination.properties import (
    get_short_path,
)
from fidsync.recovery.points.point import Omission, PointTree, is_damaged
from fidsync.recovery.points.tree import Link
from fidsync.recovery.syscalls import read_birth_time
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View


class Identity(NamedTuple):
    key: bytes  # Equal for the links of an inode, and kept by a rename.
    base_fid: int  # The inode of the base that this one probably was, or 0.
    has_base_data: bool = False  # Its data is certainly that of `base_fid`.


def get_base_identity(fid: int) -> Identity:
    return Identity(b"fid:%d" % fid, fid, True)


class ScanResult(NamedTuple):
    """Differs after any modification of the tree."""

    signature: int
    entry_count: int
    stable_signature: int  # Unlike `signature`, another process gets the same value.


class DirectoryChanges:
    """Nothing is known about an ordinary directory, so any of its entries may have changed."""

    shows_omitted_entries = True  # An entry that the base omits is part of the tree.

    def __init__(self, view: View, scanned_root: int) -> None:
        self.view = view
        self.fallback_links: list[Link] = []  # Pending in the base. The tree had an older version.
        # A later point, whose pending entries the tree lacks if it was restored from that.
        self.partial_view: View | None = None
        # The tree started from another point than `view`, so it may never have had a file of that.
        self.has_other_base = False
        self._root = scanned_root
        self.root_key = f"{type(self).__name__} {os.fstat(scanned_root).st_ino}"
        self.change_times = ChangeTimeValidator(scanned_root)
        self._digests: dict[bytes, int] = {}
        self._device = os.fstat(scanned_root).st_dev

    def find_changes(self) -> ScanResult:
        result = self._summarize_listings(self._compare_listings())
        self.change_times.repeat_flush()  # A running job has dirtied its pages since the first.
        return result

    def get_digest(self, path: bytes) -> int | None:
        """Return a hash of the changes that `find_changes` saw below a directory."""
        return self._digests.get(path)

    def scan_tree(self) -> ScanResult:
        return self._summarize_listings(scan_directories(self._root))

    def list_changed_names(self, path: bytes) -> set[bytes] | None:
        """Return the names in a directory whose subtree may differ from the base; None for all."""
        return None

    def identify_inode(self, parent_base_fid: int, path: bytes, status: os.stat_result) -> Identity:
        # An overlay can keep the inode number of a link that it copied up and then modified.
        key = self._get_key(status) + b":%d" % _has_links(status.st_mode, status.st_nlink)
        return Identity(key, self._lookup_base(parent_base_fid, os.path.basename(path)))

    def _compare_listings(self) -> Iterator[tuple[bytes, Listing]]:
        for path, listing in scan_directories(self._root):
            self._add_to_digests(path, listing)
            yield path, listing

    def _add_to_digests(self, path: bytes, changed_entries: Listing) -> None:
        """A removal changes the status of its directory, which is an entry of the parent."""
        digest = 0
        for name, status in changed_entries.items():
            is_reliable = self.change_times.is_settled(status)
            signature = compute_signature(status) if is_reliable else secrets.randbits(64)
            digest += signature
            if stat.S_ISDIR(status.st_mode):
                self._digests[os.path.join(path, name)] = signature
        while path:
            self._digests[path] = self._digests.get(path, 0) + digest
            path = os.path.dirname(path)

    def _get_key(self, status: os.stat_result) -> bytes:
        device = 0 if status.st_dev == self._device else status.st_dev  # It can change on reboot.
        return b"%d:%d" % (device, status.st_ino)

    def _lookup_base(self, parent_fid: int, name: bytes) -> int:
        return (parent_fid and self.view.lookup_entry(parent_fid, name)) or 0

    def _summarize_listings(self, listings: Iterator[tuple[bytes, Listing]]) -> ScanResult:
        signature, entry_count = compute_signature(root := os.fstat(self._root)), 0
        stable_signature = root.st_ctime_ns
        for path, listing in listings:
            self.change_times.flush_mounts(path, listing)
            entry_count += len(listing)
            stable_signature += self.change_times.hash_hidden_writes(path, listing)
            for name, entry in listing.items():
                signature += hash((path, name, entry.st_size, entry.st_mtime_ns, entry.st_ctime_ns))
                stable_signature += entry.st_ctime_ns
        return ScanResult(signature, entry_count, stable_signature)


class OverlayChanges(DirectoryChanges):
    """Scans only the upper layer, which has every changed name and its ancestors."""

    def __init__(self, view: View, upper_root: int, copy_up_links: Callable[[], None]) -> None:
        super().__init__(view, upper_root)
        self._copy_up_links = copy_up_links

    def scan_tree(self) -> ScanResult:
        self._copy_up_links()  # `find_changes` can have seen only one name of a changed inode.
        return super().scan_tree()

    def list_changed_names(self, path: bytes) -> set[bytes]:
        with open_directory(self._root, path) as descriptor:
            return set(os.listdir(get_short_path(descriptor, b"")))

    def count_added_entries(self, base: PointTree) -> int:
        """Return the entry count of the mount, minus that of `base`."""
        count, base_fids, hidden_fids, kept_fids = 0, {b"": ROOT_FID}, BitMap64(), BitMap64()
        for path, listing in scan_directories(self._root):
            parent_fid = base_fids.pop(path, 0)
            for name, status in listing.items():
                is_whiteout = stat.S_ISCHR(status.st_mode) and not status.st_rdev
                count += not is_whiteout
                if hidden_fid := self._lookup_base(parent_fid, name):
                    count -= 1
                    hidden_fids.add(hidden_fid)
                if stat.S_ISDIR(status.st_mode):
                    child_path = os.path.join(path, name)
                    with suppress(*ABSENCE_ERRORS):
                        identity = self.identify_inode(parent_fid, child_path, status)
                        base_fids[child_path] = identity.base_fid
                        kept_fids.add(identity.base_fid)
        pages = base.walk_directories(hidden_fids - kept_fids, lambda fids: fids - kept_fids)
        return count - sum(rows.height for rows in pages)

    def identify_inode(self, parent_base_fid: int, path: bytes, status: os.stat_result) -> Identity:
        with open_short_path(self._root, path) as upper_path:
            key, xattrs = self._get_key(os.lstat(upper_path)), read_xattrs(upper_path)
        is_directory = stat.S_ISDIR(status.st_mode)
        has_base_data = b"trusted.overlay.metacopy" in xattrs
        is_copied_up = is_directory or has_base_data or b"trusted.overlay.origin" in xattrs
        if not is_copied_up or xattrs.get(b"trusted.overlay.opaque") == b"y":
            return Identity(key, 0)
        origin = xattrs.get(b"trusted.overlay.redirect", os.path.basename(path))
        if origin.startswith(b"/"):
            fids = lookup_names(self.view, names := split_path(origin))
            fid = fids[-1] if len(fids) > len(names) else 0
        else:
            fid = self._lookup_base(parent_base_fid, origin)
        if fid and is_directory:
            return get_base_identity(fid)
        # A copy-up separates a name from the other links, which still need the base's inode.
        if not fid or self.view.read_inodes(BitMap64([fid]))["link_count"].max() not in (0, 1):
            return Identity(key, 0)
        return Identity(key, fid, has_base_data)


class MirrorChanges(DirectoryChanges):
    """Compares each inode with the status in which the mirror left it."""

    shows_omitted_entries = False

    def __init__(self, view: View, root: int, index: DestinationIndex, update_time_ns: int) -> None:
        super().__init__(view, root)
        self._is_base_damaged = is_damaged(view.manifest, view.point)
        self._update_time_ns = update_time_ns  # By the file system's clock. 0 if unknown.
        self._renamed_directories: dict[tuple[int, int], bool] = {}  # By FID and birth time.
        self.fallback_links = [link for link, _ in index.list_problems(ProblemKind.FALLBACK)]
        self._index = index
        self._changed_names: dict[bytes, set[bytes]] = {}
        self._scanned_keys: dict[bytes, bytes] = {}  # By the path of each changed directory.

    def find_changes(self) -> ScanResult:
        self._index.connection.executescript("""
            CREATE TEMP TABLE inodes (inode_number INTEGER PRIMARY KEY, fid INTEGER);
            REPLACE INTO inodes SELECT inode_number, fid FROM signatures
                WHERE inode_number IS NOT NULL ORDER BY inode_number, fid;
        """)
        return super().find_changes()

    def list_changed_names(self, path: bytes) -> set[bytes] | None:
        if self._is_base_damaged:  # The mirror can have the only copy of an unchanged file.
            return None
        with open_directory(self._root, path) as descriptor:
            key = self._get_key(os.fstat(descriptor))
        if path and self._scanned_keys.get(path) != key:  # It was renamed after the scan.
            return None
        return self._changed_names.get(path, set())

    def identify_inode(self, parent_base_fid: int, path: bytes, status: os.stat_result) -> Identity:
        query = (
            "SELECT (SELECT fid FROM temp.inodes WHERE inode_number = ?), "
            "(SELECT fid FROM unchanged WHERE parent_fid = ? AND name = ?)"
        )
        parameters = status.st_ino % 2**63, parent_base_fid, os.path.basename(path)
        fid, named_fid = self._index.connection.execute(query, parameters).fetchone()
        is_moved_directory = fid and fid != named_fid and stat.S_ISDIR(status.st_mode)
        if is_moved_directory and not self._is_renamed_directory(path, fid):
            fid = None
        return Identity(self._get_key(status), fid or named_fid or 0)

    def _is_renamed_directory(self, path: bytes, fid: int) -> bool:
        """Return False if `path` may be a new directory that reuses the inode number of `fid`."""
        with suppress(*ABSENCE_ERRORS), open_directory(self._root, path) as descriptor:
            key = fid, (birth_time_ns := read_birth_time(descriptor))
            if key not in self._renamed_directories:  # The copy must agree with the scan.
                is_older = 0 < birth_time_ns <= self._update_time_ns
                self._renamed_directories[key] = is_older or self._has_base_entry(descriptor, fid)
            return self._renamed_directories[key]
        return False

    def _has_base_entry(self, descriptor: int, fid: int) -> bool:
        """A signature has the change time, so an entry that keeps it was never moved."""
        for name, _, signature in self._list_base_entries(fid):
            with suppress(FileNotFoundError):
                if compute_signature(os.lstat(name, dir_fd=descriptor)) == signature:
                    return True
        return False

    def _list_base_entries(self, fid: int) -> list[tuple[bytes, int, int | None]]:
        query = (
            "SELECT name, fid, signature FROM unchanged LEFT JOIN signatures USING (fid) "
            "WHERE parent_fid = ?"
        )
        return self._index.connection.execute(query, [fid]).fetchall()

    def _compare_listings(self) -> Iterator[tuple[bytes, Listing]]:
        # The base FID of each directory that is not listed yet, and the keys along its path.
        directories: dict[bytes, tuple[int, list[bytes]]] = {b"": (ROOT_FID, [])}
        differing_names = defaultdict(set)  # The mirror differed from the base before any job.
        for link, reason in self._index.list_problems(ProblemKind.LOST):
            if reason == Omission.SECOND_LINK:
                differing_names[link.parent_fid].add(link.name)
        for link in self.fallback_links:
            differing_names[link.parent_fid].add(link.name)
        for path, listing in scan_directories(self._root):
            base_fid, keys = directories.pop(path)
            rows = {row[0]: row[1:] for row in self._list_base_entries(base_fid)}
            # The mirror never had a lost entry, so no job has deleted it.
            absent_names = rows.keys() - listing.keys()
            names = {n for n in absent_names if not self._index.is_lost(Link(base_fid, n))}
            names |= differing_names.get(base_fid, set())
            for name, status in listing.items():
                fid, signature = rows.get(name, (0, None))
                is_changed = signature != compute_signature(status)
                if is_changed or self.change_times.may_hide_writes(status):
                    names.add(name)
                if stat.S_ISDIR(status.st_mode):
                    child_path, key = os.path.join(path, name), self._get_key(status)
                    if is_changed:
                        fid = self.identify_inode(base_fid, child_path, status).base_fid
                        self._scanned_keys[child_path] = key
                    directories[child_path] = fid, [*keys, key]
            if names:
                self._add_changed_names(path, keys, names)
                self._add_to_digests(path, {name: listing[name] for name in names & listing.keys()})
            yield path, listing

    def _add_changed_names(self, path: bytes, keys: list[bytes], names: set[bytes]) -> None:
        self._changed_names.setdefault(path, set()).update(names)
        for key in reversed(keys):
            self._scanned_keys[path] = key
            path, name = os.path.split(path)
            self._changed_names.setdefault(path, set()).add(name)


def _has_links(mode: int, link_count: int) -> bool:
    return link_count > 1 and not stat.S_ISDIR(mode)
