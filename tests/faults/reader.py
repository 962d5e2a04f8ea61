"""Reads the checked subtree of recovery points from the repository alone, and records it."""

import os
import stat
import time

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.mirror import get_default_index_path, open_mirror
from fidsync.recovery.progress import ignore_progress
from fidsync.repository.format.packs import read_chunk_data
from fidsync.repository.repository import Repository
from tests.faults.consistency import list_differences
from tests.faults.history import (
    PathSynced,
    PointRead,
    PointsListed,
    PromiseViolated,
    WindowConfirmed,
)
from tests.faults.model import (
    STRIPE_BYTES,
    Entry,
    decode_path,
    encode_path,
    hash_stripe,
    hash_stripes,
    normalize_time,
)
from tests.faults.workload import CHECKED_ROOT, get_client_name


class PointReader:
    def __init__(self, cluster):
        self._cluster = cluster
        self._history = cluster.history
        self._previous_tree = {}
        self._last_point_id = 0

    def read_new_points(self):
        self.read_points(self._last_point_id + 1)

    def read_points(self, first_point_id):
        """Read the retained points from `first_point_id` to the last that a receiver confirmed."""
        start_ns = time.monotonic_ns()
        last_point_id = self._find_confirmed_point_id()
        if last_point_id < first_point_id:
            return
        with self._cluster.repository_lock:
            # A new instance has no cached rows that could hide a lost object.
            repository = Repository.open(self._cluster.config.repository)
            with repository.pin_manifest() as manifest:
                point_ids = [point.point_id for point in repository.catalog.list_points(manifest)]
                self._history.record_event(PointsListed(start_ns, point_ids))
                for point_id in point_ids:
                    if first_point_id <= point_id <= last_point_id:
                        self._record_point(repository, repository.open_view(manifest, point_id))
        self._last_point_id = last_point_id

    def check_mirror(self):
        """Advance a mirror to the newest point, and compare the two."""
        directory = self._cluster.directory / "mirror"
        index_path, path = get_default_index_path(directory), encode_path(CHECKED_ROOT)
        if not self._last_point_id:
            return
        with self._cluster.repository_lock:
            repository = Repository.open(self._cluster.config.repository)
            with open_mirror(repository, directory, index_path, path, 1) as mirror:
                if mirror.is_current():
                    return
                point_id = mirror.update_tree(ignore_progress).point_id
            if point_id > self._find_confirmed_point_id():
                # The mirror has synced this manifest, but this process has no probes.
                self._history.record_event(PathSynced("manifests", time.monotonic_ns()))
            with repository.open_point(point_id) as view:
                tree = self._read_tree(repository, view)
        for difference in compare_restored_tree(directory, tree):
            message = f"mirror of point {point_id}: {difference}"
            self._history.record_event(PromiseViolated("restorability", message))

    def _find_confirmed_point_id(self):
        windows = self._history.read_events(WindowConfirmed)
        return max((window.point_id for window in windows if window.is_recovery_point), default=0)

    def _read_tree(self, repository, view):
        fids = self._list_paths(view)
        entries = read_entries(repository, view, BitMap64(fids.values()))
        tree = {path: entries[fid] for path, fid in fids.items() if fid in entries}
        if paths := sorted(fids.keys() - tree.keys()):
            self._report_violation(view, f"{paths[0]!r} has no inode")
        return tree

    def _record_point(self, repository, view):
        tree = self._read_tree(repository, view)
        changes = {
            path: tree.get(path)
            for path in tree.keys() | self._previous_tree.keys()
            if tree.get(path) != self._previous_tree.get(path)
        }
        self._history.record_event(PointRead(view.point_id, changes))
        self._previous_tree = tree

    def _list_paths(self, view):
        """Return the FID at each path."""
        fids, listed_fids = {}, set()
        parent_paths = {view.lookup_entry(ROOT_FID, encode_path(CHECKED_ROOT[1:])): CHECKED_ROOT}
        while parent_paths:
            pages = view.list_entries(BitMap64(parent_paths))
            rows = [row for page in pages for row in page["parent_fid", "name", "fid"].rows()]
            parent_fids = {parent_fid for parent_fid, _, _ in rows}
            if parent_fids & listed_fids:
                self._report_violation(view, "a directory has two paths")
                break
            listed_fids |= parent_fids
            children = {
                f"{parent_paths[parent]}/{decode_path(name)}": fid for parent, name, fid in rows
            }
            fids |= children
            parent_paths = {fid: path for path, fid in children.items()}
        return fids

    def _report_violation(self, view, message):
        event = PromiseViolated("consistency", f"point {view.point_id}: {message}")
        self._history.record_event(event)


def read_entries(repository, view, fids):
    inodes = view.read_inodes(fids)
    chunks = view.read_chunks(inodes.select("fid", offset=pl.lit(0, pl.Int64), length=1 << 62))
    hashes, data_ends = {}, {}
    chunk_data = read_chunk_data(repository.store, chunks)
    for (fid, offset), data in zip(chunks["fid", "offset"].rows(), chunk_data, strict=True):
        hashes[fid, offset], data_ends[fid] = hash_stripe(data), offset + len(data)
    entries = {}
    for row in inodes.iter_rows(named=True):
        fid, mode = row["fid"], row["mode"]
        # Data past the end would reappear when the file grows, so it counts as a wrong size.
        size = max(row["size"] if stat.S_ISREG(mode) else 0, data_ends.get(fid, 0))
        xattrs = msgspec.msgpack.decode(row["xattrs"]) if row["xattrs"] else {}
        entries[fid] = Entry(
            fid=fid,
            mode=mode,
            owner=(row["uid"], row["gid"]),
            link_count=0 if stat.S_ISDIR(mode) else row["link_count"],
            mtime_ns=normalize_time(row["mtime_ns"]),
            size=size,
            stripe_hashes=tuple(hashes.get((fid, o), "") for o in range(0, size, STRIPE_BYTES)),
            symlink_target=decode_path(row["symlink_target"] or b""),
            xattrs={name.decode(): value.decode() for name, value in xattrs.items()},
        )
    return entries


def compare_restored_tree(directory, expected):
    """Return the differences between a restored copy of the checked subtree and the model."""
    actual = {}
    expected = {path: entry for path, entry in expected.items() if get_client_name(path)}
    for file_path in directory.rglob("*"):
        path = f"{CHECKED_ROOT}/{decode_path(bytes(file_path.relative_to(directory)))}"
        if not get_client_name(path):
            continue
        status = file_path.lstat()
        data = file_path.read_bytes() if stat.S_ISREG(status.st_mode) else b""
        xattr_names = os.listxattr(file_path, follow_symlinks=False)
        model_entry = expected.get(path)
        actual[path] = model_entry and Entry(
            fid=model_entry.fid,
            mode=status.st_mode,
            # Only root can restore owners.
            owner=model_entry.owner if os.geteuid() else (status.st_uid, status.st_gid),
            link_count=0 if stat.S_ISDIR(status.st_mode) else status.st_nlink,
            mtime_ns=normalize_time(status.st_mtime_ns),
            size=len(data),
            stripe_hashes=hash_stripes(data),
            symlink_target=decode_path(os.readlink(bytes(file_path)))
            if file_path.is_symlink()
            else "",
            xattrs={
                n: os.getxattr(file_path, n).decode() for n in xattr_names if n.startswith("user.")
            },
        )
    return list_differences(actual, expected)
