"""`HashRanges`, checked against the bytes of each file."""

import itertools
import random
from unittest import mock

import polars as pl
import pytest
from blake3 import blake3

from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import HashRanges
from fidsync.receiver import extents
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.store.base import HASH_BYTES
from tests.repository.model import Window, read_table
from tests.repository.test_patches import Files, change_file, create_ranges

FILE_COUNT = 6
MAX_READ_AMPLIFICATION = 3


def generate_ranges(generator, chunks):
    """Return sorted, disjoint ranges within one block each. Many have the bounds of a chunk."""
    rows = []
    for fid in generator.sample(range(FILE_COUNT + 1), generator.randint(1, FILE_COUNT)):
        stored = [row for row in chunks if row["fid"] == fid]
        bounds = {0, BLOCK_BYTES, BLOCK_BYTES + 500}
        for row in stored:
            for offset in (row["offset"], row["offset"] + row["length"]):
                bounds.update(generator.choice([[], [offset], [offset], [offset + 1]]))
        bounds = sorted(bounds)
        rows += [(fid, a, b - a) for a, b in itertools.pairwise(bounds) if generator.random() < 0.7]
    flags = pl.Series([generator.random() < 0.2 for _ in rows], dtype=pl.Boolean)
    return create_ranges(sorted(rows)).with_columns(is_damaged=flags)


def classify_range(chunks, fid, start, length, is_damaged):
    """Return how the range gets its hash, if at all, and the end of its stored data."""
    parts = [
        (max(row["offset"], start), end, row["chunk_length"] or row["length"])
        for row in chunks
        if row["fid"] == fid
        if max(row["offset"], start) < (end := min(row["offset"] + row["length"], start + length))
    ]
    if not parts:
        return "empty", None
    end = parts[-1][1]
    if parts == [(start, end, end - start)] and not is_damaged:
        return "known", end
    used_bytes, read_bytes = sum(b - a for a, b, _ in parts), sum(part[2] for part in parts)
    is_read = is_damaged or read_bytes <= MAX_READ_AMPLIFICATION * used_bytes
    return "read" if is_read else "expensive", end


@pytest.mark.parametrize("seed", range(3))
def test_hashes_equal_those_of_the_stored_bytes(repository, monkeypatch, seed):
    monkeypatch.setattr(extents, "_MAX_READ_AMPLIFICATION", MAX_READ_AMPLIFICATION)
    monkeypatch.setattr(
        extents, "_hash_stored_data", spy := mock.Mock(wraps=extents._hash_stored_data)
    )
    generator, files, all_classes = random.Random(seed), Files(repository), set()
    for _ in range(6):
        files.open_window()
        for fid in range(FILE_COUNT):
            change_file(files, fid, generator)
        files.write_rows()
        files.publish()
    plan_id = Window(repository).plan_id
    chunks = read_table(repository.open_plan_view(plan_id), CHUNKS).to_dicts()
    for _ in range(40):
        ranges, expected, expected_reads = generate_ranges(generator, chunks), [], []
        for row in ranges.rows():
            (fid, start, _, _), (name, end) = row, classify_range(chunks, *row)
            all_classes.add(name)
            expected_reads += [row] * (name == "read")
            if name in ("known", "read"):
                digest = blake3(files.contents[fid][start:end]).digest(HASH_BYTES)
                expected.append((fid, start, end - start, digest))
        spy.reset_mock()
        reply = extents.hash_ranges(repository, HashRanges(encode_frame(ranges), plan_id=plan_id))
        assert sorted(decode_frame(reply).rows()) == expected
        assert [row for call in spy.call_args_list for row in call.args[2].rows()] == expected_reads
    assert all_classes == {"empty", "known", "read", "expensive"}
