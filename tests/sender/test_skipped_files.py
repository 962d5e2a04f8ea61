"""Files that HSM has released, or that are encrypted."""

import stat
from unittest import mock

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.columns import OPTIONAL_INODE_SCHEMA, is_in_bitmap
from fidsync.control.state import SourceState
from fidsync.protocol.tasks import InodeTask
from fidsync.repository.format.rollback import Rollback, RollbackProgress
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.sender.tasks.rollback import mark_suspects
from fidsync.source.interface import SkipReason
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.simulation.source import MemorySnapshot


def test_only_a_copy_of_the_archived_version_is_kept(monkeypatch):
    reasons, read_inodes = {}, MemorySnapshot.read_inodes

    def add_columns(snapshot, fids):
        inodes = read_inodes(snapshot, fids)
        reason = pl.Series(list(map(reasons.get, inodes["fid"])), dtype=pl.String)
        return inodes.with_columns(
            data_version=pl.col("data_version") + reason.is_not_null().cast(pl.UInt64) * 10**9,
            archive_version="data_version",
            layout_id=None,
            skip_reason=reason,
        ).cast({"data_version": pl.UInt64, **OPTIONAL_INODE_SCHEMA})

    def replicate_changes():
        simulation.finish_replication()
        repository = simulation.open_repository()
        manifest = repository.read_manifest()
        assert manifest.last_point.is_complete
        view = repository.open_view(manifest, manifest.last_point_id)
        stored_fids = set(view.read_rows(CHUNKS, BitMap64(fids.values()))["fid"])
        names = [name for name, fid in fids.items() if fid in stored_fids]
        return names, manifest.position.skipped_file_counts

    def set_reason(name, reason):
        reasons[fids[name]] = reason and reason.value
        simulation.client.execute_operation("chmod", get_path(name), value=len(reasons))

    monkeypatch.setattr(MemorySnapshot, "read_inodes", add_columns)
    with create_simulation(1, **OPTIONS) as simulation:
        names = ["copied", "rewritten", "encrypted"]
        for name in names:
            write_blocks(simulation, name, data_seed=1, block_count=1)
        fids = {name: simulation.client.model.inodes[get_path(name)].fid for name in names}
        set_reason("encrypted", SkipReason.ENCRYPTED)
        assert replicate_changes() == (["copied", "rewritten"], {"encrypted": 1})

        write_blocks(simulation, "rewritten", data_seed=2, block_count=1)
        set_reason("copied", SkipReason.RELEASED)
        set_reason("rewritten", SkipReason.RELEASED)
        assert replicate_changes() == (["copied"], {"encrypted": 1, "released by HSM": 1})

        simulation.client.execute_operation("utime", get_path("copied"), value=1)
        simulation.client.execute_operation("unlink", get_path("encrypted"))
        set_reason("rewritten", None)
        assert replicate_changes() == (["copied", "rewritten"], {})


def test_rollback_keeps_the_copy_of_an_unchanged_released_file():
    fields = dict.fromkeys(["size", "mtime_ns", "ctime_ns", "data_version", "archive_version"], 1)
    fields |= {"fid": [1, 2], "mode": stat.S_IFREG, "point_id": 1}
    base = pl.DataFrame(fields).cast(pl.UInt64)
    inodes = base.with_columns(
        data_version=2, ctime_ns="fid", skip_reason=pl.lit(SkipReason.RELEASED.value)
    ).cast({"data_version": pl.UInt64})
    base = INODES.conform_rows(base)
    rollback = Rollback(point_id=2, metadata_servers=["MDT0000"], storage_servers=[])
    arguments = dict.fromkeys(InodeTask.__struct_fields__, BitMap64())
    task = InodeTask(**arguments | {"rollback": RollbackProgress(rollback=rollback)})
    context = mock.Mock()
    context.snapshot.select_stored_fids = lambda fids, servers: fids if servers else BitMap64()
    assert list(mark_suspects(context, task, inodes, base, BitMap64()).task.unverified_fids) == [2]


