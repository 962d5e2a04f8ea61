"""Bugs that need a cluster. Each is patched into the nodes of one role as they start.

The imports are local, so that simulator servers do not load the columnar libraries.
"""

import os
import stat

from msgspec.structs import replace

from tests.faults.wrapping import wrap_function


def clear_before_publish():
    from tests.faults.simulation import planted_bugs

    planted_bugs.clear_before_publish().start()


def omit_fsync(is_omitted_type):
    @wrap_function(os, "fsync")
    def sync_file(original, descriptor):
        if not is_omitted_type(os.fstat(descriptor).st_mode):
            original(descriptor)


def cut_without_barrier():
    from fidsync.source.simulator.adapter import SimulatorSource

    # The simulator takes no snapshot without a barrier, so only the indexes are read outside it.
    @wrap_function(SimulatorSource, "freeze")
    def freeze_source(original, source, *arguments):
        indexes = [shard.get_log_state("fidsync").current_index for shard in source.shards]
        return replace(original(source, *arguments), indexes=indexes)


def ignore_unknown_servers():
    from fidsync.source.simulator.placement import SnapshotPlacement
    from fidsync.source.simulator.servers import Servers

    @wrap_function(Servers, "check_membership")
    def check_membership(_original, servers):
        return servers._read_membership(None)

    @wrap_function(SnapshotPlacement, "__init__")
    def create_placement(original, placement, servers, snapshot_name):
        original(placement, servers, snapshot_name)
        placement.shard_indexes = servers.shard_indexes


def trust_log_of_new_shard():
    from fidsync.sender.coordinator import cycle

    @wrap_function(cycle, "create_plan")
    def create_plan(original, *arguments):
        return replace(original(*arguments), lists_changed_inodes=False)


PLANTED_BUGS = {
    "ignore_unknown_servers": ("sender", ignore_unknown_servers),
    "trust_log_of_new_shard": ("sender", trust_log_of_new_shard),
    "clear_before_publish": ("sender", clear_before_publish),
    "omit_file_fsync": ("receiver", lambda: omit_fsync(stat.S_ISREG)),
    "omit_directory_fsync": ("receiver", lambda: omit_fsync(stat.S_ISDIR)),
    "cut_without_barrier": ("sender", cut_without_barrier),
}
