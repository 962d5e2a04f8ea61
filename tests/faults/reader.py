"""Reads the checked subtree of points from the repository alone, and records it."""

import contextlib
import os
import stat
import sys
import time
from collections import Counter, defaultdict
from pathlib import PurePosixPath
from unittest import mock

from msgspec.structs import replace

from fidsync.recovery.mirror.procedure import get_default_index_path, open_mirror
from fidsync.recovery.progress import ignore_progress
from fidsync.repository.query.pending import PendingTree
from tests.faults.consistency import list_differences, list_pending_paths
from tests.faults.history import (
    PointRead,
    PointsListed,
    PromiseViolated,
    WindowConfirmed,
)
from tests.faults.model import (
    CHECKED_ROOT,
    Entry,
    decode_path,
    encode_path,
    get_client_name,
    hash_stripes,
    is_excluded,
    normalize_time,
)
from tests.faults.tables import PointContents, ViewTables, affects_point


class PointRecorder:
    """Turns manifests into events."""

    def __init__(self, tables, record_event, has_only_checked_files):
        self._has_only_checked_files = has_only_checked_files
        self.tables = tables
        self._record_event = record_event
        self._previous_tree = {}
        self._pending_paths = {}  # By point ID, at its last read.

    def load_manifest(self, repository, manifest, start_ns):
        """Record the list of points, and return it. `start_ns` precedes the read of `manifest`."""
        self._store, self._start_ns, self._hash_cache = repository.store, start_ns, {}
        self._open_view = lambda point_id: repository.open_view(manifest, point_id)
        self._damage = manifest.damage + self.tables.load_manifest(repository, manifest)
        points = repository.catalog.list_points(manifest)
        complete_id = max((point.point_id for point in points if point.is_complete), default=0)
        pending_point_ids = defaultdict(set)
        # The loss of a tombstone exposes a row that was resolved.
        if not any(affects_point(item, manifest.last_point_id) for item in self._damage):
            for row in self.tables.read_rows("pending", manifest.last_point_id):
                if row["fid"] in manifest.position.unverified_fids:
                    continue
                if row["length"] and row["has_data"] and not row["is_damaged"]:
                    pending_point_ids[row["fid"]].add(row["point_id"])
        is_damaged = any(affects_point(item, complete_id) for item in manifest.damage)
        point_ids = [point.point_id for point in points]
        self._record_event(
            PointsListed(
                start_ns,
                point_ids,
                complete_id,
                is_damaged,
                dict(pending_point_ids),
                manifest.backfill and manifest.backfill.point_id,
            )
        )
        return points

    def read_point(self, point_id):
        return PointContents(self._store, self.tables, point_id, self._damage, self._hash_cache)

    def record_point(self, point):
        contents = self.read_point(point.point_id)
        tree, pending_count = contents.tree, len(contents.pending_fids)
        if pending_count > point.pending_file_count and not contents.lost_keys:
            contents.errors.append(
                f"{pending_count} files are pending, but it reports {point.pending_file_count}"
            )
        if self._has_only_checked_files and point.is_complete and not contents.lost_keys:
            fids = {entry.fid for entry in tree.values()}
            for table in ("entries", "inodes", "chunks"):
                rows = self.tables.read_rows(table, point.point_id)
                if orphan_fids := {row["fid"] for row in rows} - fids:
                    contents.errors.append(f"FIDs {orphan_fids} have {table} rows, but no path")
        if keys := self.tables.list_duplicate_chunks(point.point_id):
            contents.errors.append(f"keys {keys} have duplicate chunks rows")
        if not self._damage:
            contents.errors += self._check_exact_subtrees(point.point_id, tree)
        for error in contents.errors:
            self._record_event(PromiseViolated("consistency", f"point {point.point_id}: {error}"))
        changes = {
            path: tree.get(path)
            for path in sorted(tree.keys() | self._previous_tree.keys())
            if tree.get(path) != self._previous_tree.get(path)
        }
        self._record_event(
            PointRead(
                point_id=point.point_id,
                changes=changes,
                start_ns=self._start_ns,
                is_complete=point.is_complete,
                exclude_patterns=point.exclude_patterns,
                lost_keys=sorted(contents.lost_keys),
            )
        )
        self._previous_tree = tree
        return contents

    def _check_exact_subtrees(self, point_id, tree):
        """fidsync must not select a point for a path that contains a pending file."""
        pending_paths = list_pending_paths(tree)
        if pending_paths == self._pending_paths.get(point_id, []):
            return []
        self._pending_paths[point_id] = pending_paths
        paths = {str(p) for path in pending_paths for p in PurePosixPath(f"{path}/_").parents}
        pending_tree = PendingTree(self._open_view(point_id))
        return [
            f"{path!r} is reported as exact, but it or a file below it is pending"
            for path in sorted(paths)
            if pending_tree.is_exact(encode_path(path))
        ]


