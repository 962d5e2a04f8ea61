"""The files whose writes can be in a client's cache at a cut, and so in no snapshot."""

import msgspec
from pyroaring import BitMap64

_GENERATION_COUNT = 4  # Per write-back time. It bounds the FID sets of a manifest.

# By the time of the last cut whose window had such a record: FIDs with a record of a write.
RecentWrites = dict[int, BitMap64]


class WriteBack(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    duration_ns: int  # Clients write back their cache within this time.
    indexes: dict[str, int]  # By shard name: an index from at least that long before the cut.

    def update_recent_writes(
        self, old: RecentWrites, cut_time_ns: int, added_fids: BitMap64, removed_fids: BitMap64
    ) -> RecentWrites:
        """Return the generations that can still be cached at the cut."""
        generation_ns = self.duration_ns // _GENERATION_COUNT + 1
        generations = {}
        for time_ns, fids in old.items():
            is_current = added_fids and time_ns // generation_ns == cut_time_ns // generation_ns
            if is_current or time_ns > cut_time_ns:  # The clock can have been set back.
                added_fids = added_fids | fids
            elif cut_time_ns - time_ns < self.duration_ns:
                generations[time_ns] = fids
        if added_fids := added_fids - removed_fids:
            added_fids.run_optimize()  # A client allocates consecutive FIDs.
            generations[cut_time_ns] = added_fids
        return generations
