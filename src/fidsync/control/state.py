"""The replicator's durable state at the primary site, kept in the source's state store.

Every key starts with the consumer name, so several backups of one source are independent.
"""

import hashlib
import uuid
from collections.abc import Callable, Iterable

import msgspec
from pyroaring import BitMap64

from fidsync.control.schedule import WeeklyPeriod
from fidsync.repository.format.position import Walk
from fidsync.shards import ShardVector
from fidsync.source.interface import Source
from fidsync.source.register import CasRegister


class WalkProgress(msgspec.Struct, frozen=True, kw_only=True):
    reason: str
    start_time_ns: int
    visited_inode_count: int
    listed_directory_count: int
    pending_inode_count: int
    pending_directory_count: int
    visited_bytes: int = 0


def summarize_walk(walk: Walk) -> WalkProgress:
    return WalkProgress(
        reason=walk.reason,
        start_time_ns=walk.start_time_ns,
        visited_inode_count=walk.visited_inode_count,
        listed_directory_count=walk.listed_directory_count,
        visited_bytes=walk.visited_bytes,
        pending_inode_count=len(walk.pending_fids),
        pending_directory_count=len(walk.pending_directories),
    )


class RecordLoss(msgspec.Struct, frozen=True):
    time_ns: int
    reason: str


class Publication(ShardVector, frozen=True, kw_only=True):
    """The newest published window. It is recorded before it is confirmed or its log cleared."""

    repository_id: str
    point_id: int
    recovery_point_id: int | None
    pending_file_count: int | None = None  # None if unknown.
    failback_count: int = 0
    is_promoted: bool = False  # A sender has seen a promotion since.
    # For status while the backup is unreachable.
    cut_time_ns: int
    recovery_point_time_ns: int | None
    walk: WalkProgress | None
    record_loss: RecordLoss | None  # The last one, also after the backup has caught up.


class Controls(msgspec.Struct, frozen=True, kw_only=True):
    """What the operator has requested."""

    is_paused: bool = False
    max_bytes_per_second: float | None = None  # At all times.
    scheduled_limits: dict[WeeklyPeriod, float] = {}  # In bytes per second.
    excluded_fids: BitMap64 = msgspec.field(default_factory=BitMap64)
    exclusion_instance_ids: dict[int, str] = {}  # By FID, from when it was excluded.
    resync_requests: dict[str, int] = {}  # Request ID to the FID of a subtree root.
    # Replication may continue although the repository lacks this publication.
    abandoned_point_id: int | None = None

    def get_limit(self, unix_seconds: float) -> float | None:
        """Return the lowest bandwidth limit that applies at that time, in bytes per second."""
        schedule = self.scheduled_limits
        limits = [schedule[period] for period in schedule if period.contains_time(unix_seconds)]
        return min(filter(None, [self.max_bytes_per_second, *limits]), default=None)


def compute_instance_id(source: Source, boot_ids: Iterable[str]) -> str:
    """Return one word per shard, which changes if `source` is formatted or that shard restarts."""
    identity = source.get_identity()
    return " ".join(_hash_words(identity, boot_id) for boot_id in boot_ids)


def is_same_instance(instance_id: str, source: Source, boot_ids: list[str]) -> bool:
    """A restart replaces a word, whereas a new or a retired shard only adds or removes one."""
    old, new = set(instance_id.split()), set(compute_instance_id(source, boot_ids).split())
    legacy_id = _hash_words(source.get_identity(), *boot_ids)
    return old <= new or new <= old or instance_id == legacy_id


def _hash_words(*words: str) -> str:
    return hashlib.blake2b(" ".join(words).encode(), digest_size=16).hexdigest()


class LeaseClaim(msgspec.Struct, frozen=True):
    holder: str
    is_connected: bool  # To both sites, as far as the holder knows.
    is_slow: bool = False  # Its peers execute tasks much faster.
    blocked_seconds: float = 0.0  # For which its current probe of the sites has had no result.


class SourceState:
    def __init__(self, source: Source, consumer: str) -> None:
        self._store = store = source.shards[0].state_store
        self._archive_prefix = f"{consumer}/archived-publications/"
        self.lease = CasRegister(store, f"{consumer}/lease/", LeaseClaim)
        self.publication = CasRegister(store, f"{consumer}/publication/", Publication)
        self._controls = CasRegister(store, f"{consumer}/controls/", Controls)

    def read_publication(self) -> Publication | None:
        return self.publication.read_version()[1]

    def archive_publication(self) -> None:
        """Allow another repository, but keep what reveals a rollback of the present one."""
        if publication := self.read_publication():
            self._get_archive(publication.repository_id).update_value(lambda _: publication)
        self.publication.delete_value()

    def restore_publication(self, repository_id: str) -> Publication | None:
        """Make the archived publication of `repository_id` the current one, and return it."""
        if archived := self.read_archived_publication(repository_id):
            self.publication.update_value(lambda current: current or archived)
        return archived

    def read_archived_publication(self, repository_id: str) -> Publication | None:
        return self._get_archive(repository_id).read_version()[1]

    def read_last_publication(self) -> Publication | None:
        """Return the current publication, or else the newest archived one."""
        if publication := self.read_publication():
            return publication
        ids = {key.split("/")[-2] for key in self._store.list_keys(self._archive_prefix)}
        publications = filter(None, map(self.read_archived_publication, ids))
        return max(publications, key=lambda item: item.cut_time_ns, default=None)

    def _get_archive(self, repository_id: str) -> CasRegister[Publication]:
        return CasRegister(self._store, f"{self._archive_prefix}{repository_id}/", Publication)

    def read_controls(self) -> Controls:
        return self._controls.read_version()[1] or Controls()

    def update_controls(self, get_changes: Callable[[Controls], dict[str, object]]) -> None:
        """Replace the fields that `get_changes` returns for the current controls."""

        def update(controls: Controls | None) -> Controls:
            controls = controls or Controls()
            return msgspec.structs.replace(controls, **get_changes(controls))

        self._controls.update_value(update)

    def add_exclusions(self, fids: BitMap64, instance_id: str) -> None:
        """`instance_id` must have been computed before `fids` were resolved."""
        new_ids = dict.fromkeys(fids, instance_id)
        self.update_controls(
            lambda old: {
                "excluded_fids": old.excluded_fids | fids,
                "exclusion_instance_ids": old.exclusion_instance_ids | new_ids,
            }
        )

    def remove_exclusions(self, fids: BitMap64) -> None:
        def get_changes(old: Controls) -> dict[str, object]:
            ids = {fid: id_ for fid, id_ in old.exclusion_instance_ids.items() if fid not in fids}
            return {"excluded_fids": old.excluded_fids - fids, "exclusion_instance_ids": ids}

        self.update_controls(get_changes)

    def request_resync(self, *fids: int) -> None:
        request = {uuid.uuid4().hex: fid for fid in fids}
        self.update_controls(lambda old: {"resync_requests": old.resync_requests | request})

    def complete_resync_requests(self, request_ids: list[str]) -> None:
        def get_changes(old: Controls) -> dict[str, object]:
            requests = {k: fid for k, fid in old.resync_requests.items() if k not in request_ids}
            return {"resync_requests": requests}

        self.update_controls(get_changes)
