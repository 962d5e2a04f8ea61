"""Scripts in which a window resolves resync flags by FID, and the bugs that they expose."""

from unittest import mock

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.indexes import IndexRange
from fidsync.control.flags import SummaryStore, summarize_records
from fidsync.control.segments import read_segment
from fidsync.sender.tasks import flags as flag_tasks
from fidsync.sender.tasks import log_scan
from fidsync.sender.window import flag_resolution, listing
from tests.faults.simulation.scenarios import get_path, write_blocks
from tests.faults.wrapping import patch_function


def get_fid(simulation, name):
    return simulation.client.model.inodes[get_path(name)].fid


def execute_operations(simulation, *commands):
    """Each command is an operation and its names, such as "rename a/x b/x"."""
    for operation, *names in map(str.split, commands):
        if operation == "create":
            write_blocks(simulation, *names, data_seed=1, block_count=0)
        elif operation == "mkdir":
            simulation.client.create_directory(get_path(*names))
        else:
            fields = {"value": 0o600} if operation == "chmod" else {}
            simulation.client.execute_operation(operation, *map(get_path, names), **fields)


def create_tree(simulation, *commands):
    """Replicate the directories a, b and c with the files x, y and z, after `commands`."""
    execute_operations(simulation, *(f"mkdir {name}" for name in "abc"))
    execute_operations(simulation, *(f"create {d}/{name}" for d in "abc" for name in "xyz"))
    execute_operations(simulation, *commands)
    simulation.finish_replication()
    simulation.run_cycle()


def fold_operations(simulation, *commands):
    """Execute `commands`, and replace each shard's log with one flag."""
    execute_operations(simulation, *commands)
    for shard in simulation.source.shards:
        position = shard.get_log_state("fidsync").consumer.position
        index_range = IndexRange(position, len(shard.records))
        if index_range.start < index_range.end:
            records, _ = read_segment(shard, "fidsync", index_range)
            SummaryStore(shard, "fidsync").write_summary(index_range, summarize_records(records))
            shard.clear_records("fidsync", index_range.end)


def change_names_in_flags_and_records(simulation):
    create_tree(simulation, "link b/y c/second", "mkdir a/empty")
    fold_operations(
        simulation,
        *("link a/x b/link", "unlink c/second", "rename b/z a/y", "rmdir a/empty"),
        *("create a/new", "create a/temporary", "unlink a/z", "create a/z"),
    )
    execute_operations(
        simulation, "rename a/new a/renamed", "unlink a/temporary", "rename b/x a/recorded"
    )
    simulation.run_cycle()


def fold_records_during_the_scan(simulation):
    """The scan reads the first records before the cap folds them together with the later ones."""

    def read_log(original, context, task):
        return records[task.shard_name], original(context, task)[1]

    create_tree(simulation)
    shards = simulation.source.shards
    start_indexes = [len(shard.records) for shard in shards]
    execute_operations(simulation, "create a/temporary", "rename a/x a/renamed")
    records = {
        shard.name: read_segment(shard, "fidsync", IndexRange(index, len(shard.records)))[0]
        for shard, index in zip(shards, start_indexes, strict=True)
    }
    fold_operations(simulation, "unlink a/temporary", "rename a/renamed a/x")
    with patch_function(log_scan, "read_log", read_log):
        simulation.run_cycle()


def change_overflowed_links_in_a_flag(simulation):
    create_tree(simulation, "link a/x a/second")
    simulation.source.max_link_count = 2
    fold_operations(simulation, "link a/x b/third")
    simulation.run_cycle()


def change_overflowed_links_in_a_record(simulation):
    create_tree(simulation, "link a/x a/second")
    simulation.source.max_link_count = 2
    fold_operations(simulation, "create b/new")
    execute_operations(simulation, "link a/x b/third")
    simulation.run_cycle()


def fold_records_of_two_windows(simulation):
    create_tree(simulation)
    execute_operations(simulation, "create a/early", "create a/removed", "create a/unchanged")
    with mock.patch.object(simulation._coordinator.controller, "clear_logs"):
        simulation.run_cycle()
    fold_operations(simulation, "rename a/early b/early", "unlink a/removed", "create a/late")
    simulation.run_cycle()


def fold_records_of_an_unlisted_directory(simulation):
    execute_operations(simulation, "mkdir a", "mkdir a/b", "create a/b/old", "create a/other")
    fid = get_fid(simulation, "a/b")
    while fid not in simulation.run_cycle().position.walk.pending_directories:
        pass
    fold_operations(simulation, "create a/b/new", "rename a/other a/renamed")
    simulation.run_cycle()


def resolve_only_created_removed_and_renamed_fids():
    def compare_links(original, steps, base, changes, inodes, fids):
        dirty = changes.dirty
        fids = fids & (dirty.created | dirty.removed | dirty.renamed)
        return original(steps, base, changes, inodes, fids)

    return patch_function(flag_resolution, "_compare_links", compare_links)


def resolve_only_the_fids_of_flags():
    def compare_links(original, steps, base, changes, inodes, fids):
        stores = [SummaryStore(shard, "fidsync") for shard in steps.executor._source.shards]
        flags = [store.read_summary(key) for store in stores for key in store.list_ranges()]
        fids = fids & BitMap64(fid for flag in flags for fid in flag.dirty.fids)
        return original(steps, base, changes, inodes, fids)

    return patch_function(flag_resolution, "_compare_links", compare_links)


def apply_the_records_of_resolved_directories():
    def resolve_flags(original, steps, state, changes, metadata, directories):
        metadata = original(steps, state, changes, metadata, directories)
        tasks = steps.create_reduce_tasks(changes.scan, BitMap64(), BitMap64())
        entries = metadata.entries.merge_results(steps.collect_results(tasks))
        return metadata._replace(entries=entries)

    return patch_function(listing, "resolve_flags", resolve_flags)


def trust_overflowed_links():
    return patch_function(flag_tasks, "select_miscounted_links", lambda *_: BitMap64())


def omit_the_directories_of_flags():
    def read_log(original, *arguments):
        return original(*arguments)[0], {}

    return patch_function(flag_tasks, "read_log", read_log)


def omit_the_directories_of_records():
    def read_log(original, *arguments):
        records, flags = original(*arguments)
        return records.clear(), flags

    return patch_function(flag_tasks, "read_log", read_log)


def skip_the_base_for_straddled_fids():
    def read_base_links(original, context, task):
        return original(context, replace(task, created_fids=task.straddled_fids))

    return patch_function(flag_tasks, "_read_base_links", read_base_links)


def resolve_flags_beside_a_walk():
    return patch_function(flag_resolution, "is_active", lambda *_: False)
