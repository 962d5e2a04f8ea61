"""The output of `find` and `usage`, its use by `restore`, and what the commands read."""

import csv
import io
import json
import os
import random
import subprocess

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fidsync.cli.main import create_app
from fidsync.config import KEY_FILE_VARIABLE, RetentionConfig
from fidsync.errors import ConfigurationError
from fidsync.recovery.points.times import to_datetime
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.recovery.search import includes, scanning
from fidsync.repository.commits.losses import remove_lost_objects
from fidsync.repository.format.runs import RunReader
from fidsync.repository.format.tables import BLOCK_BYTES, ENTRIES, PARENTS
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.sim.replay import trace
from fidsync.source.lustre.properties import PROPERTIES_XATTR, Properties, encode_properties
from tests.recovery.model import delete_run
from tests.recovery.test_search import (
    DAY_NS,
    START_NS,
    publish_history,
    read_json,
    run_find,
    run_gnu_find,
    to_absolute,
)
from tests.repository.s3_server import run_s3_server
from tests.repository.test_format import extract_fixture
from tests.support.cli import run_fidsync
from tests.support.traces import write_trace
from tests.support.trees import read_tree
from tests.support.waiting import wait_until

SINCE = "--deleted-since", to_datetime(START_NS).isoformat()
ODD_NAMES = [
    b"new\nline",
    b"\xff\x1b[31m",
    b"tab\t(pending)",
    b"back\\n'",
    "é\u202e".encode(),
    b"r\r",
]


def read_files(root):
    paths = (path for path in root.rglob("*") if path.is_file())
    return {os.fsencode(path.relative_to(root)): path.read_bytes() for path in paths}


def restore_output(run_command, destination, output, *arguments, **options):
    arguments = "restore", destination, "--files-from", "-", "--workers", 1, *arguments
    result = run_command(*arguments, input=output, **options)
    return read_files(destination), result.stderr


@pytest.mark.parametrize("form", [[], ["--print0"], ["--json"]])
def test_restore_accepts_each_form(model, run_command, tmp_path, form):
    model.add_directory("d")
    files = {b"d/" + name: name for name in ODD_NAMES}
    for path, data in files.items():
        model.add_file(path, data, uid=os.geteuid())
    model.add_file("other", b"x")
    model.publish(START_NS)
    output = run_command("find", "/d", "--type", "f", *form).stdout_bytes
    assert form == ["--print0"] or output.decode().replace("\n", "").isprintable()
    assert restore_output(run_command, tmp_path / "present", output)[0] == files

    for day, path in enumerate(files, 1):  # Each has another last point.
        model.unlink(path)
        model.publish(START_NS + day * DAY_NS)
    output = run_command("find", *SINCE, *form).stdout_bytes
    arguments = SINCE if form == ["--print0"] else ()
    assert restore_output(run_command, tmp_path / "deleted", output, *arguments)[0] == files
    assert model.repository.read_manifest().holds == {}


def test_restore_uses_the_point_of_a_json_list_unless_another_is_given(
    model, run_command, tmp_path
):
    model.add_file("a", b"old")
    model.publish(START_NS)
    model["a"].write_chunk(0, b"new")
    model.publish(START_NS + DAY_NS)
    output = run_command("find", "--name", "a", "--point", 1, "--json").stdout
    assert restore_output(run_command, tmp_path / "1", output)[0] == {b"a": b"old"}
    assert restore_output(run_command, tmp_path / "2", output, "--point", 2)[0] == {b"a": b"new"}
    files, errors = restore_output(
        run_command, tmp_path / "3", "/a\n", *SINCE, expected_exit_code=3
    )
    assert not files and "not deleted since --deleted-since: a" in errors
    for text in [output[:-3], '[{"name": "a"}]', '[{"path": "/a", "point_id": "1"}]']:
        with pytest.raises(ConfigurationError, match="is not the output of"):
            restore_output(run_command, tmp_path / "4", text)


