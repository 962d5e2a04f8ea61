import functools
import itertools
import os
import shutil
import subprocess

import pytest

from fidsync.failback.rsync import list_rsync_filters
from fidsync.patterns import Matcher, compile_patterns
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import empty_cluster, isolate_index  # noqa: F401
from tests.test_runbook import Runbook

DIRECTORY_NAMES = [b"a", b"b", b"d.tmp"]
FILE_NAMES = [b"f", b"x.tmp", b"*", b"a b", b"\\", b"#", b"\xff\n", b"[x"]


@pytest.mark.skipif(not shutil.which("rsync"), reason="requires rsync")
@pytest.mark.parametrize(
    "patterns",
    [
        ["*.tmp", "!/a/x.tmp"],
        ["/a/*", "!/a/b", "f"],
        ["a/b", "*.tmp/"],
        ["a/**/f", "**/b/x.*"],
        ["/b/**", "!f"],
        ["/a**p", "/?/[!a-e]", "[[]x"],
        ["\\*", "a\\ b", "\\\\", "\\#", "\udcff\n", "\\[x"],
    ],
)
def test_rsync_keeps_exactly_the_excluded_files(patterns, tmp_path):
    paths, expected = set(), set()
    for depth in range(4):
        for names in itertools.product(DIRECTORY_NAMES, repeat=depth):
            for root in (b"live", b"source"):
                os.makedirs(os.path.join(bytes(tmp_path), root, *names))
            matcher = functools.reduce(Matcher.enter_directory, names, compile_patterns(patterns))
            for name in FILE_NAMES:
                paths.add(path := os.path.join(bytes(tmp_path), b"source", *names, name))
                os.mknod(path)
                if matcher.matches_name(name):
                    expected.add(path)
    command = ["rsync", "-r", "--delete", "--from0", "--filter=merge -", "live/", "source/"]
    filters = b"\0".join(list_rsync_filters(patterns))
    subprocess.run(command, input=filters, cwd=tmp_path, check=True)
    assert set(filter(os.path.exists, paths)) == expected


@pytest.mark.skipif(not shutil.which("rsync") or os.geteuid(), reason="requires rsync and root")
def test_runbook_replaces_lost_stripes_and_keeps_excluded_data(empty_cluster, tmp_path):  # noqa: F811
    """`mount` stands for a source whose storage server was rolled back."""
    with SimulatorClient(empty_cluster.config) as client:
        client.mkdir("/run")
    live, mount = tmp_path / "live", tmp_path / "mount"
    for root, data in [(live, b"first, last"), (mount, b"\0\0\0\0\0, last")]:
        (root / "run").mkdir(parents=True)
        (root / "run/file").write_bytes(data)
        os.utime(root / "run/file", (1, 1))
    (live / "run/ excluded\n*").touch(0)
    (mount / "run/ excluded\n*").write_bytes(b"only copy")
    for root in (live, mount):
        for name in ("separated", "joined"):
            (root / "run" / name).write_bytes(b"equal")
        os.link(root / "run/joined", root / "joined-link")
    (live / "#separated link\n").write_bytes(b"equal")
    os.link(mount / "run/separated", mount / "#separated link\n")
    for path in (live / "run/separated", live / "#separated link\n", mount / "run/separated"):
        os.utime(path, (1, 1))
    (mount / "run/scratch.tmp").mkdir()
    (mount / "run/scratch.tmp/part").write_bytes(b"only copy")
    (live / "run/scratch.tmp").write_bytes(b"output")
    empty_cluster.update_settings({"paths": {"exclude": ["*.tmp"]}})
    with Runbook(tmp_path) as runbook:
        runbook.select_cluster(empty_cluster)
        runbook.run_next_block("A source filled by other means", LIVE=live, MOUNT=mount)
    assert (mount / "run/file").read_bytes() == b"first, last"
    assert (mount / "run/ excluded\n*").read_bytes() == b"only copy"
    assert not (mount / "run/separated").samefile(mount / "#separated link\n")
    assert (mount / "run/joined").samefile(mount / "joined-link")
    assert (mount / "run/scratch.tmp").read_bytes() == b"output"
    [moved_path] = mount.glob("fidsync-unreplicated-*/run/scratch.tmp/part")
    assert moved_path.read_bytes() == b"only copy"
