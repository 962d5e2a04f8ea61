"""`hold`, `history` and `promote` in a burst, when the newest points are partial."""

import contextlib
import itertools
import json
import os
import stat
from datetime import date, timedelta

import pytest
from msgspec.structs import replace

from fidsync.control.client import request_sync
from fidsync.errors import ConfigurationError
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.recovery.mirror.shared import resume_mirror
from fidsync.recovery.points.times import format_time
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import ROOT_FID
from tests.recovery.test_failback import isolate_index  # noqa: F401
from tests.recovery.test_pending import is_exact
from tests.support.failback import check_failback
from tests.support.trees import assert_trees_equal, read_source_tree, read_tree

SECOND_NS = 10**9


@pytest.fixture
def burst(model):
    """Points 2 to 5 are partial. /project is exact in 3 and 4, and absent in 5."""
    model.publish(1 * SECOND_NS)
    model.pending[model.add_file("large", b"data")] = 1
    model.add_directory("project")
    model.pending[fid := model.add_file("project/result", b"result")] = 1
    model.publish(2 * SECOND_NS)
    del model.pending[fid]
    for seconds in (3, 4):
        model.publish(seconds * SECOND_NS)
    model.unlink("project/result")
    model.unlink("project")
    model.publish(5 * SECOND_NS)


def test_hold_at_a_time_keeps_what_restore_selects(model, burst, run_command):
    output = run_command("hold", "--at", format_time(4 * SECOND_NS), "--json", "x").stdout
    assert [json.loads(output)[name] for name in ("point_id", "partial_point_id")] == [1, 4]
    assert model.repository.read_manifest().holds == {"x": 1, "x:partial": 4}
    run_command("release", "x")
    run_command("hold", "--at", format_time(1 * SECOND_NS), "y")
    assert model.repository.read_manifest().holds == {"y": 1}


@pytest.mark.parametrize("is_locked", [False, True])
def test_refused_hold_at_a_time_changes_nothing(model, burst, run_command, is_locked):
    run_command("hold", "--at", format_time(3 * SECOND_NS), "x")
    if not is_locked:
        model.repository.release_hold("x")
    expected = model.repository.read_manifest()
    options = ["--lock-until", str(date.today() + timedelta(days=2))] * is_locked
    with pytest.raises(ConfigurationError, match="already holds point 3"):
        run_command("hold", "--at", format_time(4 * SECOND_NS), *options, "x")
    assert model.repository.read_manifest() == expected


def test_history_has_the_partial_points_in_which_the_path_is_exact(burst, run_command):
    for path in ("/project", "/project/result"):
        versions = json.loads(run_command("history", path, "--json").stdout)
        spans = [(v["first_point_id"], v["last_point_id"], bool(v["inode"])) for v in versions]
        assert spans == [(3, 4, True), (5, 5, False)]


def promote_mirror(run_command, mirror, *options):
    arguments = "promote", "--yes", "--json", "--workers", 1, "--mirror", mirror, *options
    files = json.loads(run_command(*arguments, expected_exit_code=3).stdout)["pending_files"]
    return {os.fsencode(file["path"]): file["exact_point_id"] for file in files}


def publish_replacements(model, run_command, mirror):
    model.add_directory("run")
    for name in ("appended", "replaced", "linked", "rewritten", "recreated"):
        model.add_file(f"run/{name}", b"first")
    model.link("run/linked", "other-link")
    model.publish()
    run_command("mirror", "--once", "--workers", 1, mirror)
    model.pending[model.add_file("run/new", b"pending")] = 1
    model["run/rewritten"].write_chunk(0, b"second")
    model.add_file("confirmed", b"second")
    model.unlink("run/recreated")
    model.publish()
    model.rename("run/replaced", "run/rotated")
    for path in ("run/rotated", "other-link", "run/appended", "run/rewritten"):
        model[path].write_extent(5, b" third")
    for name in ("replaced", "linked", "recreated"):
        model.add_file(f"run/{name}", b"pending")
    for name in ("appended", "replaced", "linked", "rewritten", "recreated"):
        model.pending[model.resolve_path(f"run/{name}")] = 1
    model.publish()


