"""Parses output captured from Lustre 2.18.0 on OpenZFS 2.2.12."""

import gzip
import io

import polars as pl
import pytest

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import parse_fid
from fidsync.errors import CorruptDataError
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.agent.management import parse_registered_targets
from fidsync.source.lustre.agent.metadata import (
    REQUIRED_MASK,
    parse_changelog_users,
    parse_open_files,
)
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.node import parse_mounts
from fidsync.source.lustre.agent.send_stream import list_stream_inodes, read_storage_changes
from fidsync.source.lustre.messages import ChangelogUser
from fidsync.source.lustre.records import RecordBlock
from tests.changelog.capture import CAPTURE_DIRECTORY


def read_capture(name):
    return (CAPTURE_DIRECTORY / "node" / name).read_bytes()


@pytest.fixture
def send_stream():
    return gzip.decompress(read_capture("send-stream.bin.gz"))


def test_changelog_users():
    text = read_capture("changelog-users.txt").decode()
    current_index, users = parse_changelog_users(text)
    assert (current_index, len(users)) == (284, 3)
    assert users["testaf166d52"] == ChangelogUser(3, 50, REQUIRED_MASK | {"MARK"})
    assert users["narrow"] == ChangelogUser(5, 284, frozenset({"MARK", "CREAT", "UNLNK"}))
    for malformed in ("", text + "cl7-fidsync\n"):  # Must not look like a deregistered consumer.
        with pytest.raises(CorruptDataError):
            parse_changelog_users(malformed)


def test_open_files_omit_reserved_fids():
    fids = parse_open_files(read_capture("open-files.txt").decode())
    assert len(fids) == 5
    assert parse_fid("0x2c0000405:0x4:0x0") in fids


def test_registered_targets():
    targets = parse_registered_targets(read_capture("mgs-live.txt").decode())
    assert targets == ["MDT0000", "MDT0001", "MDT0002", "MDT0003", "OST0000", "OST0001"]


def test_mount_path_is_unescaped():
    [mount] = parse_mounts("mgs@tcp:/lab /mnt/a\\040b lustre rw,flock 0 0\n")
    assert str(mount.path) == "/mnt/a b"


def test_inode_number_converts_to_the_fid():
    assert llapi.convert_inode_number(198158400868057092) == parse_fid("0x2c0000405:0x4:0x0")


def test_extended_attributes():
    expected = [parse_fid("0x2c0000405:0x1:0x0"), parse_fid("0x200000404:0x69:0x0")]
    assert llapi.parse_links(read_capture("link.bin")) == [
        (expected[0], b"f"),
        (expected[1], b"long-name"),
    ]
    assert llapi.is_migrating(read_capture("lmv-migrating.bin"))
    assert not llapi.is_migrating(read_capture("lmv-striped.bin"))
    assert not llapi.is_migrating(b"")


@pytest.mark.parametrize("end_index", [0, 1, 500])
def test_records_are_truncated_and_renumbered(end_index):
    data = (CAPTURE_DIRECTORY / "random-operations" / "MDT0000.bin").read_bytes()
    expected = decode_records(data).head(end_index).with_columns(pl.col("index") + 10**14)
    assert decode_records(RecordBlock(data, end_index).encode_records(10**14)).equals(expected)
    assert RecordBlock(data, 1 << 40).encode_records(0) == data
    assert RecordBlock(b"", end_index).encode_records(0) == b""


def test_send_stream_names_written_and_truncated_files(send_stream):
    fids = set(read_storage_changes(io.BytesIO(send_stream), NeighborFilter()).fids)
    assert {parse_fid("0x2c0000405:0x5:0x0"), parse_fid("0x2c0000405:0x6:0x0")} <= fids
    assert len(fids) == 6


def test_written_object_without_a_file_makes_the_changes_unknown(send_stream):
    stream = io.BytesIO(send_stream.replace(b"trusted.fid", b"trusted.xyz"))
    assert not read_storage_changes(stream, NeighborFilter()).is_complete


def test_mdt_stream_names_inodes_but_no_stripe_or_update_log():
    stream = gzip.decompress(read_capture("mdt-send-stream.bin.gz"))
    # The last file has its attributes in a spill block.
    local_fids = {parse_fid(f"0x2c0000404:{object_id}:0") for object_id in (2, 3, 4)}
    striped_directory_fid = parse_fid("0x280000404:0x4:0x0")
    assert set(list_stream_inodes(io.BytesIO(stream))) == {striped_directory_fid, *local_fids}
    assert list_stream_inodes(io.BytesIO(stream.replace(b"trusted.lma", b"trusted.xyz"))) is None


def test_incomplete_send_stream_is_rejected(send_stream):
    for malformed in (b"", send_stream[:-312], send_stream[:-1], send_stream[312:]):
        with pytest.raises(CorruptDataError):
            read_storage_changes(io.BytesIO(malformed), NeighborFilter())