def test_shell_reads_quoted_paths(model, run_command):
    for name in ODD_NAMES:
        model.add_file(name)
    model.publish()
    lines = run_command("find", "--type", "f").stdout.splitlines()
    quoted = [line for line in lines if line.startswith("$'")]
    output = subprocess.check_output(["bash", "-c", r"printf '%s\0' " + " ".join(quoted)])
    assert set(output.split(b"\0")[:-1]) == {b"/" + n for n in ODD_NAMES if n != b"back\\n'"}


def test_pending_and_excluded_paths_are_marked(model, run_command):
    model.add_file("old", b"x")
    model.publish(START_NS)
    model.exclude_patterns = ["/scratch", "*.tmp"]
    model.add_directory("scratch")
    model.add_file("scratch/a", size=100, data_version=None)
    model.add_file("b.tmp", b"stored before the rule")
    model.pending[model.add_file("large", size=50)] = 50
    model.publish(START_NS + DAY_NS)
    assert sorted(run_command("find", "--type", "f").stdout.splitlines()) == [
        "/b.tmp\t(excluded)",
        "/large\t(pending)",
        "/old",
        "/scratch/a\t(excluded)",
    ]
    errors = run_command("find", "--print0").stderr
    assert "pending: /large" in errors and "excluded: /scratch/a" in errors
    rows = {row["key"]: row for row in read_json(run_command, "usage")["rows"]}
    assert (rows["/"]["files"], rows["/"]["pending_files"]) == (3, 1)
    assert [rows["/scratch"][name] for name in ("files", "excluded_files", "excluded_bytes")] == [
        0,
        1,
        100,
    ]

    model.pending[model.add_directory("unlisted")] = 0
    model.add_file("unlisted/seen")
    model.publish(START_NS + 2 * DAY_NS)
    for arguments in (["--name", "x"], ["--user", 99], ["/unlisted/unseen"]):
        result = run_command("find", *arguments, expected_exit_code=3)
        assert "pending, so matches can be missing: /unlisted" in result.stderr
    [item] = read_json(run_command, "find", "--name", "seen", expected_exit_code=3)
    assert (item["path"], item["type"], item["is_pending"]) == ("/unlisted/seen", "f", True)
    assert run_find(run_command, b"/old") == [b"/old"]
    assert "files can be missing" in run_command("usage").stderr


def test_deletions_are_found_below_the_new_path_of_their_directory(model, run_command):
    for path in ("old", "old/run", "projects"):
        model.add_directory(path)
    for path in ("old/result", "old/run/log", "other"):
        model.add_file(path)
    model.publish(START_NS)
    model.rename("old", "projects/new")
    for path in ("projects/new/result", "projects/new/run/log", "projects/new/run", "other"):
        model.unlink(path)
    model.publish(START_NS + DAY_NS)
    for path in (b"/old", b"/projects", b"/projects/new"):
        assert run_find(run_command, path, *SINCE) == [b"/old/result", b"/old/run", b"/old/run/log"]


def test_deletions_are_found_across_a_failback(model, run_command):
    for name in ("kept", "deleted-before", "omitted"):
        model.add_file(name)
    model.publish(START_NS)
    model.unlink("deleted-before")
    model.publish(START_NS + DAY_NS)
    model = model.begin_epoch()
    model.add_file("deleted-after")
    model.add_file("kept")
    model.publish(START_NS + 2 * DAY_NS)
    model.unlink("deleted-after")
    model.publish(START_NS + 3 * DAY_NS)
    assert run_command("find", *SINCE).stdout.splitlines() == [
        "/deleted-before\t(deleted, last in point 1)",
        "/omitted\t(deleted, last in point 2)",
        "/deleted-after\t(deleted, last in point 3)",
    ]