def check_replacements(model, mirror):
    files = {str(p.relative_to(mirror)): p.read_bytes() for p in mirror.rglob("*") if p.is_file()}
    assert files == {
        **{f"run/{name}": b"first" for name in ("appended", "replaced", "linked", "recreated")},
        **dict.fromkeys(["run/rewritten", "confirmed"], b"second"),
        **dict.fromkeys(["run/rotated", "other-link"], b"first third"),
    }
    assert (mirror / "run").stat().st_mtime_ns == model["run"].mtime_ns


def test_pending_paths_keep_their_last_exact_version(model, run_command, tmp_path):
    publish_replacements(model, run_command, mirror := tmp_path / "mirror")
    change_time_ns = (mirror / "run/appended").stat().st_ctime_ns
    expected = {b"run/" + name: 2 for name in (b"appended", b"replaced", b"linked", b"rewritten")}
    expected |= {b"run/new": None, b"run/recreated": 1}
    for _ in range(2):
        assert promote_mirror(run_command, mirror, "--partial") == expected
        check_replacements(model, mirror)
    assert (mirror / "run/appended").stat().st_ctime_ns == change_time_ns

    # After a failback, the mirror waits for a complete point, and then copies what was pending.
    model.repository.chain.commit(lambda manifest: replace(manifest, promoted=False))
    resume_mirror(get_default_index_path(mirror), model.repository.read_manifest())
    run_command("mirror", "--once", "--workers", 1, mirror, expected_exit_code=3)
    check_replacements(model, mirror)
    model.pending.clear()
    model.publish()
    run_command("mirror", "--once", "--workers", 1, mirror)
    assert_trees_equal(mirror, model.describe_tree())


def test_unread_files_keep_their_version_after_a_rename(model, run_command, tmp_path):
    names, mirror = ("idle", "rewritten", "renamed", "incomplete", "patched"), tmp_path / "mirror"
    model.add_directory("run")
    fids = {name: model.add_file(f"run/{name}", b"first") for name in names}
    model.publish()
    run_command("mirror", "--once", "--workers", 1, mirror)
    model["run/rewritten"].write_chunk(0, b"second")
    model["run/incomplete"].size, model.pending[fids["incomplete"]] = 9, 4
    point_id, expected = model.publish(), model.describe_tree("run")
    model.pending = dict.fromkeys([*fids.values(), model.add_file("run/new", b"pending")], 0)
    model["run/patched"].write_chunk(0, b"third")
    model.publish()
    model.rename("run/renamed", "run/other")
    model.rename("run", "moved")
    model.publish()

    point_ids = dict.fromkeys([b"moved/idle", b"moved/rewritten", b"moved/other"], point_id)
    point_ids |= dict.fromkeys([b"moved/incomplete", b"moved/patched", b"moved/new"])
    expected[b"other"] = expected.pop(b"renamed") | {"first_link": b"other"}
    del expected[b"incomplete"], expected[b"patched"]
    for _ in range(2):
        assert promote_mirror(run_command, mirror, "--partial") == point_ids
        assert_trees_equal(mirror / "moved", expected)


def test_released_mirror_is_not_updated(model, run_command, tmp_path):
    publish_replacements(model, run_command, mirror := tmp_path / "mirror")
    run_command("promote", "--yes", "--workers", 1, "--mirror", mirror)
    with pytest.raises(ConfigurationError, match="since its release"):
        run_command("promote", "--yes", "--partial", "--mirror", mirror)
    assert not (mirror / "confirmed").exists()


def test_interrupted_promotion_continues(model, run_command, tmp_path, crash_after):
    publish_replacements(model, run_command, mirror := tmp_path / "mirror")
    model.repository.promote_backup()
    for call_count in itertools.count():
        arguments = "promote", "--yes", "--partial", "--workers", 1, "--mirror", mirror
        with crash_after(call_count), contextlib.suppress(AssertionError):
            run_command(*arguments, expected_exit_code=3)
            break
        assert call_count < 200
    check_replacements(model, mirror)


