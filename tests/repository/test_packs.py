"""Packs return what was written, whatever the codec, or raise `CorruptDataError`."""

import contextlib
import random
import subprocess
import sys
from unittest import mock

import numpy as np
import polars as pl
import pytest
import zstandard

from fidsync.errors import CorruptDataError
from fidsync.repository.format.frames import (
    MAX_FRAME_BYTES,
    MalformedFrameError,
    compress_array,
    decode_frame,
)
from fidsync.repository.format.packs import (
    SHARED_FRAME_BYTES,
    encode_pack,
    hash_chunks,
    list_pack_chunks,
    read_chunk_data,
    read_intact_chunks,
)
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from tests.repository.test_encoding import generate_damaged_copies


def generate_array(dtype, length):
    """Return `length` bytes of a smooth series of numbers, from the middle of an item on."""
    steps = np.random.default_rng(length).normal(size=length // np.dtype(dtype).itemsize + 2)
    return (10_000 + steps.cumsum()).astype(dtype).tobytes()[1 : length + 1]


def build_pack(chunks, key="object", offset=0):
    data, lengths = b"".join(chunks), pl.Series("length", map(len, chunks))
    fids = pl.Series("fid", [2**64 - 1, *range(1, len(chunks))], pl.UInt64)
    ranges = pl.DataFrame([fids, lengths]).with_columns(offset=offset)
    locations, pack = encode_pack(key, data, ranges)
    return CHUNKS.conform_rows(ranges.hstack([*locations, hash_chunks(data, lengths)])), pack


def test_pack_returns_chunks_of_any_size_in_any_order(repository):
    generator = random.Random(0)
    lengths = [1, BLOCK_BYTES, 70_000, 70_000, 5, 131_072, 131_071, BLOCK_BYTES, *[999] * 300]
    chunks = [generator.randbytes(length) for length in lengths] + [bytes(BLOCK_BYTES - 3)]
    rows, pack = build_pack(chunks)
    assert len(pack) < 1.001 * sum(lengths)
    repository.store.put("object", pack)
    for indexes in (range(len(chunks)), [200, 0, 0, 5], []):
        data = read_chunk_data(repository.store, rows[pl.Series(indexes, dtype=pl.UInt32)])
        assert data == [chunks[index] for index in indexes]


@pytest.mark.parametrize("dtype", ["<f4", ">f4", "<f8", ">i2"])
def test_arrays_of_any_length_shrink_more_than_with_zstd(repository, dtype):
    chunks = [generate_array(dtype, (128 << 10) + extra) for extra in (0, 1, 2, 7, 12, 127)]
    rows, pack = build_pack(chunks)
    assert len(pack) < 0.95 * len(zstandard.compress(b"".join(chunks), 1))
    repository.store.put("object", pack)
    assert read_chunk_data(repository.store, rows) == chunks


def test_frame_that_blosc_encodes_wrongly_is_not_stored(repository, monkeypatch):
    monkeypatch.setattr(
        "fidsync.repository.format.frames.compress_array",
        lambda data, item_size: compress_array(bytes(data[:-2]) + b"??", item_size),
    )
    rows, pack = build_pack([data := generate_array("f4", 50_000)])
    repository.store.put("object", pack)
    assert read_chunk_data(repository.store, rows) == [data]


def test_text_and_noise_do_not_import_blosc():
    script = """
import numpy, random, sys
from fidsync.repository.format.frames import decode_frame, encode_frames
for data in (random.Random(0).randbytes(1 << 20), open(random.__file__, "rb").read() * 3):
    assert decode_frame(*encode_frames(data, numpy.array([0]))) == data
assert "blosc2" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_slices_are_verified_through_their_whole_chunk(repository):
    data = random.Random(0).randbytes(1000)
    rows, pack = build_pack([data])
    slices = rows[[0, 0, 0]].with_columns(
        chunk_length=1000, offset_in_chunk=pl.Series([990, 0, 995]), length=10
    )
    repository.store.put("object", pack)
    assert read_intact_chunks(repository.store, slices) == [data[990:], data[:10], None]
    repository.store.put("object", pack.replace(data[500:510], bytes(10)))
    assert read_intact_chunks(repository.store, slices) == [None] * 3


def test_missing_pack_does_not_affect_the_others(repository):
    (rows, pack), (lost_rows, _) = build_pack([b"kept"]), build_pack([b"lost"], "lost")
    repository.store.put("object", pack)
    assert read_intact_chunks(repository.store, rows.vstack(lost_rows)) == [b"kept", None]


def test_missing_pack_costs_no_request_per_frame(repository):
    chunks = [random.Random(seed).randbytes(SHARED_FRAME_BYTES) for seed in range(20)]
    (rows, pack), (lost_rows, _) = build_pack(chunks), build_pack(chunks, "lost")
    repository.store.put("object", pack)
    store = mock.Mock(wraps=repository.store)
    assert read_intact_chunks(store, rows.vstack(lost_rows)) == chunks + [None] * len(chunks)
    assert store.get_range.call_count == 2


def test_appends_are_stored_in_small_frames():
    generator = random.Random(0)
    rows, _ = build_pack([generator.randbytes(200) for _ in range(1000)], offset=5000)
    assert rows["frame_length"].max() < 17 << 10


def test_trailer_describes_the_pack_in_few_bytes():
    generator = random.Random(0)
    chunks = [generator.randbytes(generator.randrange(1, 2000)) for _ in range(1000)]
    rows, pack = build_pack(chunks, offset=7)
    listed = list_pack_chunks("object", pack)
    assert listed.equals(rows.select(listed.columns))
    assert len(pack) < rows["length"].sum() + 3 * len(chunks)
    assert zstandard.ZstdDecompressor().stream_reader(pack).read() == b"".join(chunks)
    with pytest.raises(CorruptDataError, match="trailer"):
        list_pack_chunks("object", pack[:-1])


def test_damaged_pack_never_returns_wrong_data(repository, tmp_path):
    chunks = [b"compressible " * 20, random.Random(0).randbytes(100)]
    rows, pack = build_pack(chunks)
    for damaged in generate_damaged_copies(pack, len(pack)):
        (tmp_path / "repository" / "object").write_bytes(damaged)
        with contextlib.suppress(CorruptDataError):
            assert read_chunk_data(repository.store, rows) == chunks


def test_damaged_array_frame_is_decoded_within_bounds():
    frame = compress_array(np.arange(10_000, dtype="f4").tobytes(), 4)
    for damaged in generate_damaged_copies(frame, len(frame)):
        with contextlib.suppress(MalformedFrameError):
            assert len(decode_frame(damaged)) <= MAX_FRAME_BYTES


@pytest.mark.parametrize("compress", [zstandard.compress, lambda data: compress_array(data, 4)])
def test_decompression_bomb_is_refused(repository, compress):
    rows, _ = build_pack([b"\0"])
    bomb = compress(b"bomb" * BLOCK_BYTES)
    repository.store.put("object", bomb)
    with pytest.raises(CorruptDataError, match="exceeds"):
        read_chunk_data(repository.store, rows.with_columns(frame_length=len(bomb)))
