"""What the replicator requires of a file system. It is limited to what Lustre offers.

All methods are thread-safe. A server that does not reply raises `UnreachableError`; no method
reports a failure as an absent file or an empty result.
"""

from __future__ import annotations

import enum
from collections.abc import Collection, Iterator, Sequence
from typing import TYPE_CHECKING, Protocol

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import Buffer

# Control commands read no snapshot, so adapters too defer the slow import of Polars and NumPy.
if TYPE_CHECKING:
    import polars as pl

MAX_VARIABLE_FIELD_BYTES = 32 << 20


class SkipReason(enum.StrEnum):
    """Why no snapshot can provide the data of a file."""

    RELEASED = "released by HSM"
    # Only in the backup, which keeps its data: HSM has restored and released the file, unwritten.
    UNVERIFIED = "released by HSM and have only an unverified copy"
    ENCRYPTED = "encrypted"


class Consumer(msgspec.Struct, frozen=True):
    registration_id: int  # The N of Lustre's "clN"; differs after every new registration.
    position: int  # Highest index that this consumer has cleared.
    origin_index: int = 0  # Precedes the first record of the log. No clear can end there.


class LogState(msgspec.Struct, frozen=True):
    current_index: int  # A crash can discard records that no barrier or read has committed.
    consumer: Consumer | None  # None if not registered.
    boot_id: str = ""  # Differs after every restart of the metadata server.


class _BarrierScope(msgspec.Struct, frozen=True, kw_only=True):
    # Configured names of the storage servers that are down, which the cut omits.
    unavailable_servers: list[str] = []
    mount_seconds: float = 0.0  # How long earlier snapshots took to become readable, if known.


class Barrier(_BarrierScope, frozen=True):
    generation: int
    indexes: list[int]  # Current index of each shard while frozen.


class UnloggedChanges(msgspec.Struct, frozen=True):
    fids: BitMap64 | None  # None if unknown, which forces a full comparison.
    cursor: bytes
    # They were restored to a state before the cursor's snapshot, and `fids` omits their changes.
    rolled_back_servers: list[str] = []
    # These storage servers cannot list their changes, so `fids` is None and `cursor` omits them.
    # A cut that counts them as unavailable can use `partial_fids`, the changes on the others.
    failed_servers: list[str] = []
    partial_fids: BitMap64 | None = None
    # Entries or attributes may have changed without a record. `list_changed_inodes` has them.
    lacks_records: bool = False


class StateStore(Protocol):
    """Small durable objects on one shard. Neither logged, frozen nor replicated."""

    def get(self, key: str) -> bytes | None: ...

    def list_keys(self, prefix: str) -> list[str]:
        """Return the keys that start with `prefix`, sorted."""

    def create(self, key: str, value: bytes) -> bool:
        """Store `value` atomically and durably. Return False if `key` exists."""

    def delete(self, key: str) -> None:
        """Delete `key` if it exists."""


class Shard(Protocol):
    """The change log and the state store of one metadata server."""

    index: int  # Permanent. Retired shards leave gaps, and shard 0 cannot be retired.
    name: str  # The `format_shard_name` of `index`.

    @property
    def state_store(self) -> StateStore: ...

    def register_consumer(self, consumer: str) -> None:
        """Register `consumer` at the current index, unless it is registered."""

    def deregister_consumer(self, consumer: str) -> None:
        """Deregister `consumer` if it is registered."""

    def get_log_state(self, consumer: str) -> LogState: ...

    def read_records(self, start_index: int, end_index: int) -> Buffer:
        """Return the `changelog_rec` structures with `start_index < index <= end_index`.

        Purged records are omitted without an error.
        """

    def clear_records(self, consumer: str, end_index: int) -> None:
        """Advance the position of `consumer`. An `end_index` of 0 clears every record.

        Does nothing if the position is past `end_index`.
        Raises `ConsumerMissingError` if `consumer` is not registered.
        """