class PointReader:
    def __init__(self, cluster, tables, has_only_checked_files=False):
        self._cluster = cluster
        self._history = cluster.history
        self._recorder = PointRecorder(tables, cluster.history.record_event, has_only_checked_files)
        self._pending_counts = {}  # By point ID, at its last read.
        self._damaged_point_ids = set()

    def read_new_points(self, repeated_ids=()):
        """Read `repeated_ids`, the new points, and those that backfill has changed."""
        if not (last_point_id := self._find_confirmed_point_id()):
            return
        with self._load_manifest() as (manifest, points):
            job_point_id = manifest.backfill.point_id if manifest.backfill else None
            for point in points:
                counts = point.pending_file_count, point.pending_bytes
                if point.point_id <= last_point_id and (
                    self._pending_counts.get(point.point_id) != counts
                    or point.point_id == job_point_id
                    or point.point_id in repeated_ids
                ):
                    self._pending_counts[point.point_id] = counts
                    if self._recorder.record_point(point).lost_keys:
                        self._damaged_point_ids.add(point.point_id)

    def read_all_points(self):
        """Read every retained point again, and once more through fidsync's own query code."""
        self.read_new_points(repeated_ids=range(sys.maxsize))
        with mock.patch.object(self._recorder, "tables", ViewTables()):
            self.read_new_points(self._pending_counts.keys() - self._damaged_point_ids)

    def list_lost_keys(self):
        """Return the objects that the newest complete point needs and lacks."""
        with self._load_manifest() as (manifest, _):
            return self._recorder.record_point(manifest.newest_point).lost_keys

    def check_mirror(self):
        """Advance a mirror to the newest complete point, and compare the two."""
        directory = self._cluster.directory / "mirror"
        index_path, path = get_default_index_path(directory), encode_path(CHECKED_ROOT)
        if not self._pending_counts:
            return
        with self._load_manifest() as (manifest, _):
            point = manifest.newest_point
            if not point or any(
                self._recorder.read_point(point_id).lost_keys
                for point_id in {point.point_id, manifest.last_point_id}
            ):
                return
            repository = self._cluster.open_repository()
            with open_mirror(repository, directory, index_path, path, 1) as mirror:
                if mirror.is_current():
                    return
                report = mirror.update_tree(ignore_progress)
            assert not report.lost_files, report.lost_files
            point_id = report.point_id
            with self._load_manifest() as (_, points):
                [point] = (point for point in points if point.point_id == point_id)
                tree = self._recorder.read_point(point_id).tree
        for difference in compare_restored_tree(directory, tree, point.exclude_patterns):
            message = f"mirror of point {point_id}: {difference}"
            self._history.record_event(PromiseViolated("restorability", message))

    @contextlib.contextmanager
    def _load_manifest(self):
        with self._cluster.repository_lock:
            start_ns = time.monotonic_ns()
            repository = self._cluster.open_repository()
            with repository.pin_manifest() as manifest:
                yield manifest, self._recorder.load_manifest(repository, manifest, start_ns)

    def _find_confirmed_point_id(self):
        return max((w.point_id for w in self._history.read_events(WindowConfirmed)), default=0)


def compare_restored_tree(directory, expected, exclude_patterns=()):
    """Return the differences between a restored copy of the checked subtree and the model."""
    actual = {}
    paths = [p for p in expected if get_client_name(p) and not is_excluded(p, exclude_patterns)]
    link_counts = Counter(expected[path].fid for path in paths)
    expected = {
        path: replace(entry, link_count=entry.link_count and link_counts[entry.fid])
        for path in paths
        for entry in [expected[path]]
    }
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
