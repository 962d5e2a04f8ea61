"""What the destination rejects, and what the backup has lost."""

import errno
import json
import os
import resource
import stat

import pytest

from fidsync.recovery.destination.index import DestinationError
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from tests.recovery.model import corrupt_packs, create_failure, delete_run, encode_acl
from tests.support.cli import run_fidsync_json
from tests.support.trees import assert_trees_equal

ACCESS_ACL, DEFAULT_ACL = b"system.posix_acl_access", b"system.posix_acl_default"


def read_modes(directory):
    return {path.name: stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()}


def list_lost_paths(report):
    return [problem["path"] for problem in report["lost_files"]]


def test_rejected_acl_grants_no_more_access(model, run_command, tmp_path, monkeypatch):
    cases = {
        "group": (0o660, "u::6 u:1:6 g::0 m::6 o::0", 0o600),
        "denied-user": (0o664, "u::6 u:1:0 g::6 m::6 o::4", 0o600),
        "denied-group": (0o666, "u::6 g::6 g:1:4 m::6 o::6", 0o664),
        "masked": (0o646, "u::6 u:1:6 g::6 m::4 o::6", 0o644),
    }
    for name, (mode, acl, _) in cases.items():
        model.add_file(name, b"data", mode, xattrs={ACCESS_ACL: encode_acl(acl)})
    model.add_directory("default", xattrs={DEFAULT_ACL: encode_acl("u::7 g::4 o::0")})
    model.add_file("malformed", xattrs={ACCESS_ACL: b"?"})
    model.publish()
    monkeypatch.setattr(os, "setxattr", create_failure(errno.ENOTSUP))
    result = run_command("restore", "--json", tmp_path / "output", expected_exit_code=3)
    report = json.loads(result.stdout)
    expected = {name: case[2] for name, case in cases.items()} | {
        "default": 0o750,
        "malformed": 0o600,
    }
    assert read_modes(tmp_path / "output") == expected
    assert {problem["path"] for problem in report["rejected_attributes"]} == expected.keys()


def test_rejected_owner_grants_no_more_access(model, run_command, tmp_path, monkeypatch):
    acl = {ACCESS_ACL: encode_acl("u::6 u:1:6 g::6 m::6 o::0")}
    model.add_file("acl", mode=0o660, gid=4321, xattrs=acl)
    model.add_file("tool", mode=0o6750, gid=4321)
    model.add_directory("denied-group", 0o2705, gid=4321)
    model.publish()
    monkeypatch.setattr(os, "chown", create_failure(errno.EPERM))
    result = run_command("restore", tmp_path / "output", expected_exit_code=3)
    assert "cannot set an ACL without its group: acl" in result.stderr
    assert read_modes(tmp_path / "output") == {"acl": 0o600, "tool": 0o700, "denied-group": 0o700}


@pytest.mark.parametrize(("uid", "exit_code"), [(0, 3), (1000, 0)])
def test_only_root_is_expected_to_set_owners(
    model, run_command, tmp_path, monkeypatch, uid, exit_code
):
    model.add_file("file")
    model.publish()
    monkeypatch.setattr(os, "chown", create_failure(errno.EPERM))
    monkeypatch.setattr("fidsync.recovery.destination.report.geteuid", lambda: uid)
    run_command("restore", tmp_path / "output", expected_exit_code=exit_code)


def test_old_permissions_never_apply_to_new_content(model, run_command, tmp_path, monkeypatch):
    model.add_directory("directory")
    model.add_file("file", b"public")
    model.publish()
    run_command("mirror", "--once", tmp_path / "mirror")
    model.add_file("directory/secret", b"secret")
    model["file"].write_extent(6, b"secret")
    for path in ("", "directory", "file"):
        model[path].mode &= ~0o077
    model.publish()
    (tmp_path / "output").mkdir(0o755)
    monkeypatch.setattr(os, "pwrite", create_failure(errno.EIO))
    for *arguments, name in (["mirror", "--once", "mirror"], ["restore", "output"]):
        with pytest.raises(DestinationError):
            run_command(*arguments, tmp_path / name)
        assert read_modes(tmp_path)[name] & ~stat.S_ISVTX == 0o700
    modes = read_modes(tmp_path / "mirror")
    assert (modes["directory"], modes["file"]) == (0o700, 0o600)


