"""What the manifest records for compaction. The progress of collection is in the ledger."""

import msgspec


class GarbageState(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # The last point at the time when a `Damage` was last dropped. See `VersionFilter`.
    unchecked_point_id: int = 0
