"""Coalescing of appended extents, checked against the bytes of each file at each point."""

import random
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.repository.format.pending import PendingFiles, PendingState
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.maintenance import coalesce
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.retention.policy import prune_points
from tests.repository.model import KEEP_NOTHING, Window, list_runs, read_state, read_table


def claim_runs(repository, runs):
    return CompactionJob.claim(repository, lambda *_: Merge(runs, 2), None)


def coalesce_runs(job):
    job.execute(lambda rows, _: (rows, 0), threading.Event(), coalesces=True)


def coalesce_table(repository):
    coalesce_runs(claim_runs(repository, list_runs(repository)))
    with repository.open_point() as view:
        return read_table(view, CHUNKS)


def append_lines(repository, offsets, length=200):
    window = Window(repository)
    for offset in offsets:
        window.set_chunk(1, offset, random.Random(offset).randbytes(length))
    window.publish()


def read_files(repository, view):
    files = {}
    for (fid, offset), data in read_state(repository, view).chunks.items():
        assert offset == len(files.setdefault(fid, b"")), "extents overlap or leave a hole"
        files[fid] += data
    return files


def change_file(window, fid, content, base_rows, generator):
    """Append, replace or truncate as a sender does. Return the new content."""
    action = generator.random()
    if action < 0.1 and content:
        size = generator.randrange(1, len(content) + 1)
        for row in base_rows:
            offset, length = row["offset"], min(row["length"], size - row["offset"])
            row |= {"chunk_length": row["chunk_length"] or row["length"], "offset_in_chunk": 0}
            location = row | {"length": length, "resets_file": False} if length > 0 else None
            window.set_chunk(fid, offset, content[offset:size][:length] or None, location=location)
        return content[:size]
    content = b"" if action < 0.2 else content
    for _ in range(generator.randint(1, 3)):
        data = generator.randbytes(generator.randint(8, 12))
        window.set_chunk(fid, len(content), data, resets_file=not content)
        content += data
    return content


@pytest.mark.parametrize("seed", range(2))
def test_coalescing_commutes_with_writers_and_other_runs(repository, monkeypatch, seed):
    monkeypatch.setattr(coalesce, "GROWTH_FACTOR", 2)
    generator, files, expected = random.Random(seed), dict.fromkeys(range(6), b""), {}
    for _ in range(20):
        window = Window(repository)
        base_rows = read_table(repository.open_plan_view(window.plan_id), CHUNKS)
        files = expected[window.point_id] = {
            fid: change_file(window, fid, content, base_rows.filter(fid=fid).to_dicts(), generator)
            for fid, content in files.items()
        }
        if len(runs := list_runs(repository)) > 3:  # After the writer has read its base.
            coalesce_runs(claim_runs(repository, generator.sample(runs, generator.randint(2, 4))))
        window.publish(is_held=generator.random() < 0.15)
        prune_points(repository, KEEP_NOTHING)
        for point in repository.list_points():
            view = repository.open_view(repository.read_manifest(), point.point_id)
            assert read_files(repository, view) == expected[point.point_id]
    assert coalesce_table(repository)["length"].max() > 12


def test_retained_extents_are_colocated_and_pruned_ones_are_merged(repository):
    for offset in range(0, 2000, 200):
        append_lines(repository, [offset])
    rows = coalesce_table(repository)
    assert (rows.height, rows["pack_key"].n_unique()) == (10, 1)
    assert coalesce_table(repository).equals(rows)
    prune_points(repository, KEEP_NOTHING)
    assert coalesce_table(repository)["length"].to_list() == [2000]


def test_merged_row_has_the_newest_point_id_and_its_reset_does_not(repository):
    window = Window(repository)
    window.set_chunk(1, 0, bytes(200), resets_file=True)
    window.set_chunk(1, BLOCK_BYTES, b"second block")
    window.publish()
    append_lines(repository, range(200, 2000, 200))
    prune_points(repository, KEEP_NOTHING)
    assert coalesce_table(repository)["length", "point_id"].rows() == [(2000, 2), (12, 1)]


def test_growing_file_is_rewritten_a_bounded_number_of_times(repository):
    size, step = BLOCK_BYTES * 9 // 8, BLOCK_BYTES // 24 // 256 * 256
    for offset in range(0, size, step):
        append_lines(repository, range(offset, offset + step, 256), 256)
        prune_points(repository, KEEP_NOTHING)
        rows = coalesce_table(repository)
    assert rows["length"][0] == BLOCK_BYTES
    assert repository.read_manifest().totals.repacked_bytes < 3 * size


@pytest.mark.parametrize("obstacle", ["pending", "damaged"])
def test_pending_or_damaged_file_keeps_its_rows(repository, obstacle):
    append_lines(repository, range(0, 2000, 200))
    if obstacle == "pending":
        pending = PendingState(later=PendingFiles(fids=BitMap64([1])))
        repository.chain.commit(lambda manifest: replace(manifest, pending=pending))
    else:
        next(Path(repository.store.url).rglob("*.pack")).unlink()
    assert coalesce_table(repository).height == 10
