"""Mutated input to the parsers of format 2 gives the original value or a clear error.

Behind a recomputed checksum any value is acceptable, but a crash or another exception is not.
FIDSYNC_FUZZ_SEEDS selects the seeds, as START:END.
"""

import contextlib
import os
import random
import zlib

import msgspec
import numpy as np
import polars as pl
import pytest
import zstandard
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format import runs
from fidsync.repository.format.envelope import decode_manifest
from fidsync.repository.format.fid_sets import FidSetReader
from fidsync.repository.format.frames import (
    MAX_FRAME_BYTES,
    MalformedFrameError,
    compress_array,
    decode_frame,
)
from fidsync.repository.format.lookup_blocks import BLOCK_ROWS, BlockIndex
from fidsync.repository.format.manifest import Reference, get_manifest_key
from fidsync.repository.format.packs import (
    encode_pack,
    hash_chunks,
    list_pack_chunks,
    read_intact_chunks,
)
from fidsync.repository.format.sections import Section
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.maintenance.ledger import (
    PACKS_SCHEMA,
    Ledger,
    LedgerInvalidError,
    LedgerState,
)
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.store.base import HASH_BYTES, compute_checksum
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.keyring import Keyring
from tests.faults.simulation.store import MemoryStore
from tests.repository.model import History
from tests.repository.test_lookups import generate_value

SEEDS = range(*map(int, os.environ.get("FIDSYNC_FUZZ_SEEDS", "0:60").split(":")))
FIDS = np.arange(1, BLOCK_ROWS + 1, dtype=np.uint64) * 3


def generate_mutations(original):
    yield b""
    for generator in map(random.Random, SEEDS):
        data = bytearray(original)
        for _ in range(generator.choice([1, 1, 2, 8])):
            distance = min(generator.randrange(40), len(data))  # Most fields are near an end.
            start = generator.choice(
                [distance, len(data) - distance, generator.randint(0, len(data))]
            )
            length = generator.choice([1, 1, 2, 4, 8])
            value = generator.choice([bytes(length), b"\xff" * length, generator.randbytes(length)])
            match generator.randrange(8):
                case 0:
                    del data[start:]
                case 1:
                    del data[start : start + length]
                case 2:
                    data[start:start] = value
                case 3 | 4 if start < len(data):
                    data[start] ^= 1 << generator.randrange(8)
                case _:
                    data[start : start + length] = value
        yield bytes(data)


def mutate_object(store, key):
    """Replace an object with each of its mutations in turn, and then with the original."""
    original = store.get(key)
    for data in generate_mutations(original):
        store.put(key, data)
        yield data
    store.put(key, original)


@pytest.fixture
def store():
    return MemoryStore()


@pytest.mark.parametrize("item_size", [None, 2, 8])
def test_frame_is_decoded_within_bounds(item_size):
    data = np.arange(1024.0).tobytes()
    frame = compress_array(data, item_size) if item_size else zstandard.compress(data)
    assert decode_frame(frame) == data
    for mutation in generate_mutations(frame):
        with contextlib.suppress(MalformedFrameError):
            assert len(decode_frame(mutation)) <= MAX_FRAME_BYTES


def test_pack_returns_no_wrong_trailer_or_chunk(store):
    parts = [b"line\n" * 50, np.arange(20_000.0).tobytes(), b"x"]
    ranges = pl.DataFrame({"fid": FIDS[:3], "offset": 0, "length": list(map(len, parts))})
    locations, pack = encode_pack("pack", data := b"".join(parts), ranges)
    chunks = CHUNKS.conform_rows(ranges.hstack([*locations, hash_chunks(data, ranges["length"])]))
    store.put("pack", pack)
    expected_rows = list_pack_chunks("pack", pack).rows()
    for mutation in mutate_object(store, "pack"):
        with contextlib.suppress(CorruptDataError):
            assert list_pack_chunks("pack", mutation).rows() == expected_rows
        for actual, expected in zip(read_intact_chunks(store, chunks), parts, strict=True):
            assert actual in (expected, None)


@pytest.fixture(params=[CHUNKS, ENTRIES, INODES], ids=lambda table: table.name)
def table(request):
    return request.param


@pytest.fixture
def run(store, table, monkeypatch):
    """A run with one lookup block and no second copy."""
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    generator, writer = random.Random(0), runs.RunWriter(table)
    columns = {
        name: [generate_value(generator, dtype) for _ in FIDS] if not dtype.is_integer() else FIDS
        for name, dtype in table.schema.items()
        if dtype != pl.Boolean
    }
    writer.write_rows(table.conform_rows(pl.DataFrame(columns)))
    run, data = writer.finish_run("run")
    store.put("run", data)
    return run


def search_run(store, table, run):
    """The first search misses, so that the second one uses the filter."""
    reader = Scanner(store).blocks
    for fids in (FIDS + 1, FIDS):
        ranges = KeyRanges.from_fids(table, fids)
        frames = list(reader.search_runs(table, [(run, slice(None))], ranges))
    return [row for frame in frames for row in frame.rows()]


def test_lookup_returns_no_wrong_row(store, table, run):
    assert len(expected_rows := search_run(store, table, run)) == len(FIDS)
    original, start = store.get("run"), int(read_index(store, run).offsets[0])
    for mutation in generate_mutations(original[start : -run.footer_length]):
        store.put("run", original[:start] + mutation)
        with contextlib.suppress(CorruptDataError):
            assert search_run(store, table, run) == expected_rows


def read_index(store, run):
    return BlockIndex.decode(store.get_range("run", run.block_index.offset, run.block_index.length))


