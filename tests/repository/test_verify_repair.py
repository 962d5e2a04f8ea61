"""The damage that `verify` finds stops pruning."""

import pytest

from fidsync.repository.maintenance.reports import take_reports
from fidsync.repository.retention.policy import prune_points
from tests.recovery.model import Model
from tests.repository.model import KEEP_NOTHING
from tests.repository.test_scrub import list_pack_keys
from tests.support.cli import run_fidsync


@pytest.fixture
def lost_key(repository):
    model = Model(repository)
    model.add_file("file", b"intact")
    model.publish()
    model["file"].write_chunk(0, b"rewritten")
    model.publish()
    repository.store.delete(key := list_pack_keys(repository.store)[-1])
    return key


def run_verify(repository, *options):
    arguments = "--repository", repository.store.url, "--workers", 1
    run_fidsync("verify", *arguments, *options, expected_exit_code=3)


def test_repair_records_a_lost_pack(repository, lost_key):
    run_verify(repository, "--repair")
    assert [damage.object_key for damage in repository.read_manifest().damage] == [lost_key]
    assert prune_points(repository, KEEP_NOTHING) == []


def test_verify_directs_the_scrub_to_a_lost_pack(repository, lost_key):
    run_verify(repository)
    with take_reports(repository.store) as keys:
        assert lost_key in keys
