"""Checks the result of a failback. Trees are those of `tests.support.trees`."""

import json
import os
import re
import stat

from fidsync.sim.client import SimulatorClient
from tests.support.trees import assert_trees_equal, read_source_tree

UNREPLICATED_PATTERN = re.compile(rb"fidsync-unreplicated-\d+(?:/files/(.*?)(?:\.~\d+~)?$)?", re.S)


def check_failback(config, live_tree, unreplicated_files):
    """`unreplicated_files` has the path and the fields of each file that only the source had."""
    source_tree = read_source_tree(config)
    matches = {path: UNREPLICATED_PATTERN.match(path) for path in source_tree}
    assert_trees_equal(
        {path: source_tree[path] for path in matches if not matches[path]}, live_tree
    )
    moved_files = [
        (match[1], source_tree[path])
        for path, match in matches.items()
        if match and match[1] and not stat.S_ISDIR(source_tree[path]["mode"])
    ]
    moved, expected = map(_describe_files, (moved_files, unreplicated_files))
    assert moved == expected, f"lost: {expected - moved}; wrongly moved aside: {moved - expected}"
    with SimulatorClient(config) as client:
        list_paths = [
            path
            for path, match in matches.items()
            if match and not match[1] and path.endswith(b".jsonl")
        ]
        lines = b"".join(client.read_file(b"/" + path) for path in list_paths).splitlines()
    listed_paths = {os.fsencode(json.loads(line)["path"])[1:] for line in lines}
    assert {path for path, _ in unreplicated_files} <= listed_paths


def _describe_files(files):
    return {(path, fields["content"], fields["size"], fields["mode"]) for path, fields in files}
