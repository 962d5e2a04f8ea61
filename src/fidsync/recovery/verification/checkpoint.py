"""The progress of a verification, from which a later command or another host continues."""

import os
import secrets
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.fid import default_to_empty
from fidsync.encoding import decode_json, encode_json
from fidsync.errors import ConfigurationError
from fidsync.files import write_file_atomically
from fidsync.repository.store.base import PROBE_KEY, ObjectMissingError, Store, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.repository.store.rotation import list_rotated_keys, read_rotated, write_rotated
from fidsync.repository.store.s3 import S3Store

CHECKPOINT_INTERVAL_SECONDS = 10.0
VERIFY_PREFIX = "verify/"  # Of the checkpoints and the mailboxes in the repository.
MARKER_SUFFIX = ".marker"  # See `CheckpointFile`.

# Nobody has asked to resume from a checkpoint in the repository, so it must not hide new damage.
_MAX_STORED_AGE_SECONDS = 3600
_WRITE_INDEX_SECONDS = 10


FidRange = tuple[int, int]  # The end is exclusive.


class Scope(msgspec.Struct, frozen=True):
    """The options --changed-since and --sample, which make a check partial."""

    changed_since_point_id: int | None = None
    sample_fraction: float | None = None


class Comparison(msgspec.Struct):
    """The position of a pass over files: the comparison with the source, or a partial check."""

    epoch: int = 1  # The position and the problems have the FIDs of its source.
    table_index: int = 0  # The number of finished tables. `inodes` and `chunks` end together.
    # A FID and an offset. Earlier releases stored the position in one table as `next_key`.
    next_file_key: tuple[int, int] = (0, 0)
    inode_count: int = 0
    point_ids: list[int] = []  # Each point that the pass has read.
    problems: dict[str, BitMap64] = {}
    # The pass has read all covered chunks that were written up to this point.
    checked_point_id: int | None = None
    sample_ranges: list[FidRange] | None = None  # Sorted and disjoint. None until they are chosen.
    unsampled_ranges: list[FidRange] = []  # What this sample leaves to the next ones.
    changed_inode_count: int = 0
    lacks_source_changes: bool = False  # A snapshot could not list its changes.


class TreeCheck(msgspec.Struct):
    """The position and the intermediate results of the check of one point's tree."""

    point_id: int
    first_cut_time_ns: int  # A rollback can reuse `point_id`.
    step_index: int = 0
    next_key: bytes = b""  # In MessagePack. Empty at the start of a step or a level.
    # See `links`. Both are 0 in each bucket whose links are consistent.
    count_digests: bytes = b""
    index_digests: bytes = b""
    next_bucket: int = 0  # The inconsistent buckets before it have been searched.
    # The walk removes those that it reaches from both sets.
    directory_fids: BitMap64 = default_to_empty()
    parent_fids: BitMap64 = default_to_empty()
    level_fids: BitMap64 = default_to_empty()
    child_fids: BitMap64 = default_to_empty()
    problems: dict[str, BitMap64] = {}


class Checkpoint(msgspec.Struct, kw_only=True):
    repository_id: str
    repository_url: str | None = None  # In a file, because copies share their `repository_id`.
    # In a file too, because two disks can take turns at one URL. See `CheckpointFile`.
    marker_id: str | None = None
    root_ctime_ns: int | None = None
    marker_identity: str | None = None  # See `_read_identity`.
    point_id: int | None  # None for all retained points, or with `comparison`.
    comparison: Comparison | None = None
    scope: Scope | None = None  # None for a full check.
    partial_check: Comparison | None = None  # With `scope`, and without `comparison`.
    last_object_key: str = ""  # Runs and FID sets are checked in key order.
    damaged_object_keys: set[str] = set()  # A resumed run checks these again.
    # Epoch, FID, offset and point ID. A batch can end between two versions of a chunk.
    next_key: tuple[int, int, int, int] = (0, 0, 0, 0)
    chunk_count: int = 0
    data_bytes: int = 0
    damaged_fids: dict[str, BitMap64] = {}  # By pack key.
    # The `tree_check` of earlier releases has other steps, and is ignored.
    tree_check: TreeCheck | None = msgspec.field(default=None, name="tree_progress")
    save_time: float = 0