class Snapshot(Protocol):
    """The file system at one cut. Methods raise `SnapshotMissingError` once it is destroyed.

    So they do if they need a server that has been retired since. The inodes of a shard that was
    retired earlier are absent. The schemas are those of `fidsync.changelog.columns`.
    """

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        """Return `INODE_SCHEMA` rows by ascending FID, omitting absent and unlinked inodes.

        A source may add all columns of `OPTIONAL_INODE_SCHEMA`. A regular file that cannot be
        opened can have a null `data_version` and lack xattrs; it is unreadable unless excluded.
        Raises `BatchTooLargeError` if the xattrs and symlink targets of more than one FID exceed
        about `MAX_VARIABLE_FIELD_BYTES`, and `UnreadableFileError` if one inode cannot be read or
        exceeds the frame limit.
        """

    def list_directories(self, fids: BitMap64) -> Iterator[pl.DataFrame]:
        """Yield pages of `ENTRY_SCHEMA` rows in any order. Any other FID has no rows.

        No storage server is called. Raises `UnreadableFileError` if the entries of a directory are
        damaged.
        """

    def list_links(self, fids: BitMap64) -> pl.DataFrame:
        """Return `ENTRY_SCHEMA` rows for all links to `fids`, in any order. The root has none.

        No storage server is called. Raises `UnreadableFileError` if the links of an inode are
        damaged. If the source cannot store all links of an inode, `count_links` reveals that.
        """

    def count_links(self, fids: BitMap64) -> pl.DataFrame:
        """Return `LINK_COUNT_SCHEMA` rows in any order, omitting absent and unlinked inodes.

        A directory has a count of 1. The result does not depend on `list_links`. No storage server
        is called. Raises `UnreadableFileError` if an inode cannot be read.
        """

    def select_unavailable(self, fids: BitMap64) -> BitMap64:
        """Return those of `fids` that exist and may have objects on an unavailable server.

        That is a storage server that the snapshot omits, or that has stopped answering. Reads of
        the other FIDs do not depend on it. No server is called while all are available.
        """

    def select_stored_fids(self, fids: BitMap64, server_names: Collection[str]) -> BitMap64:
        """Return at least those of `fids` that have their inode or an object on these servers.

        An absent FID belongs to the shard that has, or had, its sequence.
        """

    def select_stored_ranges(
        self, ranges: pl.DataFrame, server_names: Collection[str]
    ) -> pl.DataFrame:
        """Return at least those parts of the `RANGE_SCHEMA` rows that are on these servers."""

    def split_by_server(self, fids: BitMap64, part_count: int) -> list[BitMap64]:
        """Divide `fids` into at most `part_count` similar parts that each need few storage servers.

        Return no part if that would save no calls. The result depends only on the arguments.
        """

    def resolve_migrations(self, fids: BitMap64) -> dict[int, int]:
        """Map the old or new FID of each partly migrated directory in `fids` to its new FID.

        An absent FID maps to 0 if it could be the old FID of a directory.
        """

    def list_changed_inodes(self, cursor: bytes, *omitted_shards: str) -> BitMap64 | None:
        """Return at least the inodes that are new, or have other entries or attributes.

        `cursor` is that of `Source.list_unlogged_changes` for an earlier snapshot. The result does
        not depend on records, and is None if unknown. It has all inodes of shards added since.
        """

    def list_past_changes(self, cursor: bytes) -> BitMap64 | None:
        """Like `list_changed_inodes`, with the files whose data changed, for a released `cursor`.

        Return None if the source no longer has the tracking state of `cursor`.
        """

    def list_extents(self, fids: BitMap64) -> pl.DataFrame:
        """Return `RANGE_SCHEMA` rows that cover all data of regular files; the rest is holes."""

    def list_changed_ranges(self, versions: pl.DataFrame) -> pl.DataFrame | None:
        """Return `RANGE_SCHEMA` rows, or None if the source does not track changed ranges.

        `versions` has the `fid` and `data_version` of files in an earlier snapshot. The ranges
        cover every byte that was written or truncated since. They may overlap and pass the end.
        It also has their present `size`, and their earlier `layout_id`, which is null unless they
        had that version at the previous cut.
        """

    def read_data(self, ranges: pl.DataFrame) -> Buffer:
        """Return the bytes of the `RANGE_SCHEMA` rows, concatenated in order. Holes are zeros.

        Raises `UnreadableFileError` on an I/O error.
        """

    def hash_tails(self, tails: pl.DataFrame) -> Buffer:
        """Return the `hash_tail` of what `read_data` would read for each row, concatenated.

        `tails` has the `TAIL_COLUMNS`. No row is empty or crosses a multiple of `RECORD_BYTES`.
        """


