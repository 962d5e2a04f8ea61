"""`find` and `usage` equal GNU find on restored trees, and on the trees of a model."""

import itertools
import json
import locale
import os
import random
import subprocess
from collections import Counter

import pytest
from msgspec.structs import replace

from fidsync.recovery.destination.selection import is_within
from fidsync.recovery.points.times import to_datetime
from fidsync.recovery.restore.procedure import restore_point
from fidsync.recovery.search import directories, directory_tree, find, scanning, subtree
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import RunWriter, read_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS
from fidsync.repository.query.scanner import sort_versions
from fidsync.repository.store.redundancy import put_redundant
from tests.recovery import model as model_module

DAY_NS = 86400 * 10**9
START_NS = 1_800_000_000 * 10**9
NAMES = [b"a", b"ab.nc", b".b.nc", b"[a]", b"new\nline", b"\xff\xfe", "é.nc".encode(), b"B\\7'"]
PATTERNS = [
    *[b"*", b"a", b"*.nc", b"?.nc", b"??", b"a*c", b".*", b"[a-b]*", b"[!a]*", b"\\[a]", b"[[]a*"],
    *[b"*\n*", b"\xff*", b"[[:upper:]]*", b"*\\\\?'", b"[a", b"a\\", b"[b-a]*", "[éx].*".encode()],
]