@pytest.mark.parametrize("partition_row_count", [2, 1000])
def test_history_growth_and_holds(model, run_command, monkeypatch, partition_row_count):
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 1)
    monkeypatch.setattr(scanning, "PARTITION_ROW_COUNT", partition_row_count)
    for name in ("logs", "gone", "edits", "empty"):
        model.add_directory(name)
    model.add_file("logs/log", b"l" * 1000)
    model.add_file("gone/large", b"g" * (5 * BLOCK_BYTES))
    model.add_file("edits/header", b"h" * 9000)
    model.publish(START_NS)
    model["logs/log"].write_extent(1000, b"m" * 600)
    model["edits/header"].write_extent(0, b"i" * 10)
    model.unlink("gone/large")
    model.add_file("gone/brief", b"b" * 300)
    model.publish(START_NS + DAY_NS)
    model.unlink("gone/brief")
    model.unlink("gone")
    model.publish(START_NS + 2 * DAY_NS)
    for label, point_id in {"first": 1, "second": 2, "twin": 2}.items():
        model.repository.add_hold(label, point_id)

    report = read_json(run_command, "usage")
    assert [list(row.values())[:5] for row in report["rows"]] == [
        ["/gone", 0, 0, 5 * BLOCK_BYTES + 300, -5 * BLOCK_BYTES // 2],
        ["/edits", 1, 9000, 10, 0],
        ["/logs", 1, 1600, 0, 300],
        ["/empty", 0, 0, 0, 0],
    ]
    first_bytes = 5 * BLOCK_BYTES + 10
    expected = [["first", 1, 0, first_bytes], ["second", 2, 0, 0], ["twin", 2, 0, 0]]
    assert [list(hold.values()) for hold in report["holds"]] == expected

    retention = RetentionConfig(keep_all_seconds=0, keep_hourly_seconds=0, keep_daily_seconds=0)
    model.repository.chain.commit(lambda manifest: replace(manifest, retention=retention))
    model.repository.release_hold("twin")
    expected = [["first", 1, first_bytes, first_bytes], ["second", 2, 300, 300]]
    assert [list(hold.values()) for hold in read_json(run_command, "usage")["holds"]] == expected
    assert "first   1      5.2 MB" in run_command("usage").stdout
    model.prune_points(1)
    rows = read_json(run_command, "usage", "--by", "user")["rows"]
    assert [row["estimated_history_bytes"] for row in rows] == [300]


def test_usage_by_project_and_as_csv(model, run_command):
    def create_xattrs(project_id):
        return {PROPERTIES_XATTR: encode_properties(Properties(project_id=project_id))}

    names = [b'=cmd();"x",y', b"new\nline"]
    for name in names:
        model.add_directory(name)
    model.add_file(names[0] + b"/a", b"a" * 30, xattrs=create_xattrs(7))
    model.add_file(names[1] + b"/b", b"b" * 20, xattrs=create_xattrs(7))
    model.add_file("c", b"c" * 10, xattrs={b"user.x": b'{"project_id":9}'})
    model.publish()
    text = run_command("usage", "--by", "project", "--csv").stdout
    assert text.startswith("key,files,bytes,estimated_history_bytes,")
    assert [row[:3] for row in csv.reader(io.StringIO(text))][1:] == [
        ["7", "2", "50"],
        ["0", "1", "10"],
    ]
    lines = run_command("usage", "--csv").stdout.splitlines()[1:]
    assert all(line.startswith('"') for line in lines)
    assert [row[0] for row in csv.reader(lines)] == ['/=cmd();"x",y', r"$'/new\nline'", "/"]


@pytest.mark.parametrize(
    ("arguments", "error", "message"),
    [
        (["find", "--type", "x"], ConfigurationError, "--type 'x' is not"),
        (["find", "--user", "no such user"], ConfigurationError, "is not a UID"),
        (["find", "--min-size", "-1"], ConfigurationError, "is not a size"),
        (["find", "--name", "a/b"], ConfigurationError, "has a slash"),
        (["find", "--name", "a" * 5000], ConfigurationError, "exceeds"),
        (["find", "--modified-since", "x"], ConfigurationError, "is not a time"),
        (["find", "--json", "--print0"], ConfigurationError, "cannot be combined"),
        (["find", "/absent"], PathNotFoundError, "does not exist in point 1"),
        (["find", "/absent", *SINCE], PathNotFoundError, "does not exist in any point"),
        (["usage", "/absent"], PathNotFoundError, "does not exist"),
        (["usage", "/file"], ConfigurationError, "is not a directory"),
        (["usage", "--json", "--csv"], ConfigurationError, "cannot be combined"),
    ],
)
def test_invalid_arguments_are_refused(model, run_command, arguments, error, message):
    model.add_file("file")
    model.publish()
    with pytest.raises(error, match=message):
        run_command(*arguments)


def test_empty_tree(model, run_command):
    model.publish()
    assert run_find(run_command, b"/") == [b"/"]
    assert read_json(run_command, "find", "--type", "f") == []
    assert read_json(run_command, "find", *SINCE) == []
    for grouping in ("directory", "user", "project"):
        assert read_json(run_command, "usage", "--by", grouping)["rows"] == []
        assert "total  0" in run_command("usage", "--by", grouping).stdout


def test_lost_runs_are_reported(model, run_command):
    model.add_directory("d")
    model.add_file("d/a", b"x")
    model.publish()
    model.add_file("d/b", b"y")
    model.publish()
    delete_run(model.repository, PARENTS, 1)
    assert run_find(run_command, b"/", "--type", "f") == [b"/d/a", b"/d/b"]
    assert read_json(run_command, "usage")["rows"][0]["files"] == 2
    key = delete_run(model.repository, ENTRIES, 2)
    with pytest.raises(LOSS_ERRORS, match=key):
        run_command("find")
    catalog = model.repository.catalog
    model.repository.chain.commit(lambda manifest: remove_lost_objects(catalog, manifest, {key}))
    for command in ("find", "usage"):
        assert "point 2 is damaged" in run_command(command, expected_exit_code=3).stderr


def test_inconsistent_entries_are_named(model, run_command):
    model.add_directory("a")
    model.add_file("a/file")
    model.link("a", "a/cycle")
    del model.nodes[model.add_file("dangling")]
    model.publish_verbatim()
    result = run_command("find", expected_exit_code=3)
    assert sorted(result.stdout.split()) == ["/", "/a", "/a/cycle", "/a/file", "/dangling"]
    assert "without an inode in the backup: /dangling" in result.stderr
    assert "which is not searched: /a/cycle" in result.stderr
    assert read_json(run_command, "usage")["rows"][0]["files"] == 1


def test_cost_follows_the_subtree(model, run_command, monkeypatch, tmp_path):
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 16)
    names = ["small", *(f"large{index}" for index in range(10))]
    for directory in names:
        model.add_directory(directory)
        for index in range(5 if directory == "small" else 200):
            model.add_file(f"{directory}/{index}")
    model.publish(START_NS)
    for node in model.nodes.values():
        node.mtime_ns += 1
    model.unlink("small/0")
    model.publish(START_NS + DAY_NS)
    groups, fetch_groups = set(), RunReader.fetch_groups

    def record_groups(reader, span):
        groups.update((reader.run.object_key, group.index) for group in span)
        return fetch_groups(reader, span)

    monkeypatch.setattr(RunReader, "fetch_groups", record_groups)
    for arguments, line_count in [
        (["find", "/small"], 5),
        (["find", "/small", *SINCE], 1),
        (["usage", "/small", "--csv"], 2),
        (["diff", 1, "--path", "/small"], 5),
    ]:
        groups.clear()
        assert len(run_command(*arguments).stdout.splitlines()) == line_count
        assert len(groups) < 10, arguments  # Of 500.


