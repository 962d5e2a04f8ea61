"""The durable index of a destination tree, and the remaining work of its current update.

SQLite keeps memory bounded, commits a plan atomically, and sorts the pending entries by FID.
That is the order of the inode table, the chunk table and the packs, and it groups hard links.
"""

import enum
import itertools
import math
import os
import sqlite3
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3
from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import FidsyncError
from fidsync.recovery.destination.sqlite_paths import get_database_uri
from fidsync.recovery.points.tree import Link
from fidsync.repository.format.manifest import Manifest

# The parent of a restored path that is not a directory. It has no inode.
SYNTHETIC_ROOT_FID = 0
# Replaces the FID of a removed file whose content is unknown, so that no entry reuses it.
UNKNOWN_FID = -1

ResumeKey = tuple[int, int]  # A FID and a file offset.
FIRST_KEY = (UNKNOWN_FID, 0)
InodeStatus = tuple[int, int]  # A signature and an inode number.

_ROWS_PER_STATEMENT = 166  # SQLite before 3.32 allows 999 variables.
_LOCK_TIMEOUT_SECONDS = 3600
_SCHEMA = """
-- Entries that the update leaves alone.
CREATE TABLE IF NOT EXISTS unchanged (
    fid INTEGER, parent_fid INTEGER, name BLOB, is_directory INTEGER,
    PRIMARY KEY (fid, parent_fid, name)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS unchanged_by_name ON unchanged (parent_fid, name);

-- Entries of the target tree to create or update. All links of an inode are in one table.
CREATE TABLE IF NOT EXISTS pending (
    fid INTEGER, parent_fid INTEGER, name BLOB, is_directory INTEGER, size INTEGER, origin INTEGER,
    PRIMARY KEY (fid, parent_fid, name)
) WITHOUT ROWID;

-- Entries of the base tree that the target tree lacks.
CREATE TABLE IF NOT EXISTS removed (
    fid INTEGER, parent_fid INTEGER, name BLOB, is_directory INTEGER, disposal INTEGER,
    PRIMARY KEY (fid, parent_fid, name)
) WITHOUT ROWID;

-- Of a copy into an empty tree: the listed files that need no row, as one Arrow stream per task.
CREATE TABLE IF NOT EXISTS batches (id INTEGER PRIMARY KEY, cost INTEGER, entries BLOB);

-- The batches that a restore has written. At its end, it checks that their files still exist.
CREATE TABLE IF NOT EXISTS written_batches (id INTEGER PRIMARY KEY, entries BLOB);

CREATE VIEW IF NOT EXISTS target AS
    SELECT * FROM unchanged UNION ALL SELECT fid, parent_fid, name, is_directory FROM pending;

-- What the current or last update could not do. An empty name means the inode `parent_fid` itself.
CREATE TABLE IF NOT EXISTS problems (
    kind INTEGER, parent_fid INTEGER, name BLOB, reason TEXT,
    PRIMARY KEY (kind, parent_fid, name, reason)
) WITHOUT ROWID;

-- The status in which a mirror left each inode. Any other status means that it was modified.
CREATE TABLE IF NOT EXISTS signatures (
    fid INTEGER PRIMARY KEY, signature INTEGER, inode_number INTEGER
);

-- The inodes of a mirror that lack an attribute, because the destination rejected it.
CREATE TABLE IF NOT EXISTS rejections (fid INTEGER PRIMARY KEY);

CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, state BLOB);
"""


class DestinationError(FidsyncError):
    """The destination cannot be used."""


class Origin(enum.IntEnum):
    """Where the inode of a pending entry is in the base tree."""

    ABSENT = 0
    SAME_NAME = 1
    OTHER_NAME = 2
    EARLIER_STAGE = 3  # Of `restore --first`. The entry is only linked, and its `size` is 0.


class Disposal(enum.IntEnum):
    """What happens to a removed entry."""

    DELETE = 0
    STAGE = 1  # Its inode waits in the staging directory for its new name.
    RENAME = 2  # A directory that can move straight to its new name.


class ProblemKind(enum.IntEnum):
    LOST = 0  # The entry is absent: the backup is damaged, or the destination rejected it.
    INCOMPLETE = 1  # The directory may lack entries whose names are unknown.
    PENDING = 2
    ATTRIBUTE = 3  # The destination rejected only an attribute, or a special file.
    UNEXPECTED = 4  # Another program created the entry in a mirror, which removed it.
    MOUNTPOINT = 5  # With --skip-existing: the directory needs a restore of its own.
    UNVERIFIED = 6  # The file's data was not compared with the version that HSM has archived.
    FALLBACK = 7  # A pending entry, of which the mirror had an older version at its release.
    DEFERRED_FLAGS = 8  # With --skip-existing: `reason` has the flags to set after the merge.


class Problem(NamedTuple):
    kind: ProblemKind
    parent_fid: int
    name: bytes
    reason: str