@pytest.fixture(params=["scan", "small batches", "lookups"])
def strategy(request, monkeypatch):
    """Small limits give each query many partitions and batches, and a scan without a subtree."""
    monkeypatch.setattr(model_module, "NAMES", NAMES)
    if request.param != "scan":
        monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 4)
        monkeypatch.setattr(scanning, "PARTITION_ROW_COUNT", 24)
    if request.param == "small batches":
        monkeypatch.setattr(find, "BATCH_ROW_COUNT", 16)
        monkeypatch.setattr(subtree, "MAX_FID_COUNT", 6)
        monkeypatch.setattr(directories, "_MAX_CACHED_COUNT", 4)
        monkeypatch.setattr(directory_tree, "_SLICE_LENGTH", 3)
    if request.param == "lookups":
        monkeypatch.setattr("fidsync.repository.format.runs.MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
        monkeypatch.setattr(scanning, "_SCANNED_ROWS_PER_LOOKUP", -100)


def publish_history(model, seed, point_count=5):
    """Return the paths of each point, with their FIDs."""
    model.random.seed(seed)
    model.add_directory("top")
    trees = {}
    for index in range(point_count):
        model.mutate_randomly(60)
        for node in model.random.sample(list(model.nodes.values()), min(len(model.nodes), 6)):
            node.uid = model.random.choice([0, 1234, 1235]) if os.geteuid() == 0 else node.uid
        point_id = model.publish(START_NS + index * DAY_NS)
        trees[point_id] = {to_absolute(path): fid for path, fid in model.list_paths().items()}
        if index == seed % point_count:
            merge_runs(model.repository)
    return trees


def merge_runs(repository):
    """Move all rows to one sorted level, with every version."""
    manifest = repository.read_manifest()
    runs, merged_runs = repository.catalog.list_runs(manifest), []
    for table in (ENTRIES, PARENTS, INODES, CHUNKS):
        frames = [read_run(repository.store, run) for run in runs if run.table == table.name]
        (writer := RunWriter(table)).write_rows(sort_versions(table, table.concat_rows(frames)))
        run, data = writer.finish_run(generate_key(1, f"{table.name}.parquet"))
        put_redundant(repository.store, run.object_key, data)
        merged_runs.append(replace(run, epoch=1, level=2))
    keys, catalog = {run.object_key for run in runs}, repository.catalog
    repository.chain.commit(
        lambda base: catalog.add_runs(catalog.remove_runs(base, keys), merged_runs, 1)
    )


def to_absolute(path):
    return b"/" if path == b"." else b"/" + path


def run_gnu_find(root, path, *arguments, output="%p"):
    """Return the fields of each match. Paths are absolute within `root`."""
    command = ["find", os.fsencode(root) + path.rstrip(b"/"), *arguments, "-printf", output + r"\0"]
    environment = os.environ | {"LC_ALL": locale.setlocale(locale.LC_CTYPE)}
    result = subprocess.run(command, stdout=subprocess.PIPE, check=True, env=environment)
    return [
        item.removeprefix(os.fsencode(root)) or b"/" for item in result.stdout.split(b"\0")[:-1]
    ]


def run_find(run_command, path, *arguments, **options):
    output = run_command("find", os.fsdecode(path), *arguments, "--print0", **options).stdout_bytes
    return sorted(output.split(b"\0")[:-1])


def read_json(run_command, *arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


@pytest.mark.parametrize("seed", range(3))
def test_find_equals_gnu_find(model, run_command, tmp_path, strategy, seed):
    trees, generator = publish_history(model, seed), random.Random(seed)
    conditions = [
        [(["--name", os.fsdecode(pattern)], ["-name", pattern]) for pattern in PATTERNS],
        [(["--type", letters], ["-type", letters]) for letters in ("f", "d", "l", "f,l")],
        [(["--user", uid], ["-uid", uid]) for uid in (str(os.geteuid()), "1234")],
        [(["--min-size", size + 1], ["-type", "f", "-size", f"+{size}c"]) for size in (16, 5000)],
        [(["--modified-since", "2001-01-01T00:00Z"], ["-newermt", "2001-01-01T00:00Z"])],
    ]
    match_count = 0
    for point_id in (generator.choice(list(trees)[:-1]), max(trees)):
        # Like "/", the name of this directory is one character that no pattern spells out.
        restore_point(model.repository, root := tmp_path / f"{point_id}", point_id, worker_count=1)
        for _ in range(12):
            path = generator.choice([b"/", generator.choice(sorted(trees[point_id]))])
            chosen = list(
                map(generator.choice, generator.sample(conditions, generator.randint(0, 2)))
            )
            ours, theirs = ([word for item in chosen for word in item[i]] for i in (0, 1))
            expected = run_gnu_find(root, path, *theirs)
            actual = run_find(run_command, path, *ours, "--point", point_id)
            assert actual == sorted(expected), (point_id, path, ours)
            match_count += len(actual)
    assert match_count > 50


@pytest.mark.parametrize("pattern", PATTERNS)
def test_name_pattern_equals_gnu_find(model, run_command, tmp_path, pattern):
    (tmp_path / "top").mkdir()
    model.add_directory("top")
    for name in [*NAMES, b"[a", b"a\\"]:
        model.add_file(b"top/" + name)
        (tmp_path / "top" / os.fsdecode(name)).touch()
    model.publish()
    expected = sorted(run_gnu_find(tmp_path, b"/top", "-name", pattern))
    assert run_find(run_command, b"/top", "--name", os.fsdecode(pattern)) == expected


@pytest.mark.parametrize("seed", range(3))
def test_usage_equals_gnu_find(model, run_command, tmp_path, strategy, seed):
    trees = publish_history(model, seed)
    restore_point(model.repository, root := tmp_path / "restored", worker_count=1)
    paths = sorted(run_gnu_find(root, b"/", "-type", "d"), key=len)
    assert len(paths) > 4 and trees
    for path in paths[:4]:
        output = run_gnu_find(root, path, "-type", "f", output="%i %U %s %P")
        files = [(*map(int, item.split(b" ")[:3]), item.split(b" ", 3)[3]) for item in output]

        def get_directory(relative_path, path=path):
            name, separator, _ = relative_path.partition(b"/")
            return os.path.join(path, name) if separator else path

        for grouping in ("directory", "user"):
            counts, sizes, seen_inodes = Counter(), Counter(), set()
            for inode, uid, size, name in sorted(files, key=lambda file: get_directory(file[3])):
                if inode not in seen_inodes:
                    seen_inodes.add(inode)
                    key = uid if grouping == "user" else os.fsdecode(get_directory(name))
                    counts[key] += 1
                    sizes[key] += size
            rows = read_json(run_command, "usage", os.fsdecode(path), "--by", grouping)["rows"]
            actual = {row["key"]: (row["files"], row["bytes"]) for row in rows if row["files"]}
            assert actual == {key: (counts[key], sizes[key]) for key in counts}


@pytest.mark.parametrize("seed", range(4))
def test_deleted_since_equals_the_trees_of_the_points(model, run_command, strategy, seed):
    trees = publish_history(model, seed, 8)
    model.prune_points(4)
    del trees[4]
    last_paths, expected = trees[max(trees)], set()
    links = {
        point_id: {(tree[os.path.dirname(p)], os.path.basename(p), tree[p]): p for p in tree}
        for point_id, tree in trees.items()
    }
    last_keys, deletions = {link[:2] for link in links[max(trees)]}, {}
    for old_id, new_id in itertools.pairwise(list(trees)[1:]):
        old_counts, new_counts = Counter(trees[old_id].values()), Counter(trees[new_id].values())
        for link in links[old_id].keys() - links[new_id].keys():
            if new_counts[link[2]] < old_counts[link[2]] and link[:2] not in last_keys:
                deletions[link[:2]] = links[old_id][link], old_id
    expected = {item for item in deletions.values() if item[0] not in last_paths}
    assert expected

    def is_selected(old_path, point_id, root):
        """The path is below `root`, or the nearest of its directories that remains is."""
        current_paths, path = {fid: path for path, fid in last_paths.items()}, old_path
        while trees[point_id][path := os.path.dirname(path)] not in current_paths:
            pass
        return is_within(old_path, root) or is_within(current_paths[trees[point_id][path]], root)

    time_text = to_datetime(START_NS + DAY_NS).isoformat()
    for path in [b"/", *sorted({os.path.dirname(path) for path, _ in expected})[-2:]]:
        items = read_json(run_command, "find", os.fsdecode(path), "--deleted-since", time_text)
        actual = sorted((os.fsencode(item["path"]), item["point_id"]) for item in items)
        assert actual == sorted(item for item in expected if is_selected(*item, path))
