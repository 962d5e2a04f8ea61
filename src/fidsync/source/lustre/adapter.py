"""The source interface on Lustre, implemented by calls to agents."""

import logging
import math
import time
from collections.abc import Collection, Sequence

from pyroaring import BitMap64

from fidsync.changelog.fid import union_bitmaps
from fidsync.config import LustreConfig, TlsConfig
from fidsync.encoding import Buffer
from fidsync.errors import FidsyncError
from fidsync.shards import format_shard_name
from fidsync.source.interface import Barrier, Consumer, LogState, Shard, Snapshot, UnloggedChanges
from fidsync.source.lustre import messages
from fidsync.source.lustre.barriers import BarrierController, LustreBarrier
from fidsync.source.lustre.changes import ChangeTracker
from fidsync.source.lustre.messages import MGS, ROOT_TARGET, ChangelogState, ChangelogUser
from fidsync.source.lustre.mounts import SnapshotMounter
from fidsync.source.lustre.routing import Router
from fidsync.source_errors import ConsumerMissingError

logger = logging.getLogger(__name__)

# An MDT that starts without a change log user restarts its indexes and user IDs. Indexes must
# never decrease, so each registration has its own range.
_INDEXES_PER_REGISTRATION = 10**14
_READ_ATTEMPT_COUNT = 2  # Lustre's reader takes some I/O errors for the end of a log file.
_PING_INTERVAL_SECONDS = 10.0  # Each sender pings hundreds of OSTs.


def _get_origin_index(state: ChangelogState) -> int:
    return max(state.registration_count - 1, 0) * _INDEXES_PER_REGISTRATION


class LustreStateStore:
    def __init__(self, router: Router, target: str) -> None:
        self._router = router
        self._target = target

    def get(self, key: str) -> bytes | None:
        return self._router.call_target(self._target, messages.GetState(self._target, key))

    def list_keys(self, prefix: str) -> list[str]:
        return self._router.call_target(self._target, messages.ListStateKeys(self._target, prefix))

    def create(self, key: str, value: bytes) -> bool:
        request = messages.CreateState(self._target, key, value)
        return self._router.call_target(self._target, request)

    def delete(self, key: str) -> None:
        self._router.call_target(self._target, messages.DeleteState(self._target, key))


class LustreShard:
    def __init__(self, router: Router, index: int, consumer: str) -> None:
        target = format_shard_name(index)
        self.index, self.name = index, target
        self.state_store = LustreStateStore(router, target)
        self._consumer = consumer
        self._router = router
        self._target = target

    def register_consumer(self, consumer: str) -> None:
        self._router.call_target(self._target, messages.RegisterConsumer(self._target, consumer))

    def deregister_consumer(self, consumer: str) -> None:
        self._router.call_target(self._target, messages.DeregisterConsumer(self._target, consumer))

    def get_log_state(self, consumer: str) -> LogState:
        state = self._get_changelog_state(consumer)
        origin_index, consumer_state = _get_origin_index(state), None
        if user := state.user:
            registration_id, position = origin_index + user.user_id, origin_index + user.position
            consumer_state = Consumer(registration_id, position, origin_index)
        return LogState(origin_index + state.current_index, consumer_state, state.boot_id)

    def read_records(self, start_index: int, end_index: int) -> Buffer:
        from fidsync.source.lustre.records import RecordBlock

        state = self._get_changelog_state(self._consumer)
        origin_index = _get_origin_index(state)
        start_index, end_index = (max(i - origin_index, 0) for i in (start_index, end_index))
        commit = messages.GetChangelogState(self._target, self._consumer, end_index)
        end_index = min(end_index, self._router.call_target(self._target, commit).current_index)
        request = messages.ReadRecords(self._target, start_index, end_index)
        for _ in range(_READ_ATTEMPT_COUNT):
            block = RecordBlock(self._router.call_client(request), end_index)
            if not (unusable_index := block.find_unusable_index(start_index)):
                return block.encode_records(origin_index)
            consumer = self.get_log_state(self._consumer).consumer
            if not consumer or origin_index + unusable_index <= consumer.position:  # Purged.
                return block.encode_records(origin_index)
        logger.warning(
            "record is missing or has no FID",
            extra={"target": self._target, "index": unusable_index},
        )
        return block.encode_records(origin_index, unusable_index)

    def clear_records(self, consumer: str, end_index: int) -> None:
        user, origin_index = self._require_user(consumer)
        if 0 < end_index <= origin_index:
            return
        end_index = max(end_index - origin_index, 0)
        if self._router.call_client(messages.ClearRecords(self._target, user.user_id, end_index)):
            return
        # Lustre uses the same error numbers for a missing user and for an index out of range.
        if self._require_user(consumer)[0].position <= end_index:
            raise FidsyncError(f"{self._target} refused to clear records up to index {end_index}")

    def _get_changelog_state(self, consumer: str) -> ChangelogState:
        request = messages.PeekChangelogState(self._target, consumer)
        return self._router.call_target(self._target, request)

    def _require_user(self, consumer: str) -> tuple[ChangelogUser, int]:
        state = self._get_changelog_state(consumer)
        if state.user:
            return state.user, _get_origin_index(state)
        raise ConsumerMissingError(f"consumer {consumer!r} is not registered on {self._target}")


