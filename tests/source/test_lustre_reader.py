"""The agent's snapshot reader, on local files and mock attributes."""

import errno
import os
import stat
from types import SimpleNamespace
from unittest import mock

import pytest
from blake3 import blake3
from pyroaring import BitMap64

from fidsync.changelog.fid import format_fid, parse_fid
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.agent import reader as reader_module
from fidsync.source.lustre.agent.files import MountedFiles, merge_nearest_extents, stat_descriptor
from fidsync.source.lustre.agent.reader import SnapshotReader
from fidsync.source.lustre.properties import Properties
from fidsync.source_errors import BatchTooLargeError, UnreadableFileError
from tests.changelog.capture import CAPTURE_DIRECTORY
from tests.source.test_lustre_layouts import (
    END_OF_FILE,
    INITIALIZED,
    encode_layout_value,
    read_capture,
)

FIDS = BitMap64(parse_fid(f"0x200000404:{object_id}:0") for object_id in (1, 2))


@pytest.fixture
def reader(tmp_path, monkeypatch):
    """A reader of two directories, whose attributes are those of `reader.status`."""
    for fid in FIDS:
        (tmp_path / f".lustre/fid/[{format_fid(fid)}]").mkdir(parents=True)
    (tmp_path / ".lustre/lost+found").mkdir()
    reader, status = SnapshotReader(MountedFiles(tmp_path, mock.Mock(), [])), tmp_path.stat()
    fields = {name: getattr(status, name) for name in dir(status) if name.startswith("st_")}
    reader.status = SimpleNamespace(**fields)
    monkeypatch.setattr(reader._files, "_stat_inode", lambda _fid: reader.status)
    monkeypatch.setattr(reader._files, "_stat_metadata", lambda _fid: reader.status)
    monkeypatch.setattr(
        "fidsync.source.lustre.agent.files.read_properties", lambda *_: Properties()
    )
    yield reader
    reader.close()


def test_times_outside_64_bits_of_nanoseconds_are_clamped(reader):
    reader.status.st_mtime_ns = 13_569_465_600 * 10**9  # The year 2400.
    reader.status.st_atime_ns = -(2**62) * 10**9
    rows = reader.read_inodes(messages.ReadInodes("name", FIDS))
    assert [(row.atime_ns, row.mtime_ns) for row in rows] == [(1 - 2**63, 2**63 - 1)] * 2


def test_large_attributes_are_refused_only_in_a_batch(reader, monkeypatch):
    monkeypatch.setattr("fidsync.source.lustre.agent.reader.MAX_VARIABLE_FIELD_BYTES", 100)
    monkeypatch.setattr(os, "listxattr", mock.Mock(return_value=["user.large"]))
    monkeypatch.setattr(os, "getxattr", mock.Mock(return_value=bytes(200)))
    with pytest.raises(BatchTooLargeError):
        reader.read_inodes(messages.ReadInodes("name", FIDS))
    assert len(reader.read_inodes(messages.ReadInodes("name", FIDS[:1]))) == 1


def create_file(reader, tmp_path, monkeypatch, layout):
    fid = FIDS.max() + 1
    (tmp_path / f".lustre/fid/[{format_fid(fid)}]").touch()
    reader.status.st_mode = stat.S_IFREG
    monkeypatch.setattr(reader._files, "_read_xattr", lambda *_: layout)
    return messages.ReadInodes("name", BitMap64([fid]))


def test_version_is_that_of_a_mirror_without_an_omitted_ost(reader, tmp_path, monkeypatch):
    mirrors = ((index, INITIALIZED, 0, END_OF_FILE, 8, [index]) for index in (1, 2))
    request = create_file(reader, tmp_path, monkeypatch, encode_layout_value(*mirrors))
    reader._files._omitted_targets = ["OST0001"]
    select_mirror = mock.Mock()

    def get_data_version(_descriptor):
        """Lustre retries no other mirror after one was selected."""
        if select_mirror.call_args.args[1] == 1:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return 7

    monkeypatch.setattr(llapi, "select_mirror", select_mirror)
    monkeypatch.setattr(llapi, "get_data_version", get_data_version)
    assert reader.read_inodes(request)[0].archive_version == 7


@pytest.mark.parametrize("function_name", ["MountedFiles._open_file", "read_properties"])
def test_file_has_no_version_without_its_properties(reader, tmp_path, monkeypatch, function_name):
    layout = (CAPTURE_DIRECTORY / "node/lov-plain.bin").read_bytes()
    request = create_file(reader, tmp_path, monkeypatch, layout)
    function = mock.Mock(side_effect=OSError(errno.EIO, os.strerror(errno.EIO)))
    monkeypatch.setattr(f"fidsync.source.lustre.agent.files.{function_name}", function)
    [inode] = reader.read_inodes(request)
    assert function.called and inode.data_version is None


