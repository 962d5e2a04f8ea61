"""One inode that Lustre cannot read stops no window. Mocks return the errors of Lustre."""

# ruff: noqa: F811

import errno
import os
import stat
import struct
import sys
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.dirty import union_dirty_sets
from fidsync.changelog.fid import ROOT_FID, format_fid, parse_fid
from fidsync.cli import exclude
from fidsync.control.state import SourceState
from fidsync.errors import ConfigurationError
from fidsync.rpc import protocol
from fidsync.sender.tasks.context import read_readable_files
from fidsync.sender.window.migration import find_migration_effects
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi, node
from fidsync.source.lustre.agent.files import MountedFiles
from fidsync.source.lustre.agent.reader import SnapshotReader
from fidsync.source.lustre.properties import decode_striping
from fidsync.source.lustre.snapshot import LustreSnapshot
from fidsync.source_errors import UnreadableFileError
from tests.changelog.capture import CAPTURE_DIRECTORY
from tests.recovery.model import create_failure
from tests.source.test_lustre_agent import CONSUMER, captured_node, open_source, start_agents  # noqa: F401
from tests.source.test_lustre_change_tracking import lustre  # noqa: F401

FIRST_FID = parse_fid("0x200000404:0x1:0x0")


@pytest.fixture
def inode_path(tmp_path):
    """The path at which the agent opens `FIRST_FID`."""
    return tmp_path / f"snapshot/.lustre/fid/[{format_fid(FIRST_FID)}]"


@pytest.fixture
def mounted_files(tmp_path, monkeypatch):
    monkeypatch.setattr(llapi, "convert_inode_number", lambda _number: FIRST_FID)
    for name in ("fid", "lost+found"):
        (tmp_path / "snapshot/.lustre" / name).mkdir(parents=True)
    return MountedFiles(tmp_path / "snapshot", mock.Mock(), [])


def test_exclude_accepts_a_regular_file(lustre, captured_node, tmp_path, monkeypatch):
    (mount_path := tmp_path / "mount").mkdir()
    (mount_path / "file").touch()
    (mount_path / "directory").mkdir()
    captured_node.mounts.insert(0, node.Mount("mgs:/lab", mount_path, "lustre", {}))
    monkeypatch.setattr(llapi, "convert_inode_number", lambda number: FIRST_FID + number)
    monkeypatch.setattr(llapi, "resolve_fid", lambda *_: b"/file")
    monkeypatch.setattr("fidsync.source.lustre.agent.service.run_tool", lambda *_: "1")
    monkeypatch.setattr(exclude, "load_config", lambda _path: lustre.config)
    exclude.run_command(None, ["/file"])
    with pytest.raises(ConfigurationError, match="is a directory"):
        exclude.run_command(None, ["/directory"])
    assert len(SourceState(lustre.source, CONSUMER).read_controls().excluded_fids) == 1


@pytest.fixture
def migrate_files(mounted_files, start_agents, captured_node, monkeypatch):
    """Return a function that runs a window's migration step through the adapter and the agent."""
    monkeypatch.setattr("fidsync.source.lustre.agent.reader._MIN_BATCH_ITEM_COUNT", sys.maxsize)
    reader = SnapshotReader(mounted_files)
    handlers = captured_node.handlers | {
        messages.ListLinks: reader.list_links,
        messages.ReadInodes: reader.read_inodes,
        messages.ResolveMigrations: reader.resolve_migrations,
        messages.SelectFilesOnTargets: reader.select_files_on_targets,
    }

    def migrate_files(file_count, omitted_names=()):
        migrations = {FIRST_FID + file_count + i: FIRST_FID + i for i in range(file_count)}
        dirty = replace(union_dirty_sets([]), migrations=migrations)
        with open_source(start_agents(handlers)) as source:
            snapshot = source.open_snapshot("name", omitted_names)
            return find_migration_effects(snapshot, dirty, mock.Mock(directory_aliases={}))

    return migrate_files


def test_migrated_file_on_an_omitted_ost_fails_no_window(migrate_files, monkeypatch):
    monkeypatch.setattr(MountedFiles, "_stat_inode", create_failure(errno.EIO))
    assert migrate_files(1, ["OST0001"]).original_fids == {FIRST_FID: FIRST_FID + 1}


def test_migrated_files_with_large_xattrs_fail_no_window(migrate_files, monkeypatch):
    def read_inode(_files, fid):
        return messages.Inode(fid, stat.S_IFREG, *[1] * 9, None, bytes(60_000))

    monkeypatch.setattr(MountedFiles, "read_inode", read_inode)
    assert not migrate_files(600).directories


