"""Which flagged directories a window lists, and that the others get the right entries anyway."""

from unittest import mock

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.changelog.fid import MAX_FID
from fidsync.changelog.records import CLF_OPEN_WRITE, RecordType
from fidsync.protocol.results import TaskOutput, WindowId
from fidsync.protocol.tasks import ListTask
from fidsync.repository.commits.publication import add_runs
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.rollback import RollbackProgress
from fidsync.repository.format.tables import ENTRIES, PARENTS
from fidsync.sender.window import flag_resolution, listing
from fidsync.source_errors import UnreadableFileError
from tests.faults.simulation.flag_scenarios import (
    create_tree,
    execute_operations,
    fold_operations,
    get_fid,
)
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path
from tests.faults.simulation.source import FAILING_SERVER, MemorySnapshot
from tests.faults.wrapping import patch_function

UNUSED_FID = 12345


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS) as simulation:
        yield simulation


def run_window(simulation):
    """Return the names of the listed directories, after checking the entries of the new point."""

    def list_directories(original, snapshot, fids):
        listed_fids.update(fids)
        return original(snapshot, fids)

    listed_fids, repository = set(), simulation.open_repository()
    last_point_id = repository.read_manifest().last_point_id
    with patch_function(MemorySnapshot, "list_directories", list_directories):
        manifest = simulation.run_cycle()
    assert manifest.last_point_id == last_point_id + 1
    pages = repository.open_view(manifest, manifest.last_point_id).scan_table(ENTRIES)
    source, inodes = simulation.source, simulation.source.model.inodes
    expected = [(*source._split_path(path), inodes[path].fid) for path in inodes if path != "/"]
    assert pl.concat(pages)[ENTRY_SCHEMA.names()].rows() == sorted(expected)
    return "".join(name for name in "abc" if get_fid(simulation, name) in listed_fids)


def replace_links(fid, *keys):
    """Make the source report links to `fid` that need not match its entries."""

    def list_links(original, snapshot, fids):
        rows = [(*key, fid) for key in keys if fid in fids]
        links = original(snapshot, fids - BitMap64([fid]))
        return links.vstack(pl.DataFrame(rows, ENTRY_SCHEMA, orient="row"))

    return patch_function(MemorySnapshot, "list_links", list_links)


def restart_shard(simulation):
    simulation.source.shards[0].boot_id += "0"
    simulation.run_cycle()
    simulation.run_cycle()


def list_runs(simulation, table):
    repository = simulation.open_repository()
    runs = repository.catalog.list_runs(repository.read_manifest())
    return [run for run in runs if run.table == table.name]


def test_trusted_links_need_no_listing(simulation):
    create_tree(simulation, "link c/x c/second")
    fold_operations(simulation, "rename a/x b/y", "link c/x a/third", "unlink c/second")
    execute_operations(simulation, "rename a/y a/recorded", "mkdir a/new", "create a/new/file")
    assert run_window(simulation) == ""


def test_flag_that_starts_before_the_window_needs_no_listing(simulation):
    create_tree(simulation)
    execute_operations(simulation, "create a/early")
    with mock.patch.object(simulation._coordinator.controller, "clear_logs"):
        simulation.run_cycle()
    fold_operations(simulation, "rename a/early a/renamed", "create a/late")
    assert run_window(simulation) == ""


def test_flag_that_ends_after_the_cut_changes_no_later_name(simulation):
    create_tree(simulation)
    execute_operations(simulation, "create a/new")
    simulation.after_barrier = lambda: fold_operations(simulation, "unlink a/new", "unlink a/x")
    simulation.run_cycle()
    simulation.after_barrier = lambda: None
    assert run_window(simulation) == ""
    assert not simulation.find_violations()


def test_directories_with_few_entries_are_listed(simulation):
    create_tree(simulation)
    fold_operations(simulation, "rename a/x b/new")
    with mock.patch.object(flag_resolution, "_ENTRIES_PER_FID", 100):
        assert run_window(simulation) == "ab"


