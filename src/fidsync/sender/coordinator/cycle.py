"""The replication cycle: cut, replicate the window, publish, clear.

The coordinator can stop after any statement. The manifest commits a window's data together with
its resume position, records are cleared only afterwards, and every step can be repeated.
"""

import logging
import time
from collections.abc import Callable

from fidsync.changelog.merge import MissingRecordsError
from fidsync.config import Config
from fidsync.errors import CorruptDataError
from fidsync.receiver.messages import GetManifest, OpenPlan, Publish
from fidsync.repository.format.manifest import Manifest, WindowStats
from fidsync.repository.format.position import Plan
from fidsync.repository.publication import check_source
from fidsync.repository.store.base import ObjectMissingError
from fidsync.sender.coordinator.cut import SourceController
from fidsync.sender.coordinator.dispatcher import Dispatcher
from fidsync.sender.coordinator.planning import advance_publication, check_repository, create_plan
from fidsync.sender.coordinator.steps import WindowSteps
from fidsync.sender.coordinator.sync_requests import SyncRequests
from fidsync.sender.coordinator.window import replicate_window
from fidsync.sender.messages import SyncReply
from fidsync.sender.state import SourceState
from fidsync.sender.uplink import Uplink
from fidsync.source.errors import ConsumerMissingError, SnapshotMissingError, UnreadableFileError
from fidsync.source.interface import Source

logger = logging.getLogger(__name__)

# Repeating the plan cannot help after these. After any other error, it resumes.
_PLAN_ERRORS = (
    ConsumerMissingError,
    CorruptDataError,
    MissingRecordsError,
    ObjectMissingError,
    SnapshotMissingError,
    UnreadableFileError,
)


class Coordinator:
    def __init__(
        self,
        config: Config,
        source: Source,
        uplink: Uplink,
        create_dispatcher: Callable[[int, bool], Dispatcher],
    ) -> None:
        self.sync_requests = SyncRequests()
        self.controller = SourceController(source, config.replication)
        self._config = config
        self._source = source
        self._state = SourceState(source, config.replication.consumer)
        self._uplink = uplink
        self._create_dispatcher = create_dispatcher
        self._missing_records: dict[int, str] = {}  # Error by the point ID of the plan's base.

    def run_cycle(self) -> None:
        self.controller.register_consumer()
        manifest = self._read_manifest()
        is_resumed = self.release_snapshots(manifest.plan)
        if not is_resumed:
            manifest = self._open_plan(manifest)
        assert manifest.plan is not None
        plan = manifest.plan
        try:
            published = self._publish_window(manifest, plan, is_resumed)
        except _PLAN_ERRORS as error:
            if isinstance(error, MissingRecordsError):
                # If another coordinator has published those records, the next base differs.
                self._missing_records = {manifest.last_point_id: str(error)}
            self._source.destroy_snapshot(plan.cut.snapshot_name)
            raise
        self._release_window(published, plan)

    def release_snapshots(self, open_plan: Plan | None = None) -> bool:
        """Destroy the snapshots that are not in use. Return whether `open_plan` has its own."""
        plan_names = {open_plan.cut.snapshot_name} if open_plan else set()
        kept_names = plan_names | self.sync_requests.list_kept_snapshots()
        return bool(self.controller.destroy_snapshots(kept_names) & plan_names)

    def _read_manifest(self) -> Manifest:
        publication = self._state.read_publication()
        manifest = self._uplink.call(GetManifest())
        check_source(manifest, self._source.get_identity(), self._config.replication.consumer)
        check_repository(manifest, publication, self._state.read_controls())
        return manifest

    def _open_plan(self, manifest: Manifest) -> Manifest:
        snapshot_name = self.controller.generate_snapshot_name()
        self.sync_requests.assign_cut(snapshot_name)
        previous_cut = manifest.position.cut if manifest.position else None
        plan = create_plan(
            manifest,
            self.controller.take_cut(snapshot_name, previous_cut),
            self._state.read_controls(),
            source_identity=self._source.get_identity(),
            consumer=self._config.replication.consumer,
            sender_count=len(self._config.senders),
            missing_records=self._missing_records.get(manifest.last_point_id),
        )
        if plan.starts_full_walk and previous_cut:
            logger.warning("full comparison required", extra={"reason": plan.walk_reason})
        manifest = self._uplink.call(OpenPlan(plan))
        logger.info("plan opened", extra={"plan_id": manifest.plan_id, "point_id": plan.point_id})
        return manifest

    def _publish_window(self, manifest: Manifest, plan: Plan, is_resumed: bool) -> Manifest:
        assert manifest.plan_id is not None
        plan_id, snapshot_name = manifest.plan_id, plan.cut.snapshot_name
        steps = WindowSteps(plan_id, plan, self._create_dispatcher(plan_id, is_resumed))
        position = replicate_window(
            steps, manifest.position, self._source, self._config.replication
        )
        publication_start_time = time.monotonic()
        published = self._uplink.call(
            Publish(plan_id, position, steps.runs, WindowStats(**steps.counters))
        )
        logger.info(
            "window published",
            extra={
                "point_id": position.point_id,
                "snapshot_name": snapshot_name,
                "indexes": plan.cut.indexes,
                "is_recovery_point": position.walk is None,
                "publication_seconds": round(time.monotonic() - publication_start_time, 4),
                **steps.counters,
            },
        )
        return published

    def _release_window(self, published: Manifest, plan: Plan) -> None:
        self._state.publication.update_value(lambda old: advance_publication(old, published, plan))
        self.controller.clear_logs(plan.cut)
        if plan.resync_requests:
            self._state.complete_resync_requests(plan.resync_requests)
        if published.position and published.position.walk is None:
            reply = SyncReply(published.last_point_id, plan.cut.snapshot_name)
            self.sync_requests.send_replies(reply)
        if plan.cut.snapshot_name not in self.sync_requests.list_kept_snapshots():
            self._source.destroy_snapshot(plan.cut.snapshot_name)