class LustreSource:
    def __init__(self, config: LustreConfig, tls: TlsConfig, consumer: str) -> None:
        self._router = Router(config, tls)
        self._consumer = consumer
        self._changes = ChangeTracker(
            self._router, consumer, LustreStateStore(self._router, ROOT_TARGET)
        )
        self._down_targets: list[str] = []
        self._ping_time = -math.inf
        self._mounter = SnapshotMounter(self._router)
        self._barriers = BarrierController(
            self._router, self._mounter, self._read_indexes, config.failover_timeout_seconds
        )
        self.shards: list[Shard] = [
            LustreShard(self._router, index, consumer) for index in config.list_shard_indexes()
        ]

    def check_servers(self) -> None:
        self._router.list_targets()

    def list_down_servers(self, suspect_names: Collection[str] = ()) -> list[str]:
        is_outdated = time.monotonic() > self._ping_time + _PING_INTERVAL_SECONDS
        if is_outdated or not set(suspect_names) <= set(self._down_targets):
            targets = [name for name in self._router.list_targets() if name.startswith("OST")]
            self._down_targets = self._router.list_unreachable_targets(targets)
            self._ping_time = time.monotonic()
        return self._down_targets

    def list_retired_servers(self) -> list[str]:
        return self._router.retired_targets

    def get_identity(self) -> str:
        return self._router.call_target(ROOT_TARGET, messages.GetIdentity())

    def count_inodes(self) -> int:
        return self._router.call_client(messages.CountInodes())

    def count_bytes(self) -> int:
        targets = [target for target in self._router.list_targets() if target.startswith("OST")]
        usages = self._router.call_reachable_targets(targets, messages.GetSpaceUsage)
        return sum(usage.live_bytes for usage in usages)

    def get_free_fraction(self) -> float:
        router = self._router
        usages = [router.call_target(ROOT_TARGET, messages.GetSpaceUsage(ROOT_TARGET))]
        usages += router.call_reachable_targets(self._list_other_targets(), messages.GetSpaceUsage)
        return min(u.available_bytes / (u.available_bytes + u.used_bytes) for u in usages)

    def prepare_barrier(self) -> None:
        self._barriers.prepare_barrier()

    def freeze(self, timeout_seconds: float, snapshot_name: str | None = None) -> Barrier:
        return self._barriers.freeze(timeout_seconds)

    def thaw(self, barrier: Barrier) -> float | None:
        assert isinstance(barrier, LustreBarrier)
        return self._barriers.thaw(barrier)

    def create_snapshot(self, name: str, barrier: Barrier) -> None:
        assert isinstance(barrier, LustreBarrier)
        self._barriers.create_snapshot(name, barrier)

    def list_snapshots(self) -> list[str]:
        """Skip nodes that are down, so that the others release their part of a snapshot.

        MDT0000 has every complete snapshot. Another node reports its part when it returns.
        """
        router = self._router
        replies = [router.call_target(ROOT_TARGET, messages.ListSnapshots(ROOT_TARGET))]
        replies += router.call_reachable_targets(self._list_other_targets(), messages.ListSnapshots)
        replies += router.call_reachable_clients(messages.ListClientMounts())
        return sorted({name for names in replies for name in names})

    def destroy_snapshot(self, name: str) -> None:
        router = self._router
        router.call_reachable_clients(messages.UnmountClient(name))
        router.call_reachable_targets(
            self._list_other_targets(), lambda target: messages.DestroySnapshot(target, name)
        )
        self._barriers.snapshot_barriers.pop(name, None)
        # A target that registers during the erasure would recreate a part of the configuration.
        self._mounter.wait_for_mount(name)
        # The slot of a snapshot that only a returned server had may be in use again.
        if name in router.call_target(ROOT_TARGET, messages.ListSnapshots(ROOT_TARGET)):
            # The name stays listed, and so the caller retries, until the configuration is erased.
            router.call_target(MGS, messages.EraseConfiguration(name))
            router.call_target(ROOT_TARGET, messages.DestroySnapshot(ROOT_TARGET, name))

    def open_snapshot(self, name: str, unavailable_servers: Sequence[str] = ()) -> Snapshot:
        from fidsync.source.lustre.snapshot import LustreSnapshot

        return LustreSnapshot(self._router, self._changes, self._mounter, name, unavailable_servers)

    def list_open_files(self) -> BitMap64:
        router = self._router
        return union_bitmaps(router.call_targets(router.metadata_targets, messages.ListOpenFiles))

    def list_unlogged_changes(self, cursor: bytes | None, snapshot_name: str) -> UnloggedChanges:
        barrier = self._barriers.snapshot_barriers[snapshot_name]
        return self._changes.list_data_changes(cursor, snapshot_name, barrier)

    def release_unlogged_changes(self, cursor: bytes) -> None:
        self._changes.release_cursors(cursor)

    def resolve_fids(self, fids: BitMap64) -> dict[int, bytes]:
        return self._router.call_client(messages.ResolveFids(fids))

    def resolve_path(self, path: bytes) -> int | None:
        return self._router.call_client(messages.ResolvePath(path))

    def close(self) -> None:
        self._router.close()

    def _read_indexes(self) -> list[int]:
        states = self._router.call_targets(
            self._router.metadata_targets,
            lambda target: messages.PeekChangelogState(target, self._consumer),
        )
        return [_get_origin_index(state) + state.current_index for state in states]

    def _list_other_targets(self) -> list[str]:
        return [target for target in self._router.list_targets() if target != ROOT_TARGET]