@pytest.mark.parametrize(("min_row_count", "expected_count"), [(1, 3), (100, 1)])
def test_each_large_directory_is_listed_by_its_own_task(simulation, min_row_count, expected_count):
    def count_task(original, task):
        tasks.append(task)
        return original(task)

    create_tree(simulation)
    fold_operations(simulation, *(f"rename {name}/x {name}/renamed" for name in "abc"))
    tasks = []
    with (
        mock.patch.object(flag_resolution, "_ENTRIES_PER_FID", 100),
        mock.patch("fidsync.receiver.links._MIN_LARGE_DIRECTORY_ROWS", min_row_count),
        patch_function(simulation._executor, "_execute_task", count_task),
    ):
        assert run_window(simulation) == "abc"
    assert sum(isinstance(task, ListTask) for task in tasks) == expected_count


def test_unavailable_storage_server_causes_no_listing(simulation):
    create_tree(simulation)
    fold_operations(simulation, *(f"rename {d}/{n} {d}/new-{n}" for d in "abc" for n in "xyz"))
    simulation.source.unavailable_servers = [FAILING_SERVER]
    assert run_window(simulation) == ""
    assert simulation.open_repository().read_manifest().position.unread_fids


def test_overflow_lists_only_the_directories_of_its_flags(simulation):
    create_tree(simulation)
    simulation.source.max_link_count = 1
    fold_operations(simulation, "link a/x b/second", "rename a/y a/renamed")
    fold_operations(simulation, "rename c/x c/renamed")
    assert "c" not in run_window(simulation)


def test_link_in_a_stripe_without_a_path_is_not_trusted(simulation):
    create_tree(simulation)
    fold_operations(simulation, "rename a/x a/renamed")
    fold_operations(simulation, "rename c/x c/renamed")
    with replace_links(get_fid(simulation, "a/renamed"), (UNUSED_FID, b"renamed")):
        assert run_window(simulation) == "a"


@pytest.mark.parametrize("is_damaged", [False, True])
def test_inode_without_readable_links_is_not_trusted(simulation, is_damaged):
    def list_links(original, snapshot, fids):
        if is_damaged and fid in fids:
            raise UnreadableFileError("the link attribute is malformed")
        return original(snapshot, fids - BitMap64([fid]))

    create_tree(simulation)
    fold_operations(simulation, "rename a/x a/renamed")
    fid = get_fid(simulation, "a/renamed")
    with patch_function(MemorySnapshot, "list_links", list_links):
        assert run_window(simulation) == "a"


def test_link_in_a_directory_without_a_record_is_not_trusted(simulation):
    create_tree(simulation)
    fold_operations(simulation, "rename a/x a/renamed")
    with replace_links(get_fid(simulation, "a/renamed"), (get_fid(simulation, "c"), b"renamed")):
        assert run_window(simulation) == "a"


def test_mislinked_inode_keeps_its_name(simulation):
    """The shard of directory a has lost a rename that the file's shard has kept."""
    create_tree(simulation)
    with replace_links(get_fid(simulation, "a/x"), (get_fid(simulation, "a"), b"lost")):
        execute_operations(simulation, "chmod a/x")
        restart_shard(simulation)
        fold_operations(simulation, "rename a/x a/renamed")
        fold_operations(simulation, "rename c/x c/renamed")
        assert "c" not in run_window(simulation)


def test_outdated_link_that_no_window_has_checked_renames_no_file(simulation):
    """Releases 0.1 and 0.2 did not record mislinked inodes."""
    create_tree(simulation)
    with replace_links(get_fid(simulation, "a/x"), (get_fid(simulation, "a"), b"outdated")):
        fold_operations(simulation, "chmod a/x", "create a/new")
        assert run_window(simulation) == "a"


def test_link_without_an_entry_adds_no_name(simulation):
    """The shard of directory a has lost a hard link that the file's shard has kept."""

    def create_row(original, inode):
        return original(inode) | ({"link_count": 2} if inode.fid == fid else {})

    create_tree(simulation)
    fid, parent_fid = get_fid(simulation, "a/x"), get_fid(simulation, "a")
    with patch_function(simulation.source, "_create_row", create_row):
        with replace_links(fid, (parent_fid, b"x"), (parent_fid, b"lost")):
            execute_operations(simulation, "chmod a/x")
            restart_shard(simulation)
        with replace_links(fid, (parent_fid, b"renamed"), (parent_fid, b"lost")):
            fold_operations(simulation, "rename a/x a/renamed")
            assert run_window(simulation) == "a"