@pytest.mark.parametrize("seed", range(12))
def test_promoted_mirror_matches_the_model(model, run_command, tmp_path, seed):
    def describe_tree(tree):
        return {path: fields | {"first_link": None} for path, fields in tree.items()}

    model.random.seed(seed)
    model.mutate_randomly(60)
    history, mirror = {model.publish(): (model.describe_tree(), {})}, tmp_path / "mirror"
    run_command("mirror", "--once", "--workers", 1, mirror)
    for _ in range(5):
        model.mutate_randomly(8)
        fids = {path: fid for path, fid in model.list_paths().items() if path != b"."}
        model.pending = {f: n for f, n in model.pending.items() if f in fids.values()}
        fid = model.random.choice(list(fids.values()))
        model.pending[fid] = int(stat.S_ISREG(model.nodes[fid].mode))
        pending = {path: model.pending[fid] for path, fid in fids.items() if fid in model.pending}
        history[model.publish()] = model.describe_tree(), pending

    def select_below(paths, prefix):
        return {p: value for p, value in paths.items() if p.startswith(prefix)}

    def apply_versions(point_id, prefix):
        """Replace each pending path of `point_id` that starts with `prefix`."""
        pending = select_below(history[point_id][1], prefix)
        for path in (p for p in pending if not any(p.startswith(o + b"/") for o in pending)):
            exact_ids = [
                key
                for key, (_, paths) in history.items()
                if key < point_id
                if is_exact(path, {p: n for p, n in paths.items() if not p.startswith(path + b"/")})
            ]
            if path not in history[1][0]:
                exact_ids = exact_ids[-1:]
            version_id = max((key for key in exact_ids if path in history[key][0]), default=None)
            expected_ids[path] = version_id
            for removed_path in [path, *select_below(expected, path + b"/")]:
                del expected[removed_path]
            if version_id:
                old_tree = history[version_id][0]
                expected.update(select_below(old_tree, path + b"/"))
                expected[path] = old_tree[path]
                apply_versions(version_id, path + b"/")

    expected, expected_ids = model.describe_tree(), {}
    apply_versions(max(history), b"")
    assert promote_mirror(run_command, mirror, "--partial") == expected_ids
    assert_trees_equal(describe_tree(read_tree(mirror)), describe_tree(expected))


def publish_pending_directory(model, run_command, mirror, **fields):
    """/run is pending in the last point, and has pending files in the one before."""
    directory_fid = model.add_directory("run", **fields)
    model.add_file("run/rewritten", b"first")
    model.publish()
    run_command("mirror", "--once", "--workers", 1, mirror)
    model.add_directory("run/confirmed")
    model.add_file("run/confirmed/result", b"confirmed")
    expected = model.describe_tree()
    model["run/rewritten"].write_chunk(0, b"second")
    model.pending = {model.add_file("run/new", b"data"): 1, model.resolve_path("run/rewritten"): 1}
    model.publish()
    model.pending[directory_fid] = 0
    model.publish()
    return expected


def test_pending_directory_keeps_a_confirmed_subdirectory(model, run_command, tmp_path):
    expected = publish_pending_directory(model, run_command, mirror := tmp_path / "mirror")
    point_ids = {b"run": 2, b"run/new": None, b"run/rewritten": 1}
    for _ in range(2):
        assert promote_mirror(run_command, mirror, "--partial") == point_ids
        assert_trees_equal(mirror, expected)


def test_interrupted_promotion_of_a_pending_directory(model, run_command, tmp_path, crash_after):
    expected = publish_pending_directory(model, run_command, mirror := tmp_path / "mirror")
    model.repository.promote_backup()
    for call_count in itertools.count(step=3):
        with crash_after(call_count), contextlib.suppress(AssertionError):
            promote_mirror(run_command, mirror, "--partial")
            break
        assert call_count < 200
    assert_trees_equal(mirror, expected)


