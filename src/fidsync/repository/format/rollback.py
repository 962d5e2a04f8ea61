"""Source servers that were restored from an older copy, and the comparison of their share."""

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.fid import default_to_empty


class Rollback(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """From `point_id` on, data versions can repeat, and so can the FIDs of `metadata_servers`."""

    point_id: int
    metadata_servers: list[str]
    storage_servers: list[str]

    @property
    def server_names(self) -> list[str]:
        return self.metadata_servers + self.storage_servers


class RollbackProgress(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What remains to be compared. The root is pending meanwhile, so every point is partial."""

    rollback: Rollback
    next_fid: int | None = 0  # In the backup's `inodes` table. None after its end.
    absent_fids: BitMap64 = default_to_empty()  # Other servers may still have names for these.
    next_included_fid: int | None = None  # Stored by release 0.2. The audit does that search.
