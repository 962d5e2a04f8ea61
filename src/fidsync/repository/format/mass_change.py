"""The manifest's record of a subtree in which most files were deleted or overwritten."""

import msgspec


class MassChange(msgspec.Struct, frozen=True, kw_only=True):
    """Reported until its hold is released. The counts are estimates in a large subtree."""

    hold_label: str  # At the limit of automatic holds, that of an earlier point.
    clean_point_id: int  # The last point before the change.
    point_id: int  # The point in which it was detected.
    path: bytes
    uid: int  # The owner of most of the affected files.
    file_count: int
    deleted_count: int
    overwritten_count: int