class ArchivedFile:
    """A replicated file whose restore by HSM gives it new objects, and so new versions."""

    def __init__(self, simulation, monkeypatch):
        self.restore_count, self.is_released, self._simulation = 0, False, simulation
        read_inodes = MemorySnapshot.read_inodes

        def add_columns(snapshot, fids):
            is_archived = pl.col("fid") == self.fid
            version = pl.col("data_version") + is_archived * (self.restore_count * 10**6)
            return (
                read_inodes(snapshot, fids)
                .with_columns(
                    data_version=version + is_archived * (self.is_released * 10**9),
                    archive_version=version,
                    layout_id=None,
                    skip_reason=pl.when(is_archived & self.is_released).then(
                        pl.lit(SkipReason.RELEASED.value)
                    ),
                )
                .cast({"data_version": pl.UInt64, **OPTIONAL_INODE_SCHEMA})
            )

        monkeypatch.setattr(MemorySnapshot, "read_inodes", add_columns)
        monkeypatch.setattr(MemorySnapshot, "list_changed_ranges", lambda *_: None)
        write_blocks(simulation, "archived", data_seed=1, block_count=4)
        self.fid = simulation.client.model.inodes[get_path("archived")].fid
        # The model's `chmod` changes the mtime unless that was set.
        simulation.client.execute_operation("utime", get_path("archived"), value=1)
        simulation.finish_replication()

    def change_state(self, is_released):
        """The change of the mode stands for the records of HSM."""
        self.restore_count += not is_released
        self.is_released = is_released
        mode = 2 * self.restore_count + is_released
        self._simulation.client.execute_operation("chmod", get_path("archived"), value=mode)
        self._simulation.request_resync()

    def read_backup(self):
        """Return the hashes of the file's chunks, and the counts of skipped files."""
        self._simulation.finish_replication()
        repository = self._simulation.open_repository()
        manifest = repository.read_manifest()
        assert manifest.last_point.is_complete
        view, fids = repository.open_view(manifest, manifest.last_point_id), BitMap64([self.fid])
        hashes = view.read_rows(CHUNKS, fids)["hash"].to_list()
        assert view.read_inodes(fids)["data_version"].count() == bool(hashes)
        return hashes, manifest.position.skipped_file_counts


@pytest.mark.parametrize("is_pending", [False, True])
@pytest.mark.parametrize("is_written", [False, True])
def test_restore_and_release_keep_the_copy_unless_written(monkeypatch, is_pending, is_written):
    with create_simulation(1, **OPTIONS) as simulation:
        file = ArchivedFile(simulation, monkeypatch)
        hashes, _ = file.read_backup()
        file.change_state(is_released=True)
        assert file.read_backup() == (hashes, {})

        file.change_state(is_released=False)
        if is_written:
            write_blocks(simulation, "archived", data_seed=2, block_count=4)
        if is_pending:
            write_blocks(simulation, "smallest", data_seed=1, block_count=1)
            assert file.fid in simulation.run_cycle().pending.files.fids
        expected = (hashes, {SkipReason.UNVERIFIED: 1})
        for _ in range(2):  # The second comparison must neither drop nor confirm the copy.
            file.change_state(is_released=True)
            assert file.read_backup() == (
                ([], {SkipReason.RELEASED: 1}) if is_written else expected
            )

        file.change_state(is_released=False)
        new_hashes, counts = file.read_backup()
        assert (new_hashes == hashes, counts) == (not is_written, {})


def test_file_that_cannot_be_opened_is_pending_unless_excluded(monkeypatch):
    failing_fids, read_inodes = BitMap64(), MemorySnapshot.read_inodes

    def remove_versions(snapshot, fids):
        version = pl.when(~is_in_bitmap(failing_fids)).then("data_version")
        return read_inodes(snapshot, fids).with_columns(data_version=version)

    monkeypatch.setattr(MemorySnapshot, "read_inodes", remove_versions)
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        simulation.finish_replication()
        for name in ("excluded.tmp", "included"):
            write_blocks(simulation, name, data_seed=1, block_count=1)
            failing_fids.add(fid := simulation.client.model.inodes[get_path(name)].fid)
            position = simulation.run_cycle().position
            assert list(position.unread_fids) == ([fid] if name == "included" else [])
        failing_fids.remove(fid)
        simulation.finish_replication()
        assert not simulation.find_violations()


def test_resync_keeps_the_data_of_a_released_file(monkeypatch):
    with create_simulation(1, **OPTIONS) as simulation:
        file = ArchivedFile(simulation, monkeypatch)
        expected = file.read_backup()
        file.change_state(is_released=True)
        SourceState(simulation.source, "fidsync").request_resync(file.fid)
        simulation.run_cycle()
        assert file.read_backup() == expected


@pytest.mark.parametrize("is_touched", [False, True])
def test_released_file_keeps_its_unverified_copy(monkeypatch, is_touched):
    with create_simulation(1, **OPTIONS) as simulation:
        file = ArchivedFile(simulation, monkeypatch)
        file.change_state(is_released=False)
        file.change_state(is_released=True)
        hashes, counts = file.read_backup()
        assert hashes and counts == {SkipReason.UNVERIFIED: 1}
        operation = "utime" if is_touched else "chmod"
        simulation.client.execute_operation(operation, get_path("archived"), value=2)
        new_hashes, _ = file.read_backup()
        assert new_hashes == hashes
