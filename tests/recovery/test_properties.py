import os
import struct
import subprocess
from pathlib import Path
from unittest import mock

import pytest

from fidsync.encoding import encode_msgpack
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.failback.local import read_local_inode
from fidsync.recovery.destination import attributes
from fidsync.recovery.destination.properties import (
    POOL_MAP_VARIABLE,
    TargetCounts,
    map_layout,
    open_inode,
)
from fidsync.recovery.destination.update import Destination
from fidsync.source.lustre.properties import (
    APPEND_FLAG,
    IMMUTABLE_FLAG,
    PROPERTIES_XATTR,
    REPLICATED_FLAGS,
    Component,
    Properties,
    Striping,
    decode_layout,
    decode_striping,
    encode_layout,
    encode_properties,
    read_flags,
)
from tests.recovery.test_partial_points import promote_mirror, publish_pending_directory
from tests.recovery.test_selection import SINCE_START
from tests.support.trees import assert_trees_equal, read_tree

FIXTURES = Path(__file__).parents[1] / "fixtures/lustre/node"
NODUMP_FLAG = 0x40


@pytest.fixture
def destination(tmp_path):
    if subprocess.run(["chattr", "+a", tmp_path], capture_output=True).returncode:
        pytest.skip("requires root, and a file system with inode flags")
    subprocess.run(["chattr", "-a", tmp_path], check=True)
    yield tmp_path / "mirror"
    subprocess.run(["chattr", "-R", "-ia", tmp_path], check=True)


def test_layouts_of_a_real_client_are_decoded_and_encoded():
    names = "plain", "composite", "data-on-mdt"
    layouts = [decode_layout((FIXTURES / f"lov-{name}.bin").read_bytes()) for name in names]
    assert layouts == [
        (Component(1, 4 << 20),),
        (Component(1, 1 << 20, end=1 << 20), Component(1, 4 << 20, start=1 << 20)),
        (Component(0, 65536, pattern=0x100, end=65536), Component(1, 4 << 20, start=65536)),
    ]
    assert decode_striping((FIXTURES / "lmv-striped.bin").read_bytes()) == Striping(4, 2)
    assert [decode_layout(encode_layout(layout)) for layout in layouts] == layouts


def test_pools_and_stripe_counts_are_mapped_to_a_smaller_site(monkeypatch, run_command, tmp_path):
    monkeypatch.setenv(POOL_MAP_VARIABLE, "flash=ssd tape=")
    layout = (
        Component(400, pool="flash", end=1 << 20),
        Component(0xFFFF, pool="tape", start=1 << 20),
    )
    mapped = decode_layout(map_layout(Properties(layout=layout), TargetCounts(8, 1)))
    assert [(item.stripe_count, item.pool) for item in mapped] == [(8, "ssd"), (0xFFFF, "")]
    with pytest.raises(ConfigurationError, match="two pool names"):
        run_command("restore", "--map-pool", "flash", tmp_path / "output")


