"""The manifest's record of rows or data of which no intact copy remains."""

from pyroaring import BitMap64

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
    complete_point_id: int = 0  # The newest complete point before `min_point_id`, if any.
    repaired_point_id: int | None = None  # The first later point that is not affected.

    def affects_point(self, epoch: int, point_id: int) -> bool:
        is_repaired = self.repaired_point_id is not None and point_id >= self.repaired_point_id
        return epoch == self.epoch and point_id >= self.min_point_id and not is_repaired
