"""How a failback changes the manifest: the former primary resumes, or a new epoch begins."""

from msgspec import UNSET
from msgspec.structs import replace

from fidsync.repository.commits.publication import check_source
from fidsync.repository.format.catalog import Catalog, require_patches_feature
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.pending import PendingState

PRELOAD_EPOCH = 0  # Its tables belong to no point.
PRELOAD_POINT_ID = (1 << 63) - 1  # Selects their newest rows.


def accept_source(
    catalog: Catalog,
    manifest: Manifest,
    source_identity: str,
    consumer: str,
    point_id: int | None,
    *,
    accepts_rollback: bool,
    failback_cursor: bytes | None = None,
) -> Manifest:
    if not manifest.promoted:
        check_source(manifest, source_identity, consumer)
        return manifest
    manifest = replace(
        require_patches_feature(drop_preloaded_runs(catalog, manifest, source_identity)),
        preload_identity=None,
        failback_cursor=failback_cursor or UNSET,
    )
    if (manifest.source_identity, manifest.consumer) == (source_identity, consumer):
        return replace(
            manifest,
            promoted=False,
            promotion_id=UNSET,
            resumption_count=manifest.resumption_count + 1,
            accepts_rollback=accepts_rollback,
        )
    point = manifest.newest_point or manifest.last_point
    if point_id is not None:
        point = catalog.find_point(manifest, point_id)
    return replace(
        manifest,
        epoch=manifest.epoch + 1,
        source_identity=source_identity,
        consumer=consumer,
        promoted=False,
        promotion_id=UNSET,
        position=None,
        entry_count=0,
        miscounted_point_id=UNSET,
        pending=PendingState(),
        origin_point_id=point.point_id if point else None,
    )


def drop_preloaded_runs(catalog: Catalog, manifest: Manifest, source_identity: str) -> Manifest:
    """Remove what any but the current failback to `source_identity` has preloaded."""
    if manifest.preload_identity == source_identity:
        return manifest
    keys = {run.object_key for run in catalog.list_runs(manifest) if run.epoch == PRELOAD_EPOCH}
    return catalog.remove_runs(manifest, keys)


def list_used_epochs(manifest: Manifest, points: list[Point]) -> set[int]:
    epochs = {manifest.epoch, *(point.epoch for point in points)}
    is_preloading = manifest.preload_identity or manifest.adopted_point_id
    return epochs | {PRELOAD_EPOCH} if is_preloading else epochs