def test_rejected_entries_are_named_and_the_rest_is_restored(model, repository_arguments, tmp_path):
    long_name = "a" * 300
    model.add_file("kept", b"data")
    model.add_file("large", b"data", size=100 << 20)
    expected = model.describe_tree()
    model.add_file("sparse", b"data", size=20 << 40)
    model.add_directory(long_name)
    model.add_file(f"{long_name}/file")
    model.link("large", f"{long_name}-link")
    model.publish()
    report = run_fidsync_json(
        *("restore", *repository_arguments, "--workers", 1, tmp_path / "output"),
        expected_exit_code=3,
        # The limit of ext4, on any file system.
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (16 << 40, 16 << 40)),
    )
    assert list_lost_paths(report) == [
        long_name,
        f"{long_name}-link",
        f"{long_name}/file",
        "sparse",
    ]
    assert_trees_equal(tmp_path / "output", expected)


def test_mirror_retries_a_rejected_entry(model, run_command, tmp_path):
    model.add_file("kept")
    model.add_directory("run")
    model.add_file("run/file", b"data")
    model.publish()
    run_command(*(arguments := ["mirror", "--once", tmp_path / "mirror"]))
    model.rename("run", "a" * 300)
    model.publish()
    for _ in range(2):
        result = run_command(*arguments, expected_exit_code=3)
        assert "a" * 300 in result.stderr and "equals" not in result.stdout
    assert os.listdir(tmp_path / "mirror") == ["kept"]
    model.rename("a" * 300, "short")
    model.publish()
    run_command(*arguments)
    assert_trees_equal(tmp_path / "mirror", model.describe_tree())


def test_damaged_pack_costs_only_its_files(model, run_command, tmp_path):
    model.add_file("kept", model.random.randbytes(100))
    expected = model.describe_tree()
    model.add_file("small", model.random.randbytes(100))
    model.add_file("large", model.random.randbytes(100), size=1 << 30)
    model.publish()
    for name in ("small", "large"):
        corrupt_packs(tmp_path, model[name].chunks[0])
    result = run_command("restore", "--json", tmp_path / "output", expected_exit_code=3)
    assert list_lost_paths(json.loads(result.stdout)) == ["large", "small"]
    assert_trees_equal(tmp_path / "output", expected)


@pytest.mark.parametrize(
    ("table", "lost_paths", "absent_names"),
    [
        (CHUNKS, ["run/modified"], {"modified"}),
        (INODES, ["run", "run/modified"], {"modified"}),
        (ENTRIES, ["run", "run/old"], {"new"}),
    ],
)
def test_lost_run_costs_only_its_paths(
    model, run_command, tmp_path, table, lost_paths, absent_names
):
    model.add_file("kept", b"data")
    model.add_directory("run")
    for name in ("modified", "old", "nothing"):
        model.add_file(f"run/{name}", b"old data")
    model.publish()
    run_command(*(mirror_arguments := ["mirror", "--once", tmp_path / "mirror"]))
    old_tree = model.describe_tree()
    model["run/modified"].write_chunk(0, b"new data")
    model.rename("run/old", "run/new")
    model["run"].mtime_ns += 1
    delete_run(model.repository, table, model.publish())

    result = run_command("restore", "--json", tmp_path / "output", expected_exit_code=3)
    assert list_lost_paths(json.loads(result.stdout)) == lost_paths
    for name in absent_names:
        model.unlink(f"run/{name}")
    if table is INODES:
        model["run"].mode, model["run"].mtime_ns = stat.S_IFDIR | 0o700, 0
    assert_trees_equal(tmp_path / "output", model.describe_tree())
    if table is not CHUNKS:
        assert "damaged" in run_command("ls", "/run", expected_exit_code=3).stderr
    assert "damaged" in run_command(*mirror_arguments, expected_exit_code=3).stderr
    # Only the loss of `chunks` rows is found after the mirror has begun its update.
    assert_trees_equal(tmp_path / "mirror", model.describe_tree() if table is CHUNKS else old_tree)


def test_lost_directory_inodes_do_not_cost_the_files_below_them(model, run_command, tmp_path):
    model.add_directory("project")
    model.publish()
    model.add_file("project/intact", b"data")
    model.publish()
    delete_run(model.repository, INODES, 1)

    result = run_command("restore", "--json", tmp_path / "output", expected_exit_code=3)
    assert list_lost_paths(json.loads(result.stdout)) == [".", "project"]
    for path in ("", "project"):
        model[path].mode, model[path].mtime_ns = stat.S_IFDIR | 0o700, 0
    assert_trees_equal(tmp_path / "output", model.describe_tree())
    assert "project" in run_command("ls", expected_exit_code=3).stderr
    run_command("restore", "--path", "/project/intact", tmp_path / "single")
    assert (tmp_path / "single/intact").read_bytes() == b"data"
    arguments = ["restore", "--json", "--files-from", "-", tmp_path / "listed"]
    result = run_command(*arguments, input="/project/intact", expected_exit_code=3)
    assert list_lost_paths(json.loads(result.stdout)) == [".", "project"]
