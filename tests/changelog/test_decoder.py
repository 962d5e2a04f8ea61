import struct

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap64

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import ROOT_FID, InvalidFidError, format_fid, parse_fid, take_spread_fids
from fidsync.changelog.records import CLF_JOBID, HEADER_BYTES, RecordType, encode_record
from fidsync.errors import CorruptDataError, FidsyncError
from tests.changelog.capture import CAPTURE_DIRECTORY

LUSTRE_LOG = (CAPTURE_DIRECTORY / "random-operations" / "MDT0000.bin").read_bytes()

fids = st.integers(1, 2**63 - 1)
names = st.binary(min_size=1, max_size=255).map(lambda name: name.replace(b"\0", b"\n"))


def test_lustre_log_has_consecutive_indexes():
    indexes = decode_records(LUSTRE_LOG)["index"].to_list()
    assert len(indexes) > 1000
    assert indexes == list(range(1, len(indexes) + 1))


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.lists(st.tuples(fids, fids, names, st.none() | st.tuples(fids, fids, names))))
def test_encoded_records_round_trip(records):
    expected, data = [], b""
    for index, (fid, parent_fid, name, source) in enumerate(records):
        record_type = RecordType.RENAME if source else RecordType.UNLINK
        data += encode_record(record_type, index, 10**18, fid, parent_fid, name, 1, source)
        expected.append((index, record_type, 1, fid, parent_fid, name, *(source or (0, 0, b""))))
    assert decode_records(data).rows() == expected


@pytest.mark.parametrize("second_time_ns", [10**18, 2 * 10**18])
def test_bytes_that_resemble_a_header_start_no_record(second_time_ns):
    header = encode_record(RecordType.CREATE, 2, 10**18, 9, ROOT_FID, b"a")
    data = encode_record(RecordType.SETXATTR, 1, 10**18, 5, xattr_name=header)
    data += encode_record(RecordType.SETATTR, 2, second_time_ns, 6)
    assert decode_records(data)["fid"].to_list() == [5, 6]


def test_job_id_extension_is_skipped():
    plain = encode_record(RecordType.CREATE, 1, 0, 5, ROOT_FID, b"a")
    extended = bytearray(plain[:HEADER_BYTES] + b"j" * 32 + plain[HEADER_BYTES:])
    extended[3] |= CLF_JOBID >> 8
    assert decode_records(extended + plain).rows() == decode_records(plain * 2).rows()


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (LUSTRE_LOG[:-1], "truncated"),
        (LUSTRE_LOG[:2], "truncated"),
        (encode_record(99, 1, 0, 5), "unknown type"),
        (encode_record(RecordType.RENAME, 1, 0, 5), "lacks the rename extension"),
        (encode_record(RecordType.RENAME, 1, 0, 0, 1, b"a\0", 0, (2, 3, b"b")), "two names"),
    ],
    ids=["name", "header", "type", "extension", "separator"],
)
def test_malformed_record_is_rejected(data, message):
    with pytest.raises(CorruptDataError, match=message):
        decode_records(data)


def test_fid_outside_supported_range_is_rejected():
    record = bytearray(encode_record(RecordType.SETATTR, 1, 0, 5))
    struct.pack_into("<I", record, 40, 1 << 20)
    with pytest.raises(InvalidFidError, match="object ID 0x100000"):
        decode_records(record)


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.dictionaries(st.integers(0, 2000), st.integers(0, 255), min_size=1, max_size=30))
def test_corrupted_log_is_decoded_or_rejected(corruptions):
    data = bytearray(LUSTRE_LOG)
    for offset, value in corruptions.items():
        data[offset] = value
    try:
        assert 0 < len(decode_records(data)) <= len(data) // HEADER_BYTES
    except FidsyncError as error:
        assert "offset" in str(error) or "FID" in str(error)


def test_fid_text_round_trips():
    assert parse_fid("[0x200000007:0x1:0x0]") == ROOT_FID
    assert format_fid(ROOT_FID) == "0x200000007:0x1:0x0"


@pytest.mark.parametrize("count", [0, 1, 2, 17, 999, 1000, 1001])
def test_spread_fids_are_a_subset_with_both_halves(count):
    fids = BitMap64(range(0, 3000, 3))
    taken = take_spread_fids(fids, count)
    assert taken <= fids
    assert len(taken) == min(count, len(fids))
    assert count < 2 or taken.min() < 1500 <= taken.max()
