"""Tracks the files that only a source has, and checks what a failback has done with them."""

import contextlib
import stat

from pyroaring import BitMap64

from fidsync.sim.client import SimulatorClient
from fidsync.source.factory import open_source
from fidsync.source_errors import BarrierError
from tests.faults.features import find_second_links, read_source
from tests.faults.source_faults import DANGLING_NAMES, DIRECTORY_LINKS, FAULT_DIRECTORY
from tests.support.failback import (
    UNREPLICATED_PATTERN,
    check_failback,
    get_former_path,
    map_moved_paths,
)
from tests.support.trees import omit_paths, read_source_files
from tests.support.waiting import wait_until

EXCLUDED_PATH = FAULT_DIRECTORY + b"/g"  # If there are path rules.


class FailbackChecker:
    """An excluded name stays or is moved aside, depending on what jobs did to its directory."""

    def __init__(self, features):
        self.features = features
        self._unreplicated_files = []  # They must be moved aside.
        self._excluded_fids = set()
        self._is_former = False
        self._renamed_paths = {}  # By FID: below a directory that was renamed to an excluded path.
        self._reverted_moves = {}  # By path and FID: the first result of `_is_reverted`.
        self._kept_paths = []  # They must stay.
        self._unique_versions = {}  # By former path. They must exist somewhere.

    def add_former_primary(self, cluster, live_versions, omitted_paths, live_fids=()):
        """`live_versions` and `live_fids` are of the point of jobs, which lacks `omitted_paths`."""
        self._is_former = True
        is_excluded = self.features.is_excluded
        self._kept_paths = [*omitted_paths, *filter(is_excluded, [EXCLUDED_PATH])]
        fids = read_fids(cluster)
        self._excluded_fids |= {fids[path] for path in fids if is_excluded(path)}
        included_fids = {fids[path] for path in fids if not is_excluded(path)}
        replicated_fids = {live_fids[path] for path in live_fids if not is_excluded(path)}
        versions = {path: live_versions[path] for path in live_versions if not is_excluded(path)}
        unchanged_versions = set(read_versions(cluster).values()) & set(versions.values())
        ignored_fids = included_fids | {fid for fid, _ in unchanged_versions}
        for parent in fids:
            if is_excluded(parent) and fids[parent] in replicated_fids:
                for path in fids:
                    if path.startswith(parent + b"/") and fids[path] not in ignored_fids:
                        paths = self._renamed_paths.setdefault(fids[path], set())
                        paths.add((fids[parent], path.removeprefix(parent)))
        self.add_changed_files(cluster, versions)

    def add_changed_files(self, cluster, old_versions):
        tree, old_versions = read_source(cluster), set(old_versions.values())
        for path, (fid, version) in read_versions(cluster).items():
            if (fid, version) not in old_versions:
                self._unique_versions[path, fid] = fid, version
                if self.features.is_excluded(path):
                    self._excluded_fids.add(fid)
                elif path not in self._kept_paths:
                    self._unreplicated_files.append((path, tree[path]))

    def record_moves(self, cluster):
        """Call after each failback command, because the next can rename a directory again."""
        if not self._renamed_paths:
            return
        fids = wait_until(lambda: try_read_fids(cluster))
        for path, fid in fids.items():
            if old_path := get_former_path(path):
                is_reverted = self._is_reverted(fids, path, old_path)
                self._reverted_moves.setdefault((path, fid), is_reverted)

    def _is_listed(self, path, moved_paths):
        return path in moved_paths and path in dict(self._unreplicated_files)

    def _is_reverted(self, fids, path, old_path):
        """Whether `old_path` is where the file's renamed directory is now."""
        return any(
            old_path.endswith(suffix) and fids.get(old_path.removesuffix(suffix)) == parent_fid
            for parent_fid, suffix in self._renamed_paths.get(fids[path], ())
        )

    def check_source(self, cluster, live_tree, has_two_links=False):
        """With `has_two_links`, the failback has copied a point with both `DIRECTORY_LINKS`."""
        self.record_moves(cluster)
        tree, fids = read_source(cluster), read_fids(cluster)
        versions = set(read_versions(cluster).values())
        lost_paths = [path for (path, _), v in self._unique_versions.items() if v not in versions]
        lost_paths += [path for path in self._kept_paths if path not in tree]
        assert not lost_paths, f"the source lost {lost_paths}, which the backup site lacks"
        left_paths = [
            path
            for path in tree.keys() - live_tree.keys()
            if not UNREPLICATED_PATTERN.match(path) and self.features.is_excluded(path)
        ]
        stale_paths = [path for path in left_paths if fids[path] not in self._excluded_fids]
        assert not stale_paths, f"only the source has {stale_paths}, but it did not before"
        # Reverting a rename into an excluded path gives the new files there an included one.
        moved_files = [
            (old_path, tree[path])
            for path, old_path in map_moved_paths(tree).items()
            if fids[path] in self._excluded_fids
            and (
                self.features.is_excluded(old_path) or self._reverted_moves.get((path, fids[path]))
            )
        ]
        # The former primary and a mount keep both links to a directory, and a copy gets one.
        if has_two_links and not self._is_former and get_links(tree) != get_links(live_tree):
            live_tree = select_other_link(live_tree)
        links = find_second_links(tree, live_tree) or find_second_links(live_tree, tree)
        tree = omit_paths(tree, [*left_paths, *self._kept_paths, *links])
        # A file in such a directory has two paths but one entry, so it is moved aside only once.
        moved_paths = set(map_moved_paths(tree).values())
        expected_files = moved_files + [
            (path, fields)
            for path, fields in self._unreplicated_files
            if path in moved_paths or not self._is_listed(get_other_path(path), moved_paths)
        ]
        check_failback(cluster.config, omit_paths(live_tree, links), expected_files, tree)


def get_other_path(path):
    """Return the path of the same entry through the other link of its directory, or None."""
    for link, other_link in (DIRECTORY_LINKS, DIRECTORY_LINKS[::-1]):
        if path.startswith(link + b"/"):
            return other_link + path.removeprefix(link)
    return None


def get_links(tree):
    return tree.keys() & set(DIRECTORY_LINKS)


def select_other_link(tree):
    """A restore and a failback to a new source can each keep another link to the directory."""
    paths = {path: (get_other_path(path + b"/") or path).removesuffix(b"/") for path in tree}
    return omit_paths({paths[path]: tree[path] for path in tree}, [])


def read_fids(cluster, includes_directories=True):
    with SimulatorClient(cluster.config) as client:
        return {
            path or b".": item.fid
            for path, item, _ in read_source_files(client, DANGLING_NAMES)
            if includes_directories or not stat.S_ISDIR(item.mode)
        }


def try_read_fids(cluster):
    with contextlib.suppress(FileNotFoundError):  # A writer is finishing a killed command's batch.
        return read_fids(cluster)
    return None


def try_freeze(source):
    with contextlib.suppress(BarrierError):  # That of a killed sender has yet to expire.
        return source.freeze(30)
    return None


def read_versions(cluster):
    """Return the FID and the data version of each path that is not a directory."""
    fids = read_fids(cluster, includes_directories=False)
    with contextlib.closing(open_source(cluster.config)) as source:
        barrier = wait_until(lambda: try_freeze(source))
        source.create_snapshot("checker", barrier)
        source.thaw(barrier)
        inodes = source.open_snapshot("checker").read_inodes(BitMap64(fids.values()))
        source.destroy_snapshot("checker")
    versions = dict(inodes.select("fid", "data_version").rows())
    return {path: (fid, versions[fid]) for path, fid in fids.items()}
