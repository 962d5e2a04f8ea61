"""Maintenance frees the copy that release 0.3 made of each retained version of a block."""

import random
from unittest import mock

import polars as pl
import pytest
from msgspec.structs import replace

from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.runs import RunWriter, read_pack_usage
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance import duplicates
from fidsync.repository.maintenance.repack import write_pack
from fidsync.repository.query.scanner import sort_versions
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.redundancy import put_redundant
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, list_runs
from tests.repository.test_patches import Files

VERSION_COUNT = 12


def add_coalesced_run(repository, versions, tombstones=()):
    """Store `versions`, which map point IDs to the data at offset 0, as that release would."""
    data, columns = b"".join(versions.values()), {"length": map(len, versions.values())}
    rows = CHUNKS.conform_rows(
        pl.DataFrame(columns | {"point_id": versions.keys()}).with_columns(fid=1, offset=0)
    )
    locations, _ = write_pack(repository.store, 1, data, rows)
    rows = rows.with_columns(*locations, hash_chunks(data, rows["length"]))
    deleted = pl.DataFrame(list(tombstones), ["offset", "point_id"], orient="row")
    if deleted.height:
        rows = rows.vstack(CHUNKS.conform_rows(deleted.with_columns(fid=1, deleted=True)))
    writer = RunWriter(CHUNKS)
    writer.write_rows(sort_versions(CHUNKS, rows))
    run, data = writer.finish_run(generate_key(1, "parquet"))
    put_redundant(repository.store, run.object_key, data)
    run = replace(run, epoch=1, level=2)
    repository.chain.commit(lambda manifest: repository.catalog.add_runs(manifest, [run], 1))


def publish_versions(repository, generator):
    files, content = Files(repository), bytearray(generator.randbytes(20_000))
    for _ in range(VERSION_COUNT):
        content += generator.randbytes(generator.choice([0, 1000]))
        for offset in generator.sample([0, 4, 8, 9000, len(content) - 4], generator.randint(0, 2)):
            content[offset : offset + 4] = generator.randbytes(4)
        window = Window(repository)
        window.publish(is_held=generator.random() < 0.4)
        files.points[window.point_id] = {
            1: bytes(content[: generator.choice([None, None, 15_000])])
        }
    return files, {point_id: contents[1] for point_id, contents in files.points.items()}


def measure_live_bytes(repository):
    usage = pl.concat(read_pack_usage(repository.store, run) for run in list_runs(repository))
    return usage["live_bytes"].sum()


@pytest.mark.parametrize("seed", range(6))
def test_copies_are_freed_and_every_point_keeps_its_bytes(repository, seed):
    generator = random.Random(seed)
    files, versions = publish_versions(repository, generator)
    keys = [(offset, point_id) for offset in (4, 8, 12, 9004) for point_id in versions]
    add_coalesced_run(repository, versions, generator.sample(keys, 12))
    files.check_points()
    create_maintenance(repository).reclaim_space()
    # The present version is not divided, because the next window may replace its key.
    kept_lengths = {max(map(len, versions.values())), len(versions[VERSION_COUNT])}
    assert measure_live_bytes(repository) < 1.05 * sum(kept_lengths)
    files.check_points()

    files.contents = {1: versions[VERSION_COUNT]}
    files.publish_writes([(1, 6, b"patch")])
    prune_points(repository, KEEP_NOTHING)
    with mock.patch.object(duplicates, "read_movable_chunks", None):  # Each run is searched once.
        create_maintenance(repository).reclaim_space()
    files.check_points()


def test_version_stays_whole_if_another_run_can_have_a_row_in_its_lifetime(repository):
    files, versions = publish_versions(repository, random.Random(0))
    add_coalesced_run(repository, {6: versions.pop(6)}, [(4, 6), (8, 6), (12, 6)])
    add_coalesced_run(repository, versions)
    other_run, run = list_runs(repository)
    repository.chain.commit(
        lambda manifest: replace(manifest, inline_runs=[replace(other_run, level=3), run])
    )
    create_maintenance(repository).reclaim_space()
    files.check_points()


def test_tombstone_of_an_earlier_point_does_not_hide_a_slice(repository):
    files, data = Files(repository), random.Random(0).randbytes(20_000)
    versions = {1: b"old " + data, 3: b"new " + data}
    for point_id in (1, 1, 3):
        files.points[Window(repository).publish().last_point_id] = {1: versions[point_id]}
    add_coalesced_run(repository, versions, [(3, 2)])
    with mock.patch(
        "fidsync.repository.maintenance.versions.VersionFilter.drop_tombstones"
    ) as drop:
        drop.side_effect = lambda rows, _: rows  # As if a lower level had older rows.
        create_maintenance(repository).reclaim_space()
    files.check_points()
