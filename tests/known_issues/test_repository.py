"""Open bugs of the repository, of `verify` and of the documented readers."""

import contextlib
import errno
import os
from pathlib import Path

from fidsync.errors import FidsyncError
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import MediaError
from fidsync.repository.store.redundancy import get_copy_key
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.repository.test_format import read_as_documented
from tests.repository.test_mass_changes import NOW_NS, OLD_NS, Tree


def fail_reads(monkeypatch, pattern, error_number):
    """Fail each read of a whole object whose path matches `pattern`."""
    original = Path.read_bytes

    def read_bytes(path):
        if path.match(pattern):
            raise OSError(error_number, os.strerror(error_number))
        return original(path)

    monkeypatch.setattr(Path, "read_bytes", read_bytes)


@parametrize_trigger("is_newest", "the loss of the newest manifest silently undoes its commit")
def test_lost_manifest_does_not_undo_a_hold(model, run_command, is_newest):
    point_id, store = model.publish(), model.repository.store
    run_command("hold", "audit")
    key = get_manifest_key(model.repository.read_manifest().sequence)
    if not is_newest:
        run_command("hold", "later")
    store.delete_objects([key, get_copy_key(key)])
    with check_promise(), contextlib.suppress(FidsyncError):  # The loss may be reported instead.
        assert Repository.open(store.url).read_manifest().holds.get("audit") == point_id


@parametrize_trigger("is_second", "an unreadable second copy of a manifest blocks all commits")
def test_commit_needs_one_readable_manifest_copy(model, run_command, monkeypatch, is_second):
    point_id = model.publish()
    key = get_manifest_key(model.repository.read_manifest().sequence)
    fail_reads(monkeypatch, f"repository/{get_copy_key(key) if is_second else key}", errno.EIO)
    with check_promise(MediaError):
        run_command("hold", "audit")
    assert model.repository.read_manifest().holds == {"audit": point_id}


@parametrize_trigger("is_excluded", "the documented `extract_file` writes zeros for excluded data")
def test_documented_reader_returns_no_wrong_data(model, monkeypatch, is_excluded):
    model.add_file("included", b"data")
    model.add_file("file", b"data")
    if is_excluded:
        model["file"].data_version, model["file"].chunks = None, {}
    model.publish()
    root = Path(model.repository.store.url)
    assert read_as_documented(root, b"/included", monkeypatch)[1] == b"data"
    data = None
    with contextlib.suppress(Exception):  # The recipe may omit or refuse the file.
        _, data = read_as_documented(root, b"/file", monkeypatch)
    with check_promise():
        assert data in (None, b"data")


@parametrize_trigger("keeps_header", "automatic holds compare only the first 4 KiB of a file")
def test_mass_overwrite_holds_the_clean_point(model, keeps_header):
    tree, header_bytes = Tree(model.repository, other_entry_count=0), 4096
    files = tree.create_files(b"ocean", 400)
    for file in files:
        tree._write_file(file, tree.random.randbytes(4 * header_bytes), OLD_NS)
    point_id = tree.publish()
    for file in files:
        header = file.data[: header_bytes * keeps_header]
        tree._write_file(file, header + tree.random.randbytes(len(file.data) - len(header)), NOW_NS)
    tree.publish()
    tree.apply_retention()
    with check_promise():
        assert point_id in model.repository.read_manifest().holds.values()