@pytest.mark.parametrize("is_former_primary", [True, False])
def test_failback_after_a_partial_promotion(create_cluster, tmp_path, is_former_primary):
    settings = {"replication": {"window_budget_seconds": 0.2}}
    cluster, mirror = create_cluster(settings, shards=1, storage_nodes=1), tmp_path / "mirror"
    with SimulatorClient(cluster.config) as client:
        for path in ("/run", "/project"):
            client.mkdir(path)
        for path in ("/run/checkpoint", "/run/deleted"):
            client.write_file(path, b"first")
        cluster.run("sync")
        cluster.run("mirror", "--once", "--workers", 1, mirror)
        cluster.run("limit", "8Mbit")
        cluster.run("pause")
        for path in ("/run/next", "/run/new", "/run/deleted"):
            client.write_file(path, os.urandom(40 << 20))
        client.rename("/run/next", "/run/checkpoint")
        client.write_file("/project/result", b"confirmed")
        cluster.run("resume")
        cluster.run("sync", "--path", "/project")
    arguments = "promote", "--yes", "--partial", "--workers", 1, "--mirror", mirror
    output = cluster.run(*arguments, expected_exit_code=3).stdout
    assert "run/checkpoint" in output and "omitted: run/new" in output
    assert (mirror / "project/result").read_bytes() == b"confirmed"
    assert (mirror / "run/checkpoint").read_bytes() == b"first"

    (mirror / "run/output").write_bytes(b"backup site")
    (mirror / "run/deleted").unlink()
    (mirror / "run").rename(mirror / "renamed")
    expected, moved_files, old_tree = read_tree(mirror), [], read_source_tree(cluster.config)
    cluster.run("limit", "off")
    if is_former_primary:
        expected[b"renamed/new"] = old_tree[b"run/new"] | {"first_link": b"renamed/new"}
        moved_files = [(path, old_tree[path]) for path in (b"run/checkpoint", b"run/deleted")]
    else:
        cluster = create_cluster(shards=1, storage_nodes=1, repository=cluster.config.repository)
    cluster.run("failback", "--from", mirror, "--pre-copy")
    cluster.run("failback", "--from", mirror)
    check_failback(cluster.config, expected, moved_files)
    cluster.run("sync")
    cluster.run("verify", "--against-source")
    cluster.run("mirror", "--once", "--workers", 1, mirror)
    assert_trees_equal(mirror, read_source_tree(cluster.config))


@pytest.mark.parametrize("root_path", ["/", "/run"])
def test_promotion_skips_points_whose_root_is_pending(model, run_command, tmp_path, root_path):
    model.add_directory("run")
    model.publish()
    mirror, prefix = tmp_path / "mirror", "run/" if root_path == "/" else ""
    run_command("mirror", "--once", "--workers=1", "--path", root_path, mirror)
    model.pending[model.add_file("run/large", b"data")] = 1
    model.add_file("run/confirmed", b"data")
    point_id = model.publish()
    model.pending[ROOT_FID] = 0
    for _ in range(2):
        model.publish()
    expected = {b".": point_id, f"{prefix}large".encode(): None}
    for options in (["--partial"], ["--partial"], []):
        assert promote_mirror(run_command, mirror, *options) == expected
        assert (mirror / f"{prefix}confirmed").read_bytes() == b"data"


def test_failback_leaves_a_new_file_of_a_stopped_storage_server(create_cluster, tmp_path):
    cluster, mirror = create_cluster(shards=1, storage_nodes=2), tmp_path / "mirror"
    request_sync(cluster.config, 120)
    cluster.run("mirror", "--once", "--workers", 1, mirror)
    cluster.kill_node("sender0")
    with SimulatorClient(cluster.config) as client:
        client.write_file("/pending", bytes(range(256)) * (6 << 12))
        client.mkdir("/exact")
    expected = read_source_tree(cluster.config)
    cluster.kill_node("oss1")
    cluster.start_nodes("sender0")
    request_sync(cluster.config, 120, paths=[b"/exact"])
    arguments = "promote", "--yes", "--partial", "--workers", 1, "--mirror", mirror
    assert "omitted: pending" in cluster.run(*arguments, expected_exit_code=3).stdout
    cluster.start_nodes()
    assert cluster.run_json("failback", "--from", mirror)["unreplicated_changes"] == []
    assert_trees_equal(read_source_tree(cluster.config), expected)


def test_point_with_unchecked_servers_is_no_success(model, run_command, tmp_path):
    model.add_file("file", b"data")
    model.publish()
    run_command("mirror", "--once", "--workers=1", mirror := tmp_path / "mirror")
    model.pending[model.add_file("large", b"data")] = 1
    model.publish()
    model.repository.chain.commit(
        lambda manifest: replace(
            manifest, last_point=replace(manifest.last_point, unchecked_servers=["oss1"])
        )
    )
    arguments = "restore", "--partial", "--path=/file", "--workers=1", tmp_path / "output"
    assert "oss1 can be outdated" in run_command(*arguments, expected_exit_code=3).stderr
    arguments = "promote", "--yes", "--partial", "--workers=1", "--mirror", mirror
    assert "oss1 can be outdated" in run_command(*arguments, expected_exit_code=3).stdout