def test_scan_for_include_keeps_pending_and_excluded_paths(model, run_command, tmp_path):
    model.exclude_patterns = ["/scratch"]
    for path in ("a", "a/b", "c", "d", "scratch"):
        model.add_directory(path)
    for path in ("d/match", "scratch/match"):
        model.add_file(path, b"x")
    model.pending[model.resolve_path("a/b")] = 0
    model.pending[model.add_file("c/match", size=5)] = 5
    model.publish()
    arguments = "restore", "--partial", "--include=match", tmp_path / "output"
    report = read_json(run_command, *arguments, expected_exit_code=3)
    assert [file["path"] for file in report["pending_files"]] == ["a/b", "c/match"]
    assert read_files(tmp_path / "output") == {b"d/match": b"x"}


@pytest.mark.parametrize("seed", range(4))
def test_scan_for_include_changes_no_restore(model, run_command, monkeypatch, tmp_path, seed):
    publish_history(model, seed, 6)
    generator, file_count = random.Random(seed), 0
    for index, arguments in enumerate([SINCE, SINCE, ("--point", 3)]):
        patterns = generator.sample(["a", "[bc]", "new*", "c/", "**/a/b", "!b", "/top/*"], 2)
        arguments = [*arguments, *(f"--include={pattern}" for pattern in ["b", *patterns])]
        results = []
        for max_count in (-1, 1000):
            monkeypatch.setattr(includes, "MAX_MATCH_COUNT", max_count)
            destination = tmp_path / f"{index}-{max_count}"
            command = ["restore", str(destination), *map(str, arguments), "--workers=1", "--json"]
            command.append(f"--repository={model.repository.store.url}")
            result = CliRunner().invoke(create_app(command), command, catch_exceptions=False)
            results.append(
                (result.exit_code, json.loads(result.stdout), sorted(read_tree(destination)))
            )
        assert results[0] == results[1], arguments
        file_count += len(results[0][2])
    assert file_count > 10


