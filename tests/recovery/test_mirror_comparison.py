"""`mirror --check` finds the writes of other programs, and only those."""

import json
import os
import shutil

import pytest

from fidsync.recovery.destination.index import open_index
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.repository.format.tables import BLOCK_BYTES
from tests.recovery.test_selection import output  # noqa: F401
from tests.support.trees import read_tree


@pytest.fixture
def mirror_path(model, run_command, output):  # noqa: F811
    model.add_sample_tree()
    model.publish()
    run_command("mirror", "--once", "--workers=1", output)
    return output


@pytest.mark.parametrize("has_signatures", [True, False])
def test_updated_mirror_equals_its_point(model, run_command, mirror_path, has_signatures):
    model.rename("hard-link", "run/renamed-link")
    for _ in range(3):
        point_id = model.publish()
        run_command("mirror", "--once", "--workers=1", mirror_path)
        model.mutate_randomly(15)
    if not has_signatures:
        with open_index(get_default_index_path(mirror_path)) as index:
            index.connection.execute("UPDATE signatures SET signature = 0 WHERE fid % 8 > 0")
            index.connection.commit()
    assert f"equals point {point_id}" in run_command("mirror", "--check", mirror_path).stdout


def overwrite_byte(path, offset):
    """Keep the size and the modification time."""
    status = path.stat()
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_differences_are_named_and_stay(run_command, mirror_path):
    overwrite_byte(mirror_path / "hard-link", 2 * BLOCK_BYTES)
    overwrite_byte(mirror_path / "sparse", BLOCK_BYTES)
    os.setxattr(mirror_path / "run/tool", "user.job", b"1")
    (mirror_path / "fifo").chmod(0o666)
    (mirror_path / "run/read-only").chmod(0o755)
    shutil.rmtree(mirror_path / "run/read-only")
    (mirror_path / "job-output").write_bytes(b"data")
    expected = read_tree(mirror_path)
    result = run_command("mirror", "--check", "--json", mirror_path, expected_exit_code=3)
    assert json.loads(result.stdout) == {
        "modified_files": [".", "fifo", "hard-link", "run", "run/output", "run/tool", "sparse"],
        "missing_files": ["run/read-only"],
        "unexpected_files": ["job-output"],
    }
    assert read_tree(mirror_path) == expected
