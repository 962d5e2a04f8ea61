"""Open bugs of the repository and of its documented readers."""

import contextlib

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.redundancy import get_copy_key
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.repository.model import list_runs
from tests.repository.test_mass_changes import NOW_NS, OLD_NS, Tree


@parametrize_trigger("is_newest", "the loss of the newest manifest silently undoes its commit")
def test_lost_manifest_does_not_undo_a_publication(model, is_newest):
    model.publish()
    model.add_file("file")
    point_id, store = model.publish(), model.repository.store
    key = get_manifest_key(model.repository.read_manifest().sequence)
    if not is_newest:
        model.repository.add_hold("later", point_id)
    store.delete_objects([key, get_copy_key(key)])
    with check_promise(), contextlib.suppress(FidsyncError):  # The loss may be reported instead.
        assert Repository.open(store.url).read_manifest().last_point_id == point_id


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


@parametrize_trigger("is_cached", "rows in memory hide the loss of their run from lookups")
def test_lookup_fails_after_the_loss_of_its_run(model, is_cached):
    model.publish()
    repository, store = model.repository, model.repository.store

    def read_root():
        repository.open_view(repository.read_manifest(), None).read_inodes(BitMap64([ROOT_FID]))

    if is_cached:
        read_root()
    for run in list_runs(repository):
        store.delete_objects([run.object_key, get_copy_key(run.object_key)])
    with check_promise(pytest.fail.Exception), pytest.raises(ObjectMissingError):
        read_root()