def test_orphan_that_the_backup_lacks_adds_no_name(simulation):
    def create_snapshot(original, name, barrier):
        original(name, barrier)
        state = simulation.source.snapshots[name]
        state.rows[UNUSED_FID] = state.rows[fid] | {"fid": UNUSED_FID}

    create_tree(simulation)
    fid = get_fid(simulation, "a/x")
    for shard in simulation.source.shards:
        shard.append_record(RecordType.CLOSE, UNUSED_FID, flags=CLF_OPEN_WRITE)
    fold_operations(simulation, "create a/new")
    with (
        patch_function(simulation.source, "create_snapshot", create_snapshot),
        replace_links(UNUSED_FID, (get_fid(simulation, "a"), b"lost")),
    ):
        assert run_window(simulation) == "a"


def write_parent_row(simulation, name, fid, *, is_deleted=False):
    """Change the parent index for `name` in the directory a, but not the entry."""
    repository = simulation.open_repository()
    manifest = repository.read_manifest()
    window = WindowId(manifest.sequence, manifest.last_point_id, "")
    output = TaskOutput(window, repository.store.put)
    rows = pl.DataFrame([(get_fid(simulation, "a"), name, fid)], ENTRY_SCHEMA, orient="row")
    output.write_rows(PARENTS, rows.with_columns(deleted=is_deleted))
    repository.chain.commit(
        lambda base: add_runs(
            repository.catalog, base, base.clock_ns, window.plan_id, window.point_id, output.runs
        )
    )
    simulation.replace_coordinator(is_killed=True)


def test_stale_row_of_the_parent_index_hides_no_name(simulation):
    create_tree(simulation)
    write_parent_row(simulation, b"renamed", get_fid(simulation, "a/x"))
    fold_operations(simulation, "rename a/x a/renamed")
    assert run_window(simulation) == ""


@pytest.mark.parametrize("command", ["unlink a/x", "rename a/x a/renamed", "unlink a/second"])
def test_link_that_the_parent_index_lacks_is_removed(simulation, command):
    create_tree(simulation, "link a/y a/second")
    execute_operations(simulation, "chmod c/x")
    simulation.run_cycle()
    name = command.split()[1]
    write_parent_row(simulation, name[2:].encode(), get_fid(simulation, name), is_deleted=True)
    fold_operations(simulation, command)
    assert run_window(simulation) == "a"


def test_row_of_a_lost_entry_is_not_trusted_before_its_deletion(simulation):
    """The index has as many rows as the link count, but one is of an entry that was lost."""

    def add_damage(manifest):
        damage = Damage(
            object_key="lost",
            table=ENTRIES.name,
            epoch=manifest.epoch,
            min_point_id=1,
            max_point_id=1,
            first_row_key=(0, b""),
            last_row_key=(MAX_FID, b""),
            row_count=1,
            repaired_point_id=manifest.last_point_id,
        )
        return replace(manifest, damage=[damage])

    create_tree(simulation)
    execute_operations(simulation, "chmod c/x")
    simulation.run_cycle()
    fid = get_fid(simulation, "a/x")
    write_parent_row(simulation, b"x", fid, is_deleted=True)
    write_parent_row(simulation, b"renamed", fid)
    simulation.open_repository().chain.commit(add_damage)
    fold_operations(simulation, "rename a/x a/renamed")
    assert run_window(simulation) == "a"


def test_parent_index_that_is_being_built_causes_a_listing(simulation):
    def remove_index(manifest):
        keys = {run.object_key for run in runs}
        return replace(repository.catalog.remove_runs(manifest, keys), has_parent_index=False)

    create_tree(simulation)
    repository, runs = simulation.open_repository(), list_runs(simulation, PARENTS)
    repository.chain.commit(remove_index)
    simulation.replace_coordinator(is_killed=True)
    fold_operations(simulation, "unlink a/x", "create b/new")
    assert run_window(simulation) == "ab"