def mock_xattr(monkeypatch, expected_name, value):
    def read_xattr(_files, _fid, name):
        return value if name == expected_name else b""

    monkeypatch.setattr(MountedFiles, "_read_xattr", read_xattr)


def test_entries_links_and_paths_need_no_ost(mounted_files, inode_path, monkeypatch):
    inode_path.touch()
    mock_xattr(monkeypatch, "trusted.link", (CAPTURE_DIRECTORY / "node/link.bin").read_bytes())
    with mock.patch("os.fstat", create_failure(errno.EIO)):  # It calls the file's OSTs.
        assert list(mounted_files.iterate_entries(FIRST_FID)) == []
        assert [name for _, name, _ in mounted_files.read_links(FIRST_FID)] == [b"f", b"long-name"]
        assert llapi.resolve_path(inode_path.parent, os.fsencode(inode_path.name)) == FIRST_FID


def test_link_count_reveals_an_overflowed_link_attribute(
    mounted_files, inode_path, start_agents, captured_node, monkeypatch
):
    inode_path.touch()
    for name in ("second", "third"):
        os.link(inode_path, inode_path.with_name(name))
    mock_xattr(monkeypatch, "trusted.link", (CAPTURE_DIRECTORY / "node/link.bin").read_bytes())
    handlers = {messages.CountLinks: SnapshotReader(mounted_files).count_links}
    with open_source(start_agents(captured_node.handlers | handlers)) as source:
        snapshot, fids = source.open_snapshot("name"), BitMap64([FIRST_FID, FIRST_FID + 1])
        assert len(mounted_files.read_links(FIRST_FID)) == 2
        assert snapshot.count_links(fids).rows() == [(FIRST_FID, 3)]
        inode_path.unlink()
        (inode_path / "child").mkdir(parents=True)
        assert snapshot.count_links(fids).rows() == [(FIRST_FID, 1)]


def test_only_a_foreign_directory_is_empty_if_its_listing_fails(
    mounted_files, inode_path, monkeypatch
):
    inode_path.mkdir()
    monkeypatch.setattr(llapi, "read_directory", create_failure(errno.ENODATA))
    with pytest.raises(UnreadableFileError):
        list(mounted_files.iterate_entries(FIRST_FID))
    # Its user chooses the flags, which are where a striped directory has its migration flag.
    mock_xattr(
        monkeypatch, "trusted.lmv", value := struct.pack("<4Ic", 0x0CD50CD0, 1, 0, 1 << 31, b"x")
    )
    assert list(mounted_files.iterate_entries(FIRST_FID)) == []
    assert mounted_files.resolve_migration(FIRST_FID) is decode_striping(value) is None


@pytest.mark.parametrize("ctime_ns", [0, 5])
def test_striped_directory_with_an_unfetched_stripe_is_unreadable(
    mounted_files, inode_path, monkeypatch, ctime_ns
):
    inode_path.mkdir()
    status = mock.Mock(st_mode=stat.S_IFDIR, st_nlink=1, st_ctime_ns=ctime_ns)
    with mock.patch("os.fstat", return_value=status):
        mock_xattr(monkeypatch, "trusted.lmv", struct.pack("<I", 0x0CD20CD0))
        with pytest.raises(OSError, match="no attributes"):
            mounted_files._stat_inode(FIRST_FID)
        mock_xattr(monkeypatch, "trusted.lmv", b"")
        assert mounted_files._stat_inode(FIRST_FID) is status


def test_migrated_file_with_unreadable_links_makes_the_window_list_the_changes(
    migrate_files, inode_path, monkeypatch
):
    inode_path.touch()
    mock_xattr(monkeypatch, "trusted.link", b"malformed")
    monkeypatch.setattr(llapi, "get_data_version", lambda _descriptor: 1)
    monkeypatch.setattr(LustreSnapshot, "list_changed_inodes", lambda *_: BitMap64([ROOT_FID]))
    assert ROOT_FID in migrate_files(1).directories


def test_inode_that_exceeds_the_frame_limit_is_unreadable(start_agents, captured_node, monkeypatch):
    def read_inodes(request):
        values = {FIRST_FID: bytes(1 << 20)}
        return [
            messages.Inode(f, stat.S_IFREG, *[1] * 9, None, values.get(f)) for f in request.fids
        ]

    monkeypatch.setattr(protocol, "MAX_FRAME_BYTES", 1 << 20)
    with open_source(
        start_agents(captured_node.handlers | {messages.ReadInodes: read_inodes})
    ) as source:
        fids = BitMap64([FIRST_FID, FIRST_FID + 1])
        inodes, unreadable_fids = read_readable_files(
            fids, source.open_snapshot("name").read_inodes
        )
    assert (list(inodes["fid"]), list(unreadable_fids)) == ([FIRST_FID + 1], [FIRST_FID])
