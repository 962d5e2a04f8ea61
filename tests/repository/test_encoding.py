"""Runs, packs and manifests return what was written, or raise `CorruptDataError`."""

import json
import random

import polars as pl
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.envelope import decode_manifest, encode_manifest
from fidsync.repository.format.fid_sets import FidSetReader
from fidsync.repository.format.manifest import (
    UnsupportedFormatError,
    get_manifest_key,
)
from fidsync.repository.format.runs import encode_run, read_run
from fidsync.repository.format.tables import WEIGHTS
from fidsync.repository.store.base import compute_checksum
from tests.repository.model import FIDS, NAMES, History

WEIGHT_ROWS = sorted((fid, name, 1, 1) for fid in FIDS[::4] for name in NAMES * 2)


def generate_damaged_copies(data, count):
    generator = random.Random(0)
    for offset in generator.sample(range(len(data)), count):
        yield data[:offset]
        yield (
            data[:offset] + bytes([data[offset] ^ 1 << generator.randrange(8)]) + data[offset + 1 :]
        )


def build_run():
    return encode_run(
        WEIGHTS, pl.DataFrame(WEIGHT_ROWS[::-1], WEIGHTS.schema, orient="row"), "object"
    )


def test_run_returns_any_key_range(repository, small_limits):
    run, data = build_run()
    repository.store.put(run.object_key, data)
    bounds = [None, (0,), (FIDS[4],), (FIDS[4], b"a\x01"), (FIDS[4] + 1, b""), (2**64 - 1,)]
    for start in bounds:
        for end in bounds:
            expected = [row for row in WEIGHT_ROWS if (start or ()) <= row[:2] < (end or (2**64,))]
            assert read_run(repository.store, run, start, end).rows() == expected


def test_any_damage_to_a_run_is_detected(repository, tmp_path):
    run, data = build_run()
    for damaged in generate_damaged_copies(data[4:], 300):  # Nothing reads the magic number.
        (tmp_path / "repository" / run.object_key).write_bytes(data[:4] + damaged)
        with pytest.raises(CorruptDataError):
            read_run(repository.store, run)


def test_any_damage_to_a_manifest_is_detected(repository):
    History(repository).publish_windows(2)
    manifest = repository.read_manifest()
    reader, key = FidSetReader(repository.store), get_manifest_key(manifest.sequence)
    data = repository.store.get(key)
    assert decode_manifest(reader, key, data) == manifest
    for damaged in generate_damaged_copies(data, 500):
        with pytest.raises(CorruptDataError):
            decode_manifest(reader, key, damaged)


def test_tampered_manifest_with_a_valid_checksum_gives_a_clear_error(repository, small_limits):
    History(repository).publish_windows(4)
    key = get_manifest_key(repository.read_manifest().sequence)
    original = repository.store.get(key)
    values = [None, -1, 0, 2**63, 2**70, "", "../x", "AAAA", "/" * 40, [], [-1], [2**70, 0], {}]

    @settings(max_examples=150, suppress_health_check=list(HealthCheck))
    @given(st.randoms(use_true_random=True), st.sampled_from(values))
    def check_tampered_field(generator, value):
        container = document = json.loads(original)["manifest"]
        name = generator.choice(["inline_runs"] * 5 + ["run_pages", "point_pages", "newest_point"])
        while (child := container[name]) and isinstance(child, dict | list):
            container = child
            name = generator.choice(list(child) if isinstance(child, dict) else range(len(child)))
        container[name] = value
        body = json.dumps(document).encode()
        data = b'{"checksum":"%b","manifest":%b}' % (compute_checksum(body).encode(), body)
        try:
            manifest = decode_manifest(FidSetReader(repository.store), key, data)
            repository.catalog.list_points(manifest)
            view = repository.open_view(manifest, None)
            view.read_inodes(BitMap64(FIDS))
            list(view.list_entries(BitMap64(FIDS)))
        except FidsyncError as error:
            assert str(error)

    check_tampered_field()


@pytest.mark.parametrize(
    ("fields", "message"),
    [({"format_version": 3}, "format version 3"), ({"required_features": ["new"]}, "lacks.*new")],
)
def test_newer_format_is_refused(repository, fields, message):
    _, data = encode_manifest(repository.store, replace(repository.read_manifest(), **fields))
    with pytest.raises(UnsupportedFormatError, match=message):
        decode_manifest(FidSetReader(repository.store), get_manifest_key(0), data)


def test_unknown_manifest_field_is_refused(repository):
    key = get_manifest_key(0)
    body = json.dumps(json.loads(repository.store.get(key))["manifest"] | {"new": 1}).encode()
    data = b'{"checksum":"%b","manifest":%b}' % (compute_checksum(body).encode(), body)
    with pytest.raises(CorruptDataError, match="unknown field `new`"):
        decode_manifest(FidSetReader(repository.store), key, data)
