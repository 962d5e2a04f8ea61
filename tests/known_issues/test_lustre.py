"""Open bugs of the Lustre adapter. Mocks return the errors that Lustre's source code gives."""

import contextlib
import ctypes
import errno
import stat
from unittest import mock

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import OPTIONAL_INODE_SCHEMA
from fidsync.changelog.dirty import union_dirty_sets
from fidsync.changelog.fid import ROOT_FID, format_fid, parse_fid
from fidsync.cli import exclude
from fidsync.errors import ConfigurationError
from fidsync.sender.coordinator.migration import find_migration_effects
from fidsync.sender.state import SourceState
from fidsync.source.errors import BatchTooLargeError, UnreadableFileError
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi, node
from fidsync.source.lustre.agent.files import MountedFiles
from fidsync.source.lustre.agent.reader import SnapshotReader
from tests.faults.simulation.scenarios import get_path, write_blocks
from tests.faults.simulation.source import FAILING_SERVER, MemorySnapshot
from tests.faults.test_isolation import get_fid
from tests.faults.wrapping import patch_function
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.known_issues.test_windows import create_file_on_failing_server
from tests.recovery.model import create_failure
from tests.source.test_lustre_agent import CONSUMER, open_source
from tests.source.test_lustre_change_tracking import publish_cut, take_cut

FIRST_FID = parse_fid("0x200000404:0x1:0x0")


@pytest.fixture
def inode_path(tmp_path):
    """The path at which the agent opens `FIRST_FID`."""
    return tmp_path / f"snapshot/.lustre/fid/[{format_fid(FIRST_FID)}]"


@pytest.fixture
def mounted_files(tmp_path):
    for name in ("fid", "lost+found"):
        (tmp_path / "snapshot/.lustre" / name).mkdir(parents=True)
    return MountedFiles(tmp_path / "snapshot", mock.Mock(), [])


def publishes_points(simulation, mounted_files, fid, failure):
    """Whether points continue if the agent lists `fid` within the context manager `failure`."""

    def list_directories(original, snapshot, fids):
        if fid in fids:
            with failure:
                assert list(mounted_files.iterate_entries(FIRST_FID)) == []
        return original(snapshot, fids)

    with patch_function(MemorySnapshot, "list_directories", list_directories):
        for _ in range(4):  # A walk reaches `fid` in these windows.
            point_id = simulation.run_cycle().last_point_id
        simulation.client.create_directory(get_path("new"))
        return simulation.run_cycle().last_point_id > point_id


@pytest.mark.parametrize("cause", ["omitted_ost", "lost_object"])
@parametrize_trigger("has_restart", "after an MDT restart, windows list a file whose `fstat` fails")
def test_points_continue_beside_an_unreadable_file(
    simulation, mounted_files, inode_path, has_restart, cause
):
    source = simulation.source
    inode_path.touch()
    simulation.finish_replication()
    fid = get_fid(simulation, create_file_on_failing_server(simulation))
    if cause == "omitted_ost":
        source.unavailable_servers = [FAILING_SERVER]
    else:
        source.failing_method, source.unreadable_fids = "read_inodes", {fid}
    if has_restart:
        source.shards[0].boot_id += "0"
    failure = mock.patch("os.fstat", create_failure(errno.EIO))  # It calls the file's OSTs.
    has_new_point = publishes_points(simulation, mounted_files, fid, failure)
    with check_promise():
        assert has_new_point


@parametrize_trigger("is_foreign", "the listing of a foreign directory fails every window")
def test_points_continue_during_a_walk(
    simulation, mounted_files, inode_path, monkeypatch, is_foreign
):
    def reject_listing(*_arguments):
        ctypes.set_errno(errno.ENODATA)
        return -1

    inode_path.mkdir()
    monkeypatch.setattr(llapi, "convert_inode_number", lambda _number: FIRST_FID)
    simulation.client.create_directory(get_path("directory"))
    simulation.finish_replication()
    SourceState(simulation.source, "fidsync").request_resync(ROOT_FID)
    failure = contextlib.nullcontext()
    if is_foreign:
        failure = mock.patch.object(llapi, "_LIBC", mock.Mock(getdirentries64=reject_listing))
    fid = get_fid(simulation, "directory")
    has_new_point = publishes_points(simulation, mounted_files, fid, failure)
    with check_promise():
        assert has_new_point