def test_a_mirror_sets_flags_and_updates_locked_inodes(model, run_command, destination):
    def update_mirror(flags):
        for path in model.describe_tree():
            value = encode_properties(Properties(flags.get(path.decode(), 0)))
            model["" if path == b"." else path.decode()].xattrs = {PROPERTIES_XATTR: value}
        model.publish()
        assert not run_command("mirror", "--once", "--workers", 1, destination).stderr
        assert_trees_equal(destination, model.describe_tree(), ["xattrs"])
        for path, fields in read_tree(destination).items():
            with open_inode(bytes(destination / path.decode())) as descriptor:
                assert read_flags(descriptor) & REPLICATED_FLAGS == flags.get(path.decode(), 0)
            assert not fields["xattrs"]

    for path in ("run", "removed"):
        model.add_directory(path)
    for path in ("run/log", "run/input", "removed/file"):
        model.add_file(path, b"content")
    model.link("run/input", "link")
    immutable_paths = [".", "run", "run/input", "link", "removed", "removed/file"]
    update_mirror(dict.fromkeys(immutable_paths, IMMUTABLE_FLAG) | {"run/log": APPEND_FLAG})

    model["run/log"].write_extent(7, b"appended")
    for path in ("removed/file", "removed"):
        model.unlink(path)
    model.rename("link", "run/link")
    model.rename("run", "archive")
    immutable_paths = ["archive", "archive/input", "archive/link"]
    update_mirror(dict.fromkeys(immutable_paths, IMMUTABLE_FLAG) | {"archive/log": NODUMP_FLAG})


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("option", ["--skip-existing", SINCE_START])
def test_merge_sets_the_locking_flags(model, run_command, destination, option, is_interrupted):
    flags = {"run": APPEND_FLAG, "run/early": IMMUTABLE_FLAG, "run/late": APPEND_FLAG}
    flags |= {"input": IMMUTABLE_FLAG, "existing": IMMUTABLE_FLAG}
    for path, value in flags.items():
        add_node = model.add_directory if path == "run" else model.add_file
        add_node(path, xattrs={PROPERTIES_XATTR: encode_properties(Properties(value))})
    model.link("input", "link")
    model.publish()
    for paths in (["run/early"], ["run/late", "run", "input", "link", "existing"]):
        for path in paths if option == SINCE_START else ():
            model.unlink(path)
        model.publish()
    destination.mkdir()
    (destination / "existing").touch()
    if is_interrupted:
        with (
            mock.patch.object(Destination, "sync_writes", autospec=True) as sync_writes,
            pytest.raises(FidsyncError, match="interrupted"),
        ):
            sync_writes.side_effect = lambda root: root.path == destination and raise_error()
            run_command("restore", "--workers=1", option, destination)
    run_command("restore", "--workers=1", option, destination)
    assert sorted(os.listdir(destination)) == ["existing", "input", "link", "run"]
    for path, value in (flags | {"existing": 0}).items():
        with open_inode(bytes(destination / path)) as descriptor:
            assert read_flags(descriptor) & REPLICATED_FLAGS == value, path


def test_partial_promotion_adds_versions_to_immutable_directories(model, run_command, destination):
    xattrs = {PROPERTIES_XATTR: encode_properties(Properties(IMMUTABLE_FLAG))}
    model[""].xattrs = xattrs
    publish_pending_directory(model, run_command, destination, xattrs=xattrs)
    promote_mirror(run_command, destination, "--partial")
    assert (destination / "run/rewritten").read_bytes() == b"first"
    assert (destination / "run/confirmed/result").read_bytes() == b"confirmed"
    assert os.listdir(destination) == ["run"]
    for path in ("", "run"):
        assert (destination / path).stat().st_mtime_ns == model[path].mtime_ns
        with open_inode(bytes(destination / path)) as descriptor:
            assert read_flags(descriptor) & REPLICATED_FLAGS == IMMUTABLE_FLAG


def raise_error():
    raise FidsyncError("interrupted")


@pytest.mark.parametrize("is_lustre", [False, True])
def test_symlink_gets_its_project_on_lustre(tmp_path, is_lustre):
    os.symlink("target", path := bytes(tmp_path / "symlink"))
    xattrs = encode_msgpack({PROPERTIES_XATTR: encode_properties(Properties(project_id=13))})
    inode, problems = read_local_inode(path, os.lstat(path))._replace(xattrs=xattrs), []
    with (
        mock.patch.object(attributes, "count_targets", return_value=is_lustre),
        mock.patch("fcntl.ioctl", side_effect=lambda *arguments: arguments[2]) as ioctl,
    ):
        attributes.AttributeWriter(problems, removes_xattrs=False).write_attributes(path, inode)
    requests = [struct.unpack_from("=II8x8s", call.args[2]) for call in ioctl.call_args_list]
    assert requests == ([(2, 0, b"symlink\0"), (1, 13, b"symlink\0")] if is_lustre else [])
    assert not problems
