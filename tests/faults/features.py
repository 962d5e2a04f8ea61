"""The features that a procedure draws, and how they change the expected result of a command.

Trees are those of `tests.support.trees`. No expectation uses fidsync's patterns or reports.
"""

import contextlib
import json
import os
import random
from unittest import mock

from fidsync.config import KEY_FILE_VARIABLE
from fidsync.repository.store.base import ENCRYPTION_MAGIC, ObjectMissingError
from fidsync.repository.store.factory import open_backend
from fidsync.repository.store.keyring import create_key_file
from tests.faults.model import is_excluded
from tests.faults.source_faults import (
    DANGLING_NAMES,
    DANGLING_PATH,
    DIRECTORY_LINKS,
    ONLINE_CAUSES,
    PENDING_PATH,
    SourceFaults,
)
from tests.support.cli import check_result
from tests.support.trees import (
    assert_restored_tree_equal,
    assert_trees_equal,
    omit_paths,
    read_source_tree,
    read_tree,
)

FEATURE_NAMES = ("path_rules", "encryption", "partial_points", "shard_copy")
LOAD_PATTERNS = ["field-*[05].nc", "log-*", "checkpoint-*", "/jobs/job-000[13]"]  # Of `sim load`.
DANGLING_ENTRY_PROBLEM = {
    "description": "listing differs from the source",
    "inode_count": 1,
    "paths": [f"/{os.path.dirname(DANGLING_PATH).decode()}"],
}


def draw_feature_names(key, forced_names=()):
    generator = random.Random(f"features {key}")
    return [name for name in FEATURE_NAMES if generator.random() < 0.5 or name in forced_names]


@contextlib.contextmanager
def enable_encryption(key_path):
    """Yield the settings. The environment serves the commands that have no configuration."""
    create_key_file(key_path)
    with mock.patch.dict(os.environ, {KEY_FILE_VARIABLE: str(key_path)}):
        yield {"encryption": {"key_file": str(key_path)}}


def list_plaintext_keys(url):
    store, plaintext_keys = open_backend(url), []
    assert store.list_keys("manifests/"), f"{url} has no manifest"
    for key in (key for prefix in ("manifests/", "data/") for key in store.list_keys(prefix)):
        with contextlib.suppress(ObjectMissingError):  # Garbage collection can be running.
            if not key.endswith(".tmp") and not store.get(key).startswith(ENCRYPTION_MAGIC):
                plaintext_keys.append(key)
    return plaintext_keys


def read_source(cluster):
    return read_source_tree(cluster.config, DANGLING_NAMES)


class Features(contextlib.ExitStack):
    """Has its own generator, so that a seed selects the same case with any features."""

    def __init__(self, names, directory, seed):
        super().__init__()
        self.names = names
        self.random = random.Random(f"feature parameters {seed}")
        self.parameters = []  # Printed with the result.
        self.faults = SourceFaults(names, self.random, self.parameters)
        self.patterns = []
        self.repository_urls = set()
        self._has_matched = False
        self._settings = {}
        if "encryption" in names:
            self._settings |= self.enter_context(enable_encryption(directory / "key"))

    def __str__(self):
        return ", ".join([*self.names, *self.parameters]) or "no features"

    def draw_patterns(self, patterns):
        """The first of `patterns` must match a name of the workload, and is always drawn."""
        if "path_rules" in self.names:
            others = [pattern for pattern in patterns[1:] if self.random.random() < 0.5]
            self.patterns = [patterns[0], *others]
            self._settings["paths"] = {"exclude": self.patterns}
            self.parameters.append(f"exclude {self.patterns}")

    def configure_cluster(self, cluster):
        cluster.update_settings(self._settings)
        if "partial_points" in self.names:
            cluster.update_settings({"replication": {"window_budget_seconds": 0.01}})
        self.repository_urls.add(cluster.config.repository)

    def is_excluded(self, path):
        is_matched = path != b"." and is_excluded(f"/{os.fsdecode(path)}", self.patterns)
        self._has_matched |= is_matched
        return is_matched

    def omit_excluded_paths(self, tree):
        return omit_paths(tree, filter(self.is_excluded, tree))

    def count_excluded_entries(self, tree):
        """An excluded directory counts once."""
        paths = filter(self.is_excluded, tree)
        return sum(not self.is_excluded(os.path.dirname(path) or b".") for path in paths)

    def check_copy(self, directory, source_tree, lost_paths=None):
        """Check a restored or mirrored tree, and the paths that its command reported as lost."""
        actual = read_tree(directory)
        second_links = find_second_links(source_tree, actual)
        expected = omit_paths(self.omit_excluded_paths(source_tree), second_links)
        is_owner = all(fields["uid"] == os.geteuid() for fields in expected.values())
        (assert_trees_equal if is_owner else assert_restored_tree_equal)(actual, expected)
        assert lost_paths in (None, second_links), f"{lost_paths=}, expected {second_links}"

    def check_restore(self, cluster, destination, source_tree, *options):
        exit_code = get_exit_code(source_tree)
        report = cluster.run_json("restore", *options, destination, expected_exit_code=exit_code)
        self.check_copy(destination, source_tree, list_paths(report["lost_files"]))
        assert report["excluded_entry_count"] == self.count_excluded_entries(source_tree), report

    def check_verify(self, result):
        """Require that `verify --json` found no damage, and no problem but the planted one."""
        assert result.stdout, result
        report = json.loads(result.stdout)
        assert not report["damaged_objects"] and not self.list_other_problems(report), report
        check_result(result, 3 if report["problems"] else 0)

    def run_verify(self, cluster, *options):
        self.check_verify(cluster.run("verify", "--json", *options, expected_exit_code=None))

    def list_other_problems(self, report):
        """Return the problems of `verify` that the restart of a shard does not explain."""
        paths = {f"/{os.fsdecode(path)}" for path in self.faults.inconsistent_paths}
        problems = [p for p in report["problems"] if not (p["paths"] and paths >= set(p["paths"]))]
        # A point omits the name without an inode, which the source still lists.
        has_dangling_entry = DANGLING_PATH in self.faults.inconsistent_paths
        return [p for p in problems if not (has_dangling_entry and p == DANGLING_ENTRY_PROBLEM)]

    def check_coverage(self):
        """Fail if a drawn feature had no effect."""
        has_effect = {
            "path_rules": self._has_matched,
            "encryption": self.repository_urls,
            "partial_points": self.faults.partial_point_ids,
            "shard_copy": self.faults.inconsistent_paths,
        }
        unused_names = [name for name in self.names if not has_effect[name]]
        assert not unused_names, f"the scenario did not use {unused_names}"
        for url in self.repository_urls if "encryption" in self.names else ():
            assert not (keys := list_plaintext_keys(url)), f"{url} has plaintext in {keys}"


def list_paths(report_items):
    return [os.fsencode(item["path"]) for item in report_items]


def check_pending_paths(report, cause):
    """Return the pending paths. Only a stopped storage server may add to the planted one."""
    paths = list_paths(report["pending_files"])
    assert PENDING_PATH in paths and (len(paths) == 1 or cause not in ONLINE_CAUSES), paths
    return paths


def get_exit_code(source_tree):
    """Return that of a restore or mirror."""
    return 3 if source_tree.keys() >= set(DIRECTORY_LINKS) else 0


def find_second_links(source_tree, copy_tree):
    """If a directory of the source has two links, return the one that its copy may lack."""
    return [DIRECTORY_LINKS[DIRECTORY_LINKS[0] in copy_tree]] if get_exit_code(source_tree) else []