def test_format_version_1_is_searched_without_a_parent_index(tmp_path):
    url, expected_trees = tmp_path / "repository", extract_fixture("repository-v1", tmp_path)
    assert not Repository.open(str(url)).read_manifest().has_parent_index
    for point_id, tree in expected_trees.items():
        output = run_fidsync("find", "--repository", url, "--point", point_id, "--json").stdout
        paths = sorted(os.fsencode(item["path"]) for item in json.loads(output))
        assert paths == sorted(map(to_absolute, tree))
    run_fidsync("restore", "--repository", url, root := tmp_path / "restored")
    rows = json.loads(run_fidsync("usage", "--repository", url, "--json").stdout)["rows"]
    assert sum_usage(rows) == sum_gnu_find(root)


def test_replicated_and_encrypted_repository_on_s3(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv(KEY_FILE_VARIABLE, "")  # Undoes the export by `load_config` afterwards.
    run_fidsync("init", tmp_path / "etc", "--encrypt")
    settings = {
        "encryption": {"key_file": str(tmp_path / "etc/repository.key")},
        "monitoring": {"repository_quota_bytes": 1},
    }
    with run_s3_server(tmp_path / "s3") as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        cluster = create_cluster(settings, repository="s3://backup/search", storage_nodes=1)
        steps = [
            [trace.Mkdir("a", 0o755), trace.Mkdir("b", 0o755)]
            + [trace.Create(name, 0o644) for name in ("a/kept", "a/lost", "a/moved")]
            + [trace.Write(name, 0, 70_000, seed=1) for name in ("a/kept", "a/lost")],
            [
                trace.Unlink("a/lost"),
                trace.Rename("a/moved", "b/moved"),
                trace.Link("a/kept", "b/link"),
            ],
        ]
        for index, lines in enumerate(steps):
            cluster.run("sim", "replay", write_trace(tmp_path / f"trace{index}", lines))
            cluster.run("sync", "--hold", f"step{index}", "--timeout", 60)
        wait_until(lambda: "repository_filling" in str(cluster.get_status()["alerts"]), 120)
        cluster.stop()

        cluster.run("restore", root := tmp_path / "restored")
        assert sorted(cluster.run("find").stdout.encode().split()) == sorted(
            run_gnu_find(root, b"/")
        )
        rows = cluster.run_json("usage")["rows"]
        assert sum_usage(rows) == sum_gnu_find(root) == (2, 70_000)
        assert [row["estimated_history_bytes"] for row in rows] == [70_000, 0]
        (path := tmp_path / "list").write_text(
            cluster.run("find", "--deleted-since", "1h ago").stdout
        )
        cluster.run("restore", "--files-from", path, tmp_path / "found")
        assert read_files(tmp_path / "found") == {b"a/lost": (root / "a/kept").read_bytes()}


def sum_usage(rows):
    return sum(row["files"] for row in rows), sum(row["bytes"] for row in rows)


def sum_gnu_find(root):
    files = set(run_gnu_find(root, b"/", "-type", "f", output="%i %s"))
    return len(files), sum(int(item.split()[1]) for item in files)
