"""The manifest's record of rows or data of which no intact copy remains."""

from blake3 import blake3
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap, to_series
from fidsync.repository.format.runs import Bounds


class Damage(Bounds, frozen=True, kw_only=True):
    """A lost run, which is no longer live, or the `chunks` rows that need a damaged pack.

    The commit that adds it also closes the open plan and the backfill job. Windows then rebuild
    the affected files from the source, and are partial until they have finished.
    """

    object_key: str  # Identifies the damage.
    table: str
    epoch: int
    fids: BitMap64 | None = None  # The values of the rows' first key column, if they are known.
    complete_point_id: int = 0  # The newest intact complete point before `min_point_id`, if any.
    repaired_point_id: int | None = None  # The first later point that is not affected.
    # The `hash_pack_key` of each damaged pack, or None for a lost run. The rows that refer to such
    # a pack are intact, and a read of the lost bytes fails its checksum.
    pack_hashes: BitMap64 | None = None
    is_final: bool = False  # The scrub has repaired the older points as far as possible.

    def affects_point(self, epoch: int, point_id: int) -> bool:
        is_repaired = self.repaired_point_id is not None and point_id >= self.repaired_point_id
        return epoch == self.epoch and point_id >= self.min_point_id and not is_repaired

    def select_fids(self, fids: BitMap64) -> BitMap64:
        """Return the `fids` that can be the first key column of an affected row."""
        if self.fids is not None:
            return fids & self.fids
        values = to_series(fids)
        return to_bitmap(values.filter(values.is_between(self.first_fid, self.last_fid)))

    def covers_pack(self, pack_key: str) -> bool:
        return self.pack_hashes is not None and hash_pack_key(pack_key) in self.pack_hashes


def hash_pack_key(pack_key: str) -> int:
    return int.from_bytes(blake3(pack_key.encode()).digest(8), "big")
