"""Open bugs of `restore --deleted-since`."""

import errno
import os

import pytest

from fidsync.recovery.restore import procedure as restore
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.test_deleted_history import (  # noqa: F401
    interrupt_before_second_version,
    interrupt_merge,
    run_restore,
)
from tests.recovery.test_selection import SINCE_START, read_files


@parametrize_trigger("has_later_deletion", "each point's files use the same staging directory")
def test_repeated_command_keeps_the_staged_files_of_any_point(
    model, run_command, output, monkeypatch, has_later_deletion
):
    names = ["earlier", "later"] if has_later_deletion else ["earlier"]
    for name in names:
        model.add_file(name, b"data")
    model.publish()
    for name in names:
        model.unlink(name)
        model.publish()
    merge_directory = restore.merge_directory

    def fail_earlier_merge(source, *arguments, **options):
        if "earlier" in os.listdir(source):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return merge_directory(source, *arguments, **options)

    arguments = "restore", "--workers=1", SINCE_START, output
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(restore, "merge_directory", fail_earlier_merge)
        run_command(*arguments)
    [staged_path] = output.glob(".*/tree/earlier")
    with staged_path.open() as staged_file:  # Its inode number is not reused while it is open.
        run_command(*arguments)
        assert read_files(output) == dict.fromkeys(names, "data")
        with check_promise():
            assert os.path.samestat(os.fstat(staged_file.fileno()), (output / "earlier").stat())


@parametrize_trigger("is_pruned", "an interrupted command holds only one of its points")
def test_repeated_command_keeps_all_its_points(
    model,
    run_restore,  # noqa: F811
    interrupt_merge,  # noqa: F811
    is_pruned,
):
    point_id = interrupt_before_second_version(model, interrupt_merge)
    if is_pruned and point_id not in model.repository.read_manifest().holds.values():
        model.prune_points(point_id)
    files, _ = run_restore(SINCE_START, expected_exit_code=3 * is_pruned)
    with check_promise():
        assert files == {"later": "data", "result": "version 2"}
