"""The manifest's record of the progress of garbage collection."""

import msgspec


class GarbageState(msgspec.Struct, frozen=True, kw_only=True):
    collected_sequence: int = 0  # Nothing that an older manifest released remains.
    # The last point at the time when a `Damage` was last dropped. See `VersionFilter`.
    unchecked_point_id: int = 0