class CheckpointFile(NamedTuple):
    """A marker in `store` ties the file to one copy of the repository.

    Each save replaces it, so that even a block-level clone has it only if that is as recent.
    If `store` refuses the marker, the change time of its root directory does, which no program
    can copy. It would not do for a writable one, where each new entry changes it.
    In a bucket, the upload time of `PROBE_KEY` stands for that of the root.
    """

    path: Path
    store: Store

    def read_checkpoint(self) -> Checkpoint | None:
        with suppress(FileNotFoundError):
            return decode_json(self.path.read_bytes(), Checkpoint, f"checkpoint {self.path}")
        return None

    def is_same_storage(self, checkpoint: Checkpoint) -> bool:
        if checkpoint.marker_id is None:
            return checkpoint.root_ctime_ns == self._read_root_ctime_ns()
        return _has_marker(self.store, _get_marker_key(checkpoint.marker_id), checkpoint)

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        old_id, new_id = checkpoint.marker_id, secrets.token_hex(16)
        try:
            checkpoint.marker_identity = _write_marker(self.store, _get_marker_key(new_id))
            checkpoint.marker_id = new_id
        except StoreError:
            if old_id is None:
                checkpoint.root_ctime_ns = checkpoint.root_ctime_ns or self._read_root_ctime_ns()
        write_file_atomically(self.path, encode_json(checkpoint))
        if old_id != checkpoint.marker_id:
            self._delete_marker(old_id)

    def delete_checkpoint(self) -> None:
        checkpoint = self.read_checkpoint()
        self.path.unlink(missing_ok=True)
        self._delete_marker(checkpoint.marker_id if checkpoint else None)

    def _delete_marker(self, marker_id: str | None) -> None:
        if marker_id:
            with suppress(StoreError):
                self.store.delete(_get_marker_key(marker_id))

    def _read_root_ctime_ns(self) -> int | None:
        if not (url := self.store.url).startswith("s3://"):
            return Path(url).stat().st_ctime_ns
        with suppress(ObjectMissingError):
            return S3Store(url).read_upload_time_ns(PROBE_KEY)
        return None


def _get_marker_key(marker_id: str) -> str:
    return f"{VERIFY_PREFIX}{marker_id}{MARKER_SUFFIX}"


def _write_marker(store: Store, key: str) -> str:
    """Return the identity of the new marker."""
    store.put(key, b"marker")
    return _read_identity(store, key)


def _has_marker(store: Store, key: str, checkpoint: Checkpoint) -> bool:
    with suppress(*LOSS_ERRORS):
        return _read_identity(store, key) == checkpoint.marker_identity
    return False


def _read_identity(store: Store, key: str) -> str:
    """Return a property of the object `key` that differs in a clone: its upload or change time."""
    store.get(key)
    if store.url.startswith("s3://"):
        return f"{store.url} {S3Store(store.url).read_upload_time_ns(key)}"
    try:
        with Path(store.url, key).open("rb") as file:  # NFS refreshes attributes at an `open`.
            return str(os.fstat(file.fileno()).st_ctime_ns)
    except OSError as error:
        raise StoreError(f"cannot read {key} in repository {store.url}: {error}") from error


def write_state(store: Store, name: str, data: bytes) -> None:
    """The key changes with the time, so that it has few versions, also over many commands."""
    write_rotated(store, name, int(time.time() / _WRITE_INDEX_SECONDS), data)


class CheckpointObject(NamedTuple):
    store: Store
    key: str

    @property
    def marker_key(self) -> str:
        return self.key + MARKER_SUFFIX

    def is_same_storage(self, checkpoint: Checkpoint) -> bool:
        return _has_marker(self.store, self.marker_key, checkpoint)

    def read_checkpoint(self) -> Checkpoint | None:
        with suppress(ObjectMissingError):
            data = read_rotated(self.store, self.key)
            checkpoint = decode_json(data, Checkpoint, f"object {self.key}")
            if time.time() - checkpoint.save_time < _MAX_STORED_AGE_SECONDS:
                return checkpoint
        return None

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        with suppress(StoreError):  # A full repository must stay verifiable.
            if checkpoint.marker_identity is None:
                checkpoint.marker_identity = _write_marker(self.store, self.marker_key)
            write_state(self.store, self.key, encode_json(checkpoint))

    def delete_checkpoint(self) -> None:
        self.store.delete_objects([*list_rotated_keys(self.store, self.key), self.marker_key])


CheckpointLocation = CheckpointFile | CheckpointObject


class CheckpointWriter:
    def __init__(self, location: CheckpointLocation | None, initial: Checkpoint) -> None:
        saved = (location.read_checkpoint() if location else None) or initial
        is_same_copy = saved.repository_url == initial.repository_url and (
            location is None or location.is_same_storage(saved)
        )
        self.checkpoint = saved if is_same_copy else initial
        self.is_resumed = self.checkpoint is not initial
        self._location = location
        self._save_time = time.monotonic()
        scopes = {
            (c.repository_id, c.point_id, c.comparison is None, c.scope) for c in (saved, initial)
        }
        if len(scopes) > 1:
            raise ConfigurationError(
                "--checkpoint belongs to another repository, --point, --changed-since, --sample "
                "or use of --against-source"
            )

    def save_periodically(self) -> None:
        if self._location and time.monotonic() - self._save_time >= CHECKPOINT_INTERVAL_SECONDS:
            self.checkpoint.save_time = time.time()
            self._location.write_checkpoint(self.checkpoint)
            self._save_time = time.monotonic()
