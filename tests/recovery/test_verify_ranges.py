"""The full check gives its leader no work or state for each file."""

import random
from typing import NamedTuple
from unittest import mock

import pytest

from fidsync.encoding import encode_json
from fidsync.recovery.verification import checkpoint, links
from fidsync.recovery.verification.tasks import run_divisible_tasks
from fidsync.recovery.workers import WorkerPool
from tests.recovery.test_verify import verify_backup


class Span(NamedTuple):
    start: int
    end: int


class Division(NamedTuple):
    parts: list[Span]


def divide_span(span):
    middle = (span.start + span.end) // 2
    return Division([Span(span.start, middle), Span(middle, span.end)] * (middle > span.start))


def test_divided_tasks_are_yielded_in_order():
    generator, spans = random.Random(1), [Span(0, 1)]
    for _ in range(300):
        spans.append(Span(spans[-1].end, spans[-1].end + generator.choice([1] * 20 + [2, 100])))
    results = run_divisible_tasks(WorkerPool(1), divide_span, spans)
    assert [span for span, _ in results] == [Span(i, i + 1) for i in range(spans[-1].end)]


def add_scattered_files(model, count):
    """Return FIDs of different buckets."""
    fids = []
    for index in range(count):
        model._last_fid += 1 << 16
        fids.append(model.add_file(f"file-{len(model.nodes)}-{index}"))
    return fids


def test_intact_files_need_no_search_and_no_state(model, tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(links, "search_buckets", mock.Mock(side_effect=AssertionError))
    model.add_sample_tree()
    sizes = []
    for count in (1, 500):
        add_scattered_files(model, count)
        model.publish()
        path = tmp_path / str(count)
        assert verify_backup(model, checkpoint=path).is_intact
        saved = checkpoint.CheckpointFile(path, model.repository.store).read_checkpoint()
        sizes.append(len(encode_json(saved.tree_check)))
    assert sizes[0] == sizes[1]


@pytest.mark.parametrize("max_inode_count", [1, 10**9])
def test_inconsistent_links_are_found_in_any_number_of_searches(
    model, monkeypatch, max_inode_count
):
    monkeypatch.setattr(links, "MAX_SEARCHED_INODE_COUNT", max_inode_count)
    monkeypatch.setattr(links, "search_buckets", search := mock.Mock(wraps=links.search_buckets))
    fids = add_scattered_files(model, 400)
    model.publish()
    for fid in fids[:30]:
        model.nodes[fid].link_count = fid % 2 * 2
    for fid in fids[30:50]:
        del model.nodes[fid]
    model.entries = {key: fid for key, fid in model.entries.items() if fid not in fids[50:60]}
    model.publish_verbatim()
    verification = verify_backup(model)
    assert {problem.description: problem.inode_count for problem in verification.problems} == {
        "link count differs from the number of entries": 30,
        "entry has no inode": 20,
    }
    assert verification.orphan_inode_count == 10
    assert (search.call_count > 1) == (max_inode_count == 1)


def test_checkpoint_in_the_repository_moves_to_new_keys(model, monkeypatch):
    """A versioned bucket keeps each overwrite of a key."""
    store, keys = model.repository.store, set()
    location = checkpoint.CheckpointObject(store, "verify/state")
    saved = checkpoint.Checkpoint(repository_id="", point_id=None)
    for hour in range(3):
        saved.save_time = hour * 3600
        monkeypatch.setattr(checkpoint, "time", mock.Mock(time=lambda: saved.save_time))
        location.write_checkpoint(saved)
        assert location.read_checkpoint() == saved
        [key] = set(store.list_keys("verify/")) - {location.marker_key}
        keys.add(key)
    assert len(keys) == 3
    location.delete_checkpoint()
    assert not store.list_keys("verify/")
