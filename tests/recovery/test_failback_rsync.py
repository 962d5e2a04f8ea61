import functools
import itertools
import os
import shutil
import subprocess

import pytest

from fidsync.patterns import Matcher, compile_patterns
from fidsync.recovery.failback.rsync import list_rsync_filters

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
