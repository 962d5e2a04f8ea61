"""The durable index of a destination tree, and the remaining work of its current update.

SQLite keeps memory bounded, commits a plan atomically, and sorts the pending entries by FID.
That is the order of the inode table, the chunk table and the packs, and it groups hard links.
"""

import enum
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import FidsyncError
from fidsync.recovery.tree import Link

# The parent of a restored path that is not a directory. It has no inode.
SYNTHETIC_ROOT_FID = 0
# Replaces the FID of a removed file whose content is unknown, so that no entry reuses it.
UNKNOWN_FID = -1

ResumeKey = tuple[int, int]  # A FID and a file offset.
FIRST_KEY = (UNKNOWN_FID, 0)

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

CREATE VIEW IF NOT EXISTS target AS
    SELECT * FROM unchanged UNION ALL SELECT fid, parent_fid, name, is_directory FROM pending;

CREATE TABLE IF NOT EXISTS checkpoint (id INTEGER PRIMARY KEY, state BLOB);
"""


class DestinationError(FidsyncError):
    """The destination cannot be used."""


class Origin(enum.IntEnum):
    """Where the inode of a pending entry is in the base tree."""

    ABSENT = 0
    SAME_NAME = 1
    OTHER_NAME = 2


class Disposal(enum.IntEnum):
    """What happens to a removed entry."""

    DELETE = 0
    STAGE = 1  # Its inode waits in the staging directory for its new name.
    RENAME = 2  # A directory that can move straight to its new name.


class SubtreeVersion(msgspec.Struct, frozen=True):
    """A subtree of one recovery point."""

    point_id: int
    epoch: int
    root_fid: int


class DestinationState(msgspec.Struct, kw_only=True):
    repository_id: str
    path: bytes
    inode_number: int  # Of the destination. A device number can change on reboot.
    base: SubtreeVersion | None = None  # None for an empty destination.
    target: SubtreeVersion | None = None  # None unless an update is in progress.
    step_index: int = 0
    resume_key: ResumeKey = FIRST_KEY  # The work of the step below this key is durable.
    is_base_incomplete: bool = False  # An update from `base` was abandoned.
    failure_counts: dict[str, int] = {}  # Attributes that the destination refused, by cause.


class DestinationIndex:
    def __init__(self, path: Path, connection: sqlite3.Connection) -> None:
        self.path = path
        self.connection = connection

    def create_tables(self) -> None:
        self.connection.executescript(f"BEGIN; {_SCHEMA} COMMIT;")

    def commit_state(self, state: DestinationState) -> None:
        """Commit `state` together with all changes to the tables."""
        self.connection.execute("REPLACE INTO checkpoint VALUES (0, ?)", [encode_msgpack(state)])
        self.connection.commit()

    def list_links(self, table: str, fid: int) -> list[Link]:
        query = f"SELECT parent_fid, name FROM {table} WHERE fid = ?"
        return [Link(*row) for row in self.connection.execute(query, [fid])]

    def select_fids(self, query: str, parameters: Iterable[int] = ()) -> BitMap64:
        return BitMap64(fid for (fid,) in self.connection.execute(query, list(parameters)))

    def list_paths(self, fid: int) -> list[bytes]:
        """Return the paths of `fid` in the target tree, relative to its root."""
        paths = []
        for link in self.list_links("target", fid):
            chain = [link]
            while parents := self.list_links("target", chain[-1].parent_fid):
                chain.append(parents[0])
            paths.append(b"/".join(link.name for link in reversed(chain)))
        return paths


@contextmanager
def open_index(path: Path) -> Iterator[DestinationIndex]:
    """Changes that `commit_state` has not committed are rolled back on exit."""
    try:
        with closing(sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS)) as connection:
            connection.execute("PRAGMA cache_size = -65536")  # KiB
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
        row = index.connection.execute("SELECT state FROM checkpoint").fetchone()
    return decode_msgpack(row[0], DestinationState, f"state in {path}") if row else None