@mark_known_issue("the agent resolves `FILE/.`, so `fidsync exclude` takes a file for a directory")
def test_exclude_accepts_a_regular_file(lustre, captured_node, tmp_path, monkeypatch):
    (mount_path := tmp_path / "mount").mkdir()
    (mount_path / "file").touch()
    captured_node.mounts.insert(0, node.Mount("mgs:/lab", mount_path, "lustre", {}))
    monkeypatch.setattr(llapi, "convert_inode_number", lambda number: FIRST_FID + number)
    monkeypatch.setattr(llapi, "resolve_fid", lambda *_: b"/file")
    monkeypatch.setattr("fidsync.source.lustre.agent.service.run_tool", lambda *_: "1")
    monkeypatch.setattr(exclude, "load_config", lambda _path: lustre.config)
    with check_promise(ConfigurationError, "is a directory"):
        exclude.run_command(None, ["/file"])
    assert len(SourceState(lustre.source, CONSUMER).read_controls().excluded_fids) == 1


@parametrize_trigger("has_lustre_columns", "a placeholder inode lacks Lustre's optional columns")
def test_excluded_unreadable_file_leaves_points_complete(simulation, has_lustre_columns):
    def read_inodes(original, snapshot, fids):
        columns = [OPTIONAL_INODE_SCHEMA.to_frame()] * has_lustre_columns
        return pl.concat([original(snapshot, fids), *columns], how="diagonal")

    source = simulation.source
    simulation.finish_replication()
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    fids = BitMap64([get_fid(simulation, "file")])
    source.failing_method, source.unreadable_fids = "read_inodes", set(fids)
    SourceState(source, "fidsync").update_controls(lambda _: {"excluded_fids": fids})
    point_id = simulation.open_repository().read_manifest().last_point_id
    with (
        patch_function(MemorySnapshot, "read_inodes", read_inodes),
        check_promise(pl.exceptions.ShapeError),
    ):
        assert simulation.run_cycle().newest_point.point_id > point_id


@parametrize_trigger("is_omitted", "an OST that missed the first cut is streamed in full")
def test_second_cut_streams_no_whole_ost(lustre, captured_node, is_omitted):
    mounts = list(captured_node.mounts)
    if is_omitted:
        captured_node.mounts[:] = [m for m in mounts if m.options.get("svname") != "lab-OST0001"]
    first_cut = publish_cut(lustre, None).cut
    assert first_cut.unavailable_servers == ["OST0001"] * is_omitted
    captured_node.mounts[:] = mounts
    (log_path := lustre.pools["OST0001"].with_suffix(".sends")).touch()
    take_cut(lustre, first_cut)
    with check_promise():
        assert [line for line in log_path.read_text().splitlines() if " -i " not in line] == []


@pytest.fixture
def migrate_files(mounted_files, start_agents, captured_node, monkeypatch):
    """Return a function that runs a window's migration step through the adapter and the agent."""
    monkeypatch.setattr("fidsync.source.lustre.agent.reader._PROCESS_COUNT", 1)
    reader = SnapshotReader(mounted_files)
    handlers = captured_node.handlers | {
        messages.ListLinks: reader.list_links,
        messages.ReadInodes: reader.read_inodes,
        messages.ResolveMigrations: reader.resolve_migrations,
    }

    def migrate_files(file_count, omitted_names=()):
        migrations = {FIRST_FID + file_count + i: FIRST_FID + i for i in range(file_count)}
        dirty = replace(union_dirty_sets([]), migrations=migrations)
        with open_source(start_agents(handlers)) as source:
            snapshot = source.open_snapshot("name", omitted_names)
            return find_migration_effects(snapshot, dirty, mock.Mock(directory_aliases={}))

    return migrate_files


@mark_known_issue("the migration step fails on a file whose attributes are unreadable")
def test_migrated_file_on_an_omitted_ost_fails_no_window(migrate_files, monkeypatch):
    monkeypatch.setattr(MountedFiles, "_stat_inode", create_failure(errno.EIO))
    with check_promise(UnreadableFileError):
        assert not migrate_files(1, ["OST0001"]).directories


@mark_known_issue("the migration step does not split a batch with large extended attributes")
def test_migrated_files_with_large_xattrs_fail_no_window(migrate_files, monkeypatch):
    def read_inode(_files, fid):
        return messages.Inode(fid, stat.S_IFREG, *[1] * 9, None, bytes(60_000))

    monkeypatch.setattr(MountedFiles, "read_inode", read_inode)
    with check_promise(BatchTooLargeError):
        assert not migrate_files(600).directories
