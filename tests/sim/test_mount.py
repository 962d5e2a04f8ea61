"""Real programs write through `sim mount`, and then check their own data in the restored backup."""

import ctypes
import errno
import os
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing

import netCDF4
import numpy as np
import pytest

from tests.support.cli import start_fidsync
from tests.support.trees import assert_trees_equal
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(
    not (os.access("/dev/fuse", os.W_OK) and shutil.which("fusermount3")),
    reason="FUSE is not available",
)

TEMPERATURES = np.random.default_rng(1).normal(280, 20, (4, 360, 720)).astype("f4")


def run_shell(script, directory):
    command = ["sh", "-ec", script]
    return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE).stdout


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


@pytest.fixture(scope="module")
def mountpoint(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("mountpoint")
    with start_fidsync("sim", "mount", "-c", cluster.config_path, path) as process:
        wait_until(path.is_mount)
        yield path
    assert process.returncode == 0
    assert list(path.iterdir()) == []


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    root = tmp_path_factory.mktemp("original")
    (root / "run").mkdir()
    (root / "run/striped").write_bytes(TEMPERATURES.tobytes()[: 3 << 19])
    (root / "new\nline\udcff").write_bytes(b"data")
    os.setxattr(root / "run/striped", "user.model", b"\x00\xff")
    run_shell("ln run/striped link; ln -s missing symlink; mkfifo fifo; chmod 2750 run", root)
    return root


@pytest.fixture(scope="module")
def restored(cluster, mountpoint, original, tmp_path_factory):
    """Restore a point that was cut while SQLite and netCDF had their files open."""
    run_shell(
        f"""
        cp -a {original} copied
        mkdir extracted
        tar -c --format=posix --xattrs -C {original} . | tar -xp --xattrs -C extracted
        export GIT_CONFIG_GLOBAL=/dev/null
        git init -q --template= -b main git; cd git
        git config user.name test; git config user.email test@example.invalid
        echo 1 > model.f90; git add .; git commit -qm first
        git mv model.f90 ocean.f90; git commit -qm second; git gc -q
        """,
        mountpoint,
    )
    with (
        closing(sqlite3.connect(mountpoint / "samples.db")) as database,
        netCDF4.Dataset(mountpoint / "output.nc", "w") as dataset,
    ):
        database.execute("CREATE TABLE samples (value, padding)")
        database.executemany("INSERT INTO samples VALUES (1, zeroblob(1000))", [()] * 200)
        database.commit()
        database.execute("PRAGMA cache_size = 10")  # The next transaction spills into the file.
        database.execute("UPDATE samples SET value = 2")

        for name, length in [("time", None), ("lat", 360), ("lon", 720)]:
            dataset.createDimension(name, length)
        variable = dataset.createVariable("temperature", "f4", list(dataset.dimensions))
        for step, field in enumerate(TEMPERATURES):
            variable[step] = field
            dataset.sync()
        point_id = cluster.run_json("sync")["point_id"]
    destination = tmp_path_factory.mktemp("restored")
    cluster.run("restore", "--point", point_id, destination)
    return destination


@pytest.mark.parametrize("name", ["copied", "extracted"])
def test_cp_and_tar_reproduce_the_tree(mountpoint, restored, original, name):
    assert_trees_equal(mountpoint / name, original)
    assert_trees_equal(restored / name, original)
    assert run_shell(f"tar -c --format=posix -C {original} . | tar -d", restored / name) == b""


def test_git_repository_is_intact(restored):
    script = "git fsck --strict; git status --porcelain; git log --format=%s"
    assert run_shell(script, restored / "git") == b"second\nfirst\n"


def test_sqlite_rolls_back_the_transaction_that_was_open_at_the_cut(restored):
    assert (restored / "samples.db-journal").stat().st_size > 100_000
    with closing(sqlite3.connect(restored / "samples.db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT sum(value) FROM samples").fetchall() == [(200,)]


def test_netcdf_file_has_every_flushed_step(restored):
    with netCDF4.Dataset(restored / "output.nc") as dataset:
        assert np.array_equal(dataset["temperature"][:], TEMPERATURES)


def test_unlinked_file_stays_usable_through_its_descriptor(mountpoint):
    (mountpoint / "scratch").mkdir()
    with (mountpoint / "scratch/file").open("wb+", buffering=0) as file:
        shutil.rmtree(mountpoint / "scratch")
        file.write(b"abcdef")
        file.truncate(3)
        assert os.pread(file.fileno(), 10, 0) == b"abc"


def test_touch_sets_one_time_and_keeps_the_other(mountpoint):
    start_time = time.time()
    run_shell("touch -d @1000 touched; touch -a touched", mountpoint)
    status = (mountpoint / "touched").stat()
    assert status.st_mtime == 1000
    assert status.st_atime >= start_time


def test_exchange_is_refused_and_keeps_both_files(mountpoint):
    run_shell("echo 1 > first; echo 2 > second", mountpoint)
    first, second, rename_exchange = bytes(mountpoint / "first"), bytes(mountpoint / "second"), 2

    assert ctypes.CDLL(None, use_errno=True).renameat2(0, first, 0, second, rename_exchange) == -1
    assert ctypes.get_errno() == errno.EINVAL
    assert run_shell("cat first second", mountpoint) == b"1\n2\n"


def test_appends_through_two_hard_links_are_kept(mountpoint):
    run_shell("touch log; ln log log-link", mountpoint)
    paths = mountpoint / "log", mountpoint / "log-link"
    with paths[0].open("ab+", 0) as first, paths[1].open("ab+", 0) as second:
        for index, file in enumerate([first, second] * 3):
            file.write(b"%d" % index)
        assert [os.pread(file.fileno(), 10, 0) for file in (first, second)] == [b"012345"] * 2


def test_base_files_can_be_found_and_changed(create_cluster, tmp_path):
    cluster = create_cluster(senders=0, receivers=0, base_files=2000)
    with start_fidsync("sim", "mount", "-c", cluster.config_path, tmp_path):
        wait_until(tmp_path.is_mount)
        paths = run_shell("find . -type f", tmp_path).decode().split()
        symlink_paths = run_shell("find . -type l", tmp_path).split()
        assert (len(paths), len(symlink_paths)) == (2000 - 2 + 14, 2)  # With the second links.
        data = (tmp_path / paths[0]).read_bytes()
        run_shell(f"echo new >> {paths[0]}; ln {paths[0]} link; mv {paths[0]} moved", tmp_path)
        assert (tmp_path / "link").read_bytes() == data + b"new\n"
        run_shell("rm -r base/run04", tmp_path)
        remaining_paths = {path for path in paths[1:] if not path.startswith("./base/run04/")}
        assert len(remaining_paths) < len(paths) - 1
        assert set(run_shell("find ./base -type f", tmp_path).decode().split()) == remaining_paths