class Source(Protocol):
    @property
    def shards(self) -> list[Shard]:
        """The configured shards that are not retired, by ascending index."""

    def check_servers(self) -> None:
        """Raise `UnknownServerError` unless the configuration has the file system's servers."""

    def list_down_servers(self, suspect_names: Collection[str] = ()) -> list[str]:
        """Return the storage servers that this process cannot reach, as `Barrier` names them.

        The result depends on no snapshot, and can be some seconds old except for `suspect_names`.
        """

    def list_retired_servers(self) -> list[str]:
        """Return their names as `Shard.name` and `UnloggedChanges` had them."""

    def get_identity(self) -> str:
        """Return an ID that is unique to this file system and changes when it is reformatted."""

    def count_inodes(self) -> int:
        """Return the approximate number of inodes in use, for progress estimates."""

    def count_bytes(self) -> int:
        """Return the approximate bytes of live file data, without holes, for progress estimates."""

    def get_free_fraction(self) -> float:
        """Return the lowest share of free space on any server that is not down."""

    def prepare_barrier(self) -> None:
        """Do what shortens the next barrier, and fail if it could not hold. Blocks no client."""

    def freeze(self, timeout_seconds: float, snapshot_name: str | None = None) -> Barrier:
        """Block modifications on all shards until `thaw`, or until `timeout_seconds` elapse.

        With `snapshot_name`, which must be unused, a source may begin the `create_snapshot` that
        follows. If the barrier also stops the storage servers, it does so when that has returned.
        Every metadata server is required. A storage server that is down is omitted, here and in
        the other calls on this cut; the call that first finds it down may fail.
        Raises `BarrierError` if another barrier is active, and fails if `check_servers` would
        while the barrier holds.
        """

    def thaw(self, barrier: Barrier) -> float | None:
        """End `barrier`, and return the seconds for which it blocked clients.

        Return None unless it held on every server, with unchanged indexes.
        """

    def create_snapshot(self, name: str, barrier: Barrier) -> None:
        """A name may end with 16 hexadecimal digits, an underscore and the number of a slot.

        Of the snapshots whose names differ only in those 16 digits, one is readable at a time.
        After `BarrierConflictError`, no server has the snapshot, and the cut can be repeated.
        """

    def list_snapshots(self) -> list[str]:
        """Return all names, including those of snapshots that only some servers have."""

    def destroy_snapshot(self, name: str) -> None:
        """Destroy the snapshot if it exists.

        A storage server that is down keeps it, and `list_snapshots` reports it once that returns.
        """

    def open_snapshot(self, name: str, unavailable_servers: Sequence[str] = ()) -> Snapshot:
        """Return a handle without contacting a server."""

    def list_open_files(self) -> BitMap64:
        """Return at least the files that are open for writing or are being truncated."""

    def list_unlogged_changes(self, cursor: bytes | None, snapshot_name: str) -> UnloggedChanges:
        """Return the files whose data may have changed, with or without a record.

        The interval starts at the snapshot that returned `cursor` (None at the first cut) and
        ends at `snapshot_name`. A cursor is passed again if its successor is never published.
        The changes on a server that the snapshot omits are listed with the next one that has it,
        but need not be if no snapshot has had it: none of its files has been read then.
        """

    def release_unlogged_changes(self, cursor: bytes) -> None:
        """Free the tracking state that precedes the published `cursor`."""

    def resolve_fids(self, fids: BitMap64) -> dict[int, bytes]:
        """Return one live absolute path for each FID that has one."""

    def resolve_path(self, path: bytes) -> int | None:
        """Return the FID at the live absolute `path`, without following a final symlink."""

    def close(self) -> None: ...