def test_links_name_the_directory_of_a_stripe(reader, monkeypatch):
    value = (CAPTURE_DIRECTORY / "node/link.bin").read_bytes()
    stripe_fid, parent_fid = parse_fid("0x2c0000405:0x1:0x0"), parse_fid("0x200000404:0x69:0x0")
    monkeypatch.setattr(
        MountedFiles, "find_visible_fid", lambda _, fid: 7 if fid == stripe_fid else fid
    )
    monkeypatch.setattr(os, "getxattr", mock.Mock(side_effect=[value, value[:30]]))
    request = messages.ListLinks("name", FIDS[:1])
    assert reader.list_links(request) == [(7, b"f", FIDS[0]), (parent_fid, b"long-name", FIDS[0])]
    with pytest.raises(UnreadableFileError, match=format_fid(FIDS[0])):
        reader.list_links(request)


def test_small_and_large_directories_are_listed_once(reader, tmp_path, monkeypatch):
    monkeypatch.setattr("fidsync.source.lustre.agent.llapi.convert_inode_number", int)
    for fid, count in zip(FIDS, (3, 1500), strict=True):
        for index in range(count):
            (tmp_path / f".lustre/fid/[{format_fid(fid)}]/{index}").touch()
    page = reader.list_directories(messages.ListDirectories("name", FIDS))
    assert len(set(page.entries)) == len(page.entries) == 1503


def test_unaligned_ranges_are_read_and_padded(reader, tmp_path):
    fid, data = FIDS.max() + 1, os.urandom((9 << 20) + 5)
    (tmp_path / f".lustre/fid/[{format_fid(fid)}]").write_bytes(data)
    ranges = [(0, 1), (4095, 2), (7, len(data)), (len(data) + 1, 3), (1 << 40, 2)]
    expected = b"".join(data[start:][:length].ljust(length, b"\0") for start, length in ranges)
    assert reader.read_data(messages.ReadData("name", [(fid, *r) for r in ranges])) == expected
    digests = reader.hash_tails(messages.HashTails("name", [(fid, 9 << 20, 5, 2)]))
    assert digests == blake3(data[-5:-3]).digest() + blake3(data[-5:]).digest()


def test_concurrent_batches_start_one_pool_whose_workers_stay_on_one_core(reader, monkeypatch):
    create_pool = mock.Mock(wraps=reader_module.create_process_pool)
    monkeypatch.setattr(reader_module, "create_process_pool", create_pool)
    monkeypatch.setattr(reader, "_files", sorted)
    monkeypatch.setattr(reader_module, "_CORES", [core := min(os.sched_getaffinity(0))])
    reader_module._get_processes.cache_clear()
    try:
        assert set(map(tuple, reader._map_items(list_cores, range(5000)))) == {(core,)}
    finally:
        reader_module._get_processes().shutdown()
        reader_module._get_processes.cache_clear()
    assert create_pool.call_count == 1


def list_cores(convert, _item):
    return convert(os.sched_getaffinity(0))


def test_merged_extents_keep_the_largest_holes():
    extents = [(1, offset, 2) for offset in (0, 3, 100, 104, 107)]
    assert merge_nearest_extents(extents) == [(1, 0, 5), (1, 100, 9)]


def create_status(link_count, ctime_ns):
    return SimpleNamespace(st_mode=stat.S_IFDIR, st_nlink=link_count, st_ctime_ns=ctime_ns)


@pytest.mark.parametrize("stored_link_count", [1, 2])
@pytest.mark.parametrize("cached_ctime_ns", [0, 5])
def test_attributes_are_read_again_without_cached_locks(stored_link_count, cached_ctime_ns):
    cancel_locks = mock.Mock()
    cached, stored = create_status(1, cached_ctime_ns), create_status(stored_link_count, 9)
    with mock.patch("os.fstat", lambda _: stored if cancel_locks.called else cached):
        assert stat_descriptor(0, cancel_locks) is stored


@pytest.mark.parametrize("is_unlisted", [False, True])
def test_selinux_label_is_read(reader, monkeypatch, is_unlisted):
    def get_xattr(_path, name, **_options):
        if os.fsdecode(name) != "security.selinux":
            raise OSError(errno.ENODATA, name)
        return b"label"

    names = [] if is_unlisted else ["security.selinux"]
    monkeypatch.setattr(os, "listxattr", mock.Mock(return_value=names))
    monkeypatch.setattr(os, "getxattr", get_xattr)
    [inode] = reader.read_inodes(messages.ReadInodes("name", FIDS[:1]))
    assert b"label" in (inode.xattrs or b"")


def test_version_of_an_empty_data_on_mdt_file_is_not_requested(reader, tmp_path, monkeypatch):
    request = create_file(reader, tmp_path, monkeypatch, read_capture("lov-data-on-mdt.bin"))
    reader.status.st_size = 0
    monkeypatch.setattr(llapi, "get_data_version", get_version := mock.Mock(return_value=1))
    [inode] = reader.read_inodes(request)
    assert inode.data_version is not None
    assert not get_version.called
