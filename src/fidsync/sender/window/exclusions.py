"""Ends an exclusion of `fidsync exclude` once its FID can name another file.

A source reuses FIDs only after it is formatted, or a shard is restored from a copy. If a published
cut had the file, its loss is detected as a rollback. Until then, any restart can be such a loss.
"""

import logging

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import format_fid
from fidsync.control.cut import CutResult
from fidsync.control.state import Controls, SourceState, is_same_instance
from fidsync.repository.format.position import ResumePosition
from fidsync.source.interface import Source

logger = logging.getLogger(__name__)


def expire_exclusions(
    source: Source, state: SourceState, base: ResumePosition | None, result: CutResult
) -> Controls:
    """Return the controls for the window of `result`, after removing the unsafe exclusions."""
    controls, cut = state.read_controls(), result.cut
    if not controls.excluded_fids:
        return controls
    valid_ids: set[str | None] = {None} if base else set()  # Release 0.2 recorded none.
    recorded_ids = set(controls.exclusion_instance_ids.values())
    valid_ids.update(id_ for id_ in recorded_ids if is_same_instance(id_, source, cut.boot_ids))
    # `recheck_fids` has the excluded files that exist at the base's cut.
    expired_fids = BitMap64(
        fid
        for fid in controls.excluded_fids - (base.recheck_fids if base else BitMap64())
        if controls.exclusion_instance_ids.get(fid) not in valid_ids
    )
    shard_names = result.rolled_back_servers.intersection(cut.shard_names)
    if cut.shard_names[0] in shard_names:  # Its state store can have revived ended exclusions.
        expired_fids = controls.excluded_fids
    elif shard_names:
        snapshot = source.open_snapshot(cut.snapshot_name, cut.unavailable_servers)
        expired_fids |= snapshot.select_stored_fids(controls.excluded_fids, shard_names)
    if not expired_fids:
        return controls
    state.remove_exclusions(expired_fids)
    logger.warning(
        "exclusions ended, because their FIDs can name other files",
        extra={"fids": list(map(format_fid, expired_fids))},
    )
    return replace(controls, excluded_fids=controls.excluded_fids - expired_fids)
