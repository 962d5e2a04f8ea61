import polars as pl
import pytest

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.dirty import compute_dirty_set, union_dirty_sets
from fidsync.changelog.merge import MissingRecordsError, compute_weights, merge_weights
from fidsync.changelog.records import CLF_LAST_LINK, CLF_OPEN_WRITE, RecordType, encode_record
from tests.changelog.capture import apply_changes, load_entries, load_window_records

CAPTURE = "random-operations"
WINDOWS = [(None, "A"), ("A", "B"), ("B", "C"), ("C", "D"), ("A", "D"), (None, "D")]
PARENT_FID = 100


def create_records(*records):
    return decode_records(
        b"".join(
            encode_record(record_type, index, 0, *fields)
            for index, (record_type, *fields) in enumerate(records, 1)
        )
    )


@pytest.mark.parametrize(("start", "end"), WINDOWS)
def test_shuffled_partial_sums_reproduce_lustre_listing(start, end):
    records = load_window_records(CAPTURE, start, end).sample(fraction=1, shuffle=True, seed=1)
    weights = pl.concat(compute_weights(segment) for segment in records.iter_slices(500))
    base_entries = load_entries(CAPTURE, start) if start else {}
    assert apply_changes(base_entries, merge_weights(weights)) == load_entries(CAPTURE, end)


def test_missing_lustre_records_are_detected():
    records = load_window_records(CAPTURE, "A", "D").filter(pl.col("type") != RecordType.UNLINK)
    with pytest.raises(MissingRecordsError, match="net additions"):
        merge_weights(compute_weights(records))


@pytest.mark.parametrize(("start", "end"), WINDOWS[1:5])
def test_dirty_set_agrees_with_lustre_listings(start, end):
    records = load_window_records(CAPTURE, start, end)
    dirty = union_dirty_sets([compute_dirty_set(part) for part in records.iter_slices(500)])
    before, after = load_entries(CAPTURE, start), load_entries(CAPTURE, end)
    for (parent_fid, _), fid in before.items() ^ after.items():
        assert parent_fid in dirty.directories
        assert fid in dirty.fids
    assert dirty.created and set(dirty.created).isdisjoint(before.values())
    assert dirty.removed and set(dirty.removed).isdisjoint(after.values())


def test_delete_then_recreate_replaces_entry():
    records = create_records(
        (RecordType.UNLINK, 1, PARENT_FID, b"checkpoint", CLF_LAST_LINK),
        (RecordType.CREATE, 2, PARENT_FID, b"checkpoint"),
        (RecordType.UNLINK, 2, PARENT_FID, b"checkpoint", CLF_LAST_LINK),
        (RecordType.CREATE, 3, PARENT_FID, b"checkpoint"),
    )
    assert merge_weights(compute_weights(records)).rows() == [(PARENT_FID, b"checkpoint", 1, 3)]


def test_only_write_handles_mark_data_as_written():
    records = create_records(
        (RecordType.CLOSE, 1, 0, b"", CLF_OPEN_WRITE),
        (RecordType.CLOSE, 2, 0, b"", 0x1),
        (RecordType.SETATTR, 3),
        (RecordType.RENAME, 0, PARENT_FID, b"new", 0, (4, PARENT_FID + 1, b"old")),
    )
    dirty = compute_dirty_set(records)
    assert list(dirty.written) == [1]
    assert list(dirty.fids) == [1, 2, 3, 4, PARENT_FID, PARENT_FID + 1]