@pytest.mark.parametrize("is_scrubbed", [False, True])
def test_lost_parent_index_causes_a_listing(simulation, is_scrubbed):
    create_tree(simulation)
    for run in list_runs(simulation, PARENTS):
        simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    if is_scrubbed:
        simulation.scrub_repository()
    simulation._executor._repository = simulation.open_repository()  # It has no cached rows.
    simulation.replace_coordinator(is_killed=True)
    fold_operations(simulation, "rename a/x b/renamed")
    assert run_window(simulation) == "ab"


def replace_position(state, **fields):
    return replace(state, position=replace(state.position, **fields))


STATE_CHANGES = {
    "damage": lambda state, _: replace(state, damage=[mock.sentinel.damage]),
    "rollback": lambda state, _: replace_position(state, rollback=mock.Mock(spec=RollbackProgress)),
    "alias": lambda state, _: replace_position(state, directory_aliases={1: 2}),
    "unwalked": lambda state, fids: replace_position(state, unwalked_fids=fids),
    "unreadable": lambda state, fids: replace_position(state, unreadable_fids=fids),
    "pending": lambda state, fids: replace_position(state, unread_fids=fids),
    "dangling": lambda state, fids: replace_position(state, dangling_parent_fids=fids),
}


@pytest.mark.parametrize("name", STATE_CHANGES)
def test_base_that_can_differ_without_a_record_causes_a_listing(simulation, name):
    def resolve_flags(original, steps, state, *arguments):
        fids = BitMap64([get_fid(simulation, "a/renamed" if name == "pending" else "a")])
        return original(steps, STATE_CHANGES[name](state, fids), *arguments)

    create_tree(simulation)
    fold_operations(simulation, "rename a/x a/renamed")
    with patch_function(listing, "resolve_flags", resolve_flags):
        assert run_window(simulation) == "a"


def test_restart_causes_a_listing(simulation):
    create_tree(simulation)
    fold_operations(simulation, "rename a/x b/renamed")
    simulation.source.shards[0].boot_id += "0"
    assert run_window(simulation) == "ab"


def test_migration_causes_a_listing(simulation):
    """The other hard link follows the new FID without a record."""
    create_tree(simulation, "link a/x b/second")
    source, inode = simulation.source, simulation.source.model.inodes[get_path("a/x")]
    old_fid, parent_fid, inode.fid = inode.fid, get_fid(simulation, "a"), inode.fid + (1 << 19)
    source._changes[inode.fid] = source._changes[old_fid]
    fields = {"parent_fid": parent_fid, "name": b"x", "source": (old_fid, parent_fid, b"x")}
    source.shards[0].append_record(RecordType.MIGRATE, inode.fid, **fields)
    fold_operations(simulation, "rename c/x c/renamed")
    assert run_window(simulation) == "abc"


def test_records_that_name_a_stripe_are_resolved_for_its_directory(simulation):
    """Lustre 2.15 logs the stripe as the parent, whereas the agent's links name the directory."""

    def append_record(original, record_type, fid, **fields):
        if fields.get("parent_fid") == directory_fid:
            fields["parent_fid"] = UNUSED_FID
        return original(record_type, fid, **fields)

    def resolve_migrations(_snapshot, fids):
        return {UNUSED_FID: directory_fid} if UNUSED_FID in fids else {}

    create_tree(simulation)
    directory_fid, shards = get_fid(simulation, "a"), simulation.source.shards
    with (
        patch_function(shards[0], "append_record", append_record),
        patch_function(shards[1], "append_record", append_record),
        mock.patch.object(MemorySnapshot, "resolve_migrations", resolve_migrations),
    ):
        fold_operations(simulation, "create a/new", "unlink a/x")
        execute_operations(simulation, "unlink a/y", "create a/x")
        assert run_window(simulation) == ""
        simulation.source.max_link_count = 1
        fold_operations(simulation, "link a/z a/second")
        assert run_window(simulation) == "a"
