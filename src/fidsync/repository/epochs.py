"""How a failback changes the manifest: the former primary resumes, or a new epoch begins."""

from msgspec.structs import replace

from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.pending import PendingState
from fidsync.repository.publication import check_source


def accept_source(
    catalog: Catalog, manifest: Manifest, source_identity: str, consumer: str, point_id: int | None
) -> Manifest:
    if not manifest.promoted:
        check_source(manifest, source_identity, consumer)
        return manifest
    if (manifest.source_identity, manifest.consumer) == (source_identity, consumer):
        return replace(
            manifest,
            promoted=False,
            resumption_count=manifest.resumption_count + 1,
            accepts_rollback=True,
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
        position=None,
        entry_count=0,
        pending=PendingState(),
        origin_point_id=point.point_id if point else None,
    )
