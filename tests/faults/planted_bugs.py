"""Bugs that the checker must detect. Each is patched into the nodes of one role as they start.

The imports are local, so that simulator servers do not load the columnar libraries.
"""

import os
import stat

from msgspec.structs import replace

from tests.faults.wrapping import wrap_function


def clear_before_publish():
    from fidsync.sender.coordinator import cycle

    @wrap_function(cycle, "replicate_window")
    def replicate_window(original, steps, state, source, budget):
        result = original(steps, state, source, budget)
        for shard, end_index in zip(source.shards, steps.plan.cut.indexes, strict=True):
            if end_index:
                shard.clear_records(steps.plan.consumer, end_index)
        return result


def omit_fsync(is_omitted_type):
    @wrap_function(os, "fsync")
    def sync_file(original, descriptor):
        if not is_omitted_type(os.fstat(descriptor).st_mode):
            original(descriptor)


def cut_without_barrier():
    from fidsync.source.simulator.adapter import SimulatorSource

    # The simulator takes no snapshot without a barrier, so only the indexes are read outside it.
    @wrap_function(SimulatorSource, "freeze")
    def freeze_source(original, source, timeout_seconds):
        indexes = [shard.get_log_state("fidsync").current_index for shard in source.shards]
        return replace(original(source, timeout_seconds), indexes=indexes)


def ignore_open_files():
    from pyroaring import BitMap64

    from fidsync.source.simulator.adapter import SimulatorSource

    wrap_function(SimulatorSource, "list_open_files")(lambda _original, _source: BitMap64())


def ignore_carried_fids():
    from fidsync.sender.coordinator import cycle

    @wrap_function(cycle, "replicate_window")
    def replicate_window(original, *arguments):
        result = original(*arguments)
        position = result.request.position
        position = replace(position, recheck_fids=position.cut.open_fids)
        return result._replace(request=replace(result.request, position=position))


def purge_before_flag():
    from fidsync.sender.backlog import limiter as backlog

    @wrap_function(backlog, "read_segment")
    def read_segment(original, shard, consumer, index_range):
        result = original(shard, consumer, index_range)
        shard.clear_records(consumer, index_range.end)
        return result


PLANTED_BUGS = {
    "clear_before_publish": ("sender", clear_before_publish),
    "omit_file_fsync": ("receiver", lambda: omit_fsync(stat.S_ISREG)),
    "omit_directory_fsync": ("receiver", lambda: omit_fsync(stat.S_ISDIR)),
    "cut_without_barrier": ("sender", cut_without_barrier),
    "ignore_open_files": ("sender", ignore_open_files),
    "ignore_carried_fids": ("sender", ignore_carried_fids),
    "purge_before_flag": ("sender", purge_before_flag),
}
