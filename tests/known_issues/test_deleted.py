"""Open bugs of `restore --deleted-since`."""

import errno
import os

import pytest

from fidsync.recovery.restore import procedure as restore
from tests.known_issues.support import check_promise, parametrize_trigger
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