class SubtreeVersion(msgspec.Struct, frozen=True):
    """A subtree of one recovery point."""

    point_id: int
    epoch: int
    root_fid: int
    exclude_patterns: list[str] = []
    first_cut_time_ns: int = 0  # A rollback can reuse `point_id`. Older indexes have 0.


class Release(msgspec.Struct, frozen=True):
    """The state of the repository when a mirror or an overlay was released to jobs."""

    last_point_id: int
    failback_count: int
    # Once a failback has copied the tree, this and `last_point_id` are of the last earlier cut.
    cut_time_ns: int | None = None
    copy_time_ns: int = 0  # Of a copy beside running senders, whose last cut can have no plan yet.
    published_point_id: int = 0  # The last at that time. `last_point_id` can be of a plan.

    def has_later_point(self, manifest: Manifest) -> bool:
        """Only a complete point counts. On an idle source, a later cut refreshes the last one."""
        if not (point := manifest.newest_point) or point.cut_time_ns < self.copy_time_ns:
            return False
        was_last = point.point_id in (manifest.last_point_id, self.published_point_id)
        is_refreshed = was_last and point.cut_time_ns > (
            math.inf if self.cut_time_ns is None else self.cut_time_ns
        )
        return point.point_id > self.last_point_id or is_refreshed

    def is_outdated(self, manifest: Manifest) -> bool:
        return manifest.failback_count > self.failback_count and self.has_later_point(manifest)


class Listing(msgspec.Struct):
    """The position of the walk that copies into an empty destination."""

    levels: list[BitMap64]  # The directories that remain to be listed, by depth.
    row_limit: int  # Of the next round.
    start_names: dict[int, bytes] = {}  # Of the partly listed directories.
    # Directories that are needed only as ancestors, and the parents of what is needed.
    optional_fids: BitMap64 = msgspec.field(default_factory=BitMap64)
    used_fids: BitMap64 = msgspec.field(default_factory=BitMap64)
    existing_fids: BitMap64 = msgspec.field(default_factory=BitMap64)  # With --skip-existing.


class DestinationState(msgspec.Struct, kw_only=True):
    repository_id: str
    path: bytes
    inode_number: int  # Of the destination. A device number can change on reboot.
    directory_id: tuple[int, int] | None = None  # Of a mirror's root. See `read_directory_id`.
    change_time_ns: int = 0  # Of a mirror's root, after its last update.
    base: SubtreeVersion | None = None  # None for an empty destination.
    target: SubtreeVersion | None = None  # None unless an update is in progress.
    listing: Listing | None = None  # The steps begin when it has ended.
    checkpoint_count: int = 0  # Of a mirror's update. Its staging directory has at least as many.
    batched_count: int = 0  # The files that were written from `batches`.
    listed_entry_count: int = 0  # These three are only for the forecast of a restore.
    listed_bytes: float = 0
    written_cost: float = 0
    merged_directory_count: int = 0  # The rows of `pending` for directories that already exist.
    step_index: int = 0
    resume_key: ResumeKey = FIRST_KEY  # The work of the step below this key is durable.
    is_base_incomplete: bool = False  # An update from `base` was abandoned.
    failure_counts: dict[str, int] = {}  # Attributes that the destination refused, by cause.
    omitted_count: int = 0  # The lost and pending entries of the last finished update.
    rejected_count: int = 0  # The rows of `rejections` after the last finished update.
    excluded_entry_count: int = 0  # The listed entries that the path rules exclude.
    unmatched_patterns: list[bytes] = []  # Of --include, so far.
    hold_label: str = ""
    staging_name: str = ""  # Of a mirror's last update. Empty for that of `get_staging_name`.
    is_released: bool = False  # Jobs may have modified the mirror, so no update is permitted.
    was_released: bool = False  # Since `base`, so the next update looks for the jobs' renames.
    release: Release | None = None  # The last since `base`. Older indexes lack it.
    copied_failback_count: int | None = None  # Of the repository after a failback copied the tree.
    inspected_fid: int = 0  # The last directory that the `Inspector` of a mirror has passed.
    is_modified: bool = False  # It has found a change of another program in the next ones.
    # What identifies a repeated `restore` command, whose --at may now mean another point.
    time_text: str | None = None
    has_point_option: bool = False  # The command had --point. Older indexes lack this,
    allows_pending: bool | None = None  # and this.
    selection_digest: str = ""