@pytest.mark.parametrize("table", [CHUNKS], ids=["chunks"])
@pytest.mark.parametrize("name", ["block_index", "key_filter", "pack_usage"])
def test_section_with_a_valid_checksum(store, table, run, name):
    original, section = store.get("run"), getattr(run, name)
    for mutation in generate_mutations(original[section.offset :][: section.length]):
        store.put("run", original + mutation)
        fields = {name: Section(len(original), len(mutation), compute_checksum(mutation))}
        with contextlib.suppress(CorruptDataError):
            assert runs.read_pack_usage(store, replace(run, **fields)).width == 3
            search_run(store, table, replace(run, **fields))


@pytest.mark.parametrize("is_compressed", [False, True])
def test_lookup_block_with_a_valid_checksum(store, table, run, is_compressed):
    index = read_index(store, run)
    frame = store.get("run")[index.offsets[0] + 4 : index.offsets[1]]
    for mutation in generate_mutations(frame if is_compressed else zstandard.decompress(frame)):
        block = mutation if is_compressed else zstandard.compress(mutation)
        block = zlib.crc32(block, index.seed).to_bytes(4, "little") + block
        data = BlockIndex(index.seed, np.array([0, len(block)], "<u4"), index.keys).encode()
        store.put("run", block + data)
        section = Section(len(block), len(data), compute_checksum(data))
        with contextlib.suppress(CorruptDataError):
            rows = search_run(store, table, replace(run, block_index=section, key_filter=None))
            assert {row[0] for row in rows} <= set(FIDS.tolist())


@pytest.mark.parametrize("has_valid_checksum", [False, True])
def test_fid_set_is_intact_or_lost(store, has_valid_checksum):
    fids = BitMap64([1, 5, *range(1 << 20, (1 << 20) + 9000, 2), *range(1 << 50, (1 << 50) + 999)])
    fids.run_optimize()
    store.put("fids", original := fids.serialize())
    for mutation in mutate_object(store, "fids"):
        checksum = compute_checksum(mutation if has_valid_checksum else original)
        document = msgspec.json.encode(Reference(key="fids", checksum=checksum))
        with contextlib.suppress(*[CorruptDataError] * has_valid_checksum):
            decoded = FidSetReader(store).decode_json(document, BitMap64, "document")
            assert len(decoded.value.to_array()) == len(decoded.value)
            assert has_valid_checksum or decoded.value == fids or decoded.lost_keys == {"fids"}


def test_envelope_returns_no_wrong_manifest(repository):
    History(repository).publish_windows(2)
    manifest = repository.read_manifest()
    reader, key = FidSetReader(repository.store), get_manifest_key(manifest.sequence)
    for mutation in generate_mutations(original := repository.store.get(key)):
        with contextlib.suppress(CorruptDataError):
            assert decode_manifest(reader, key, mutation) == manifest
    for body in generate_mutations(original.partition(b'"manifest":')[2][:-1]):
        data = b'{"checksum":"%b","manifest":%b}' % (compute_checksum(body).encode(), body)
        with contextlib.suppress(FidsyncError):
            assert decode_manifest(reader, key, data).sequence == manifest.sequence


@pytest.fixture
def ledger(store):
    ledger = Ledger(store)
    rows = [(f"{index}.pack", 100, 10 * index, 1) for index in range(10)]
    ledger.add_counts(pl.DataFrame(rows, PACKS_SCHEMA, orient="row"))
    ledger.save_state()
    return ledger


def test_ledger_is_intact_empty_or_invalid(store, ledger):
    expected_rows = ledger.read_segments(ledger.state.segments)
    for key in store.list_keys(""):
        for _ in mutate_object(store, key):
            assert Ledger(store).state in (ledger.state, LedgerState())
            with contextlib.suppress(LedgerInvalidError):
                assert ledger.read_segments(ledger.state.segments).equals(expected_rows)


def test_ledger_state_with_a_valid_checksum(store, ledger):
    [key] = [key for key in store.list_keys("") if key.endswith(".state")]
    frame = store.get(key)[HASH_BYTES:]
    documents = generate_mutations(zstandard.decompress(frame))
    for frames in (generate_mutations(frame), map(zstandard.compress, documents)):
        for mutation in frames:
            store.put(key, bytes.fromhex(compute_checksum(mutation)) + mutation)
            assert Ledger(store).generation == ledger.generation


@pytest.fixture
def encrypted_store(store, tmp_path):
    (tmp_path / "key").write_text("0123456789abcdef" * 4)
    encrypted_store = EncryptedStore(store, tmp_path / "key")
    encrypted_store.initialize()
    return encrypted_store


def test_keyring_returns_no_wrong_master_key(store, encrypted_store, tmp_path):
    def check_master_key():
        store.delete(copy_key)
        with contextlib.suppress(FidsyncError):
            assert Keyring(store, key_path).get_master_key() == expected_key

    key_path, expected_key = tmp_path / "key", encrypted_store.keyring.get_master_key()
    [slot_key], [copy_key] = store.list_keys("encryption/slots/"), store.list_keys("copies/")
    for _ in mutate_object(store, slot_key):
        check_master_key()
    for mutation in generate_mutations(key_path.read_bytes()):
        key_path.write_bytes(mutation)
        check_master_key()


@pytest.mark.parametrize("size", [1, 16_384, 40_000])
def test_encrypted_store_returns_no_wrong_data(store, encrypted_store, size):
    encrypted_store.put("object", data := random.Random(0).randbytes(size))
    for _ in mutate_object(store, "object"):
        with contextlib.suppress(CorruptDataError):
            assert encrypted_store.get("object") == data
        for offset in (0, size - 1):
            with contextlib.suppress(CorruptDataError):
                assert encrypted_store.get_range("object", offset, 1) == data[offset : offset + 1]