class DestinationIndex:
    def __init__(self, path: Path, connection: sqlite3.Connection) -> None:
        self.path = path
        self.connection = connection

    def create_tables(self) -> None:
        self.connection.executescript(f"BEGIN; {_SCHEMA} COMMIT;")

    def clear_plan(self) -> None:
        for table in ("pending", "batches", "written_batches", "problems"):
            self.connection.execute(f"DELETE FROM {table}")

    def commit_state(self, state: DestinationState) -> None:
        """Commit `state` together with all changes to the tables."""
        self.connection.execute("REPLACE INTO checkpoint VALUES (0, ?)", [encode_msgpack(state)])
        self.connection.commit()

    def read_state(self) -> DestinationState | None:
        row = self.connection.execute("SELECT state FROM checkpoint").fetchone()
        return decode_msgpack(row[0], DestinationState, f"state in {self.path}") if row else None

    def list_links(self, table: str, fid: int) -> list[Link]:
        query = f"SELECT parent_fid, name FROM {table} WHERE fid = ?"
        return [Link(*row) for row in self.connection.execute(query, [fid])]

    def select_fids(self, query: str, parameters: Iterable[int] = ()) -> BitMap64:
        return BitMap64(fid for (fid,) in self.connection.execute(query, list(parameters)))

    def load_fids(self, fids: BitMap64) -> str:
        """Return a condition that selects `fids`, until the next call."""
        self.connection.execute("CREATE TEMP TABLE IF NOT EXISTS fids (fid INTEGER PRIMARY KEY)")
        self.connection.execute("DELETE FROM fids")
        self.insert_rows("INSERT OR FAIL INTO fids", list(zip(fids)))
        return "fid IN fids"

    def list_base_links(self, fid: int) -> list[Link]:
        """Return links to `fid` in the base tree. For a directory, that is its only one."""
        same_name = f"(SELECT * FROM pending WHERE origin = {Origin.SAME_NAME})"
        tables = ("removed", "unchanged", same_name)
        return next(filter(None, (self.list_links(table, fid) for table in tables)), [])

    def get_path(self, link: Link) -> bytes:
        """Return the path of `link` in the target tree, relative to its root."""
        chain = [link]
        while parents := self.list_links("target", chain[-1].parent_fid):
            chain.append(parents[0])
        return b"/".join(link.name for link in reversed(chain) if link.name) or b"."

    def add_problems(self, problems: Iterable[Problem]) -> None:
        self.connection.executemany("REPLACE INTO problems VALUES (?, ?, ?, ?)", problems)

    def list_problems(self, kind: ProblemKind) -> list[tuple[Link, str]]:
        query = "SELECT parent_fid, name, reason FROM problems WHERE kind = ?"
        return [(Link(*row[:2]), row[2]) for row in self.connection.execute(query, [kind])]

    def is_lost(self, link: Link) -> bool:
        query = "SELECT 1 FROM problems WHERE kind = ? AND parent_fid = ? AND name = ?"
        return bool(self.connection.execute(query, [ProblemKind.LOST, *link]).fetchall())

    def get_signature(self, fid: int) -> int | None:
        query = "SELECT max(signature) FROM signatures WHERE fid = ?"
        signature: int | None = self.connection.execute(query, [fid]).fetchone()[0]
        return signature

    def set_signatures(self, signatures: Mapping[int, InodeStatus | None]) -> None:
        rows = [(fid, *(status or (None, None))) for fid, status in sorted(signatures.items())]
        self.insert_rows("REPLACE INTO signatures", rows)

    def insert_rows(self, statement: str, rows: Sequence[tuple[object, ...]]) -> None:
        """Only one process can write, and `executemany` takes half as long again.

        `statement` needs a conflict clause, or else SQLite copies each page that it changes.
        """
        for start in range(0, len(rows), _ROWS_PER_STATEMENT):
            batch = rows[start : start + _ROWS_PER_STATEMENT]
            placeholders = ",".join([f"({','.join('?' * len(batch[0]))})"] * len(batch))
            self.connection.execute(
                f"{statement} VALUES {placeholders}", list(itertools.chain(*batch))
            )


def summarize_status(status: os.stat_result) -> InodeStatus:
    return compute_signature(status), status.st_ino % (1 << 63)  # SQLite's integers are signed.


def compute_signature(status: os.stat_result) -> int:
    """No program can set the change time. The other fields help where its resolution is coarse."""
    fields = status.st_ino, status.st_mode, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return int.from_bytes(blake3(b"%d %d %d %d %d" % fields).digest(8), signed=True)


@contextmanager
def open_index(path: Path) -> Iterator[DestinationIndex]:
    """Changes that `commit_state` has not committed are rolled back on exit."""
    uri = get_database_uri(path)
    try:
        with closing(sqlite3.connect(uri, uri=True, timeout=_LOCK_TIMEOUT_SECONDS)) as connection:
            connection.execute("PRAGMA cache_size = -524288")  # KiB
            # The default does not sync the deletion of the journal, which is the commit.
            connection.execute("PRAGMA synchronous = EXTRA")
            yield DestinationIndex(path, connection)
    except sqlite3.DatabaseError as error:
        raise DestinationError(f"cannot use the index {path}: {error}") from error


def read_saved_state(path: Path) -> DestinationState | None:
    """Return the last committed state of the index at `path`, without creating the file."""
    if not path.exists():
        return None
    with open_index(path) as index:
        index.create_tables()
        return index.read_state()
