"""What a failback has written to the source, so that its next pass can continue.

A row is committed before the modification that it describes. The index only saves work: without
it, the files of earlier passes count as those of other clients, and are moved aside.
"""

import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.failback.write_log import WriteLog
from fidsync.recovery.points.tree import Inode

_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA cache_size = -65536;
BEGIN EXCLUSIVE;
CREATE TABLE IF NOT EXISTS copies (
    fid INTEGER PRIMARY KEY, key BLOB, signature BLOB, data_version TEXT,
    size INTEGER, mtime_ns INTEGER, previous_size INTEGER, previous_mtime_ns INTEGER
);
CREATE INDEX IF NOT EXISTS copies_by_key ON copies (key);
-- The local directory that last had each key.
CREATE TABLE IF NOT EXISTS births (key BLOB PRIMARY KEY, time_ns INTEGER) WITHOUT ROWID;
-- Names that are being created, so their FIDs are not known yet.
CREATE TABLE IF NOT EXISTS creations (
    parent_fid INTEGER, name BLOB, key BLOB, size INTEGER, mtime_ns INTEGER
);
-- The names that passes have added to the former primary, so the path rules do not protect them.
CREATE TABLE IF NOT EXISTS links (
    parent_fid INTEGER, name BLOB, PRIMARY KEY (parent_fid, name)
) WITHOUT ROWID;
-- The paths that the entries of the staging directory had.
CREATE TABLE IF NOT EXISTS staged (name BLOB PRIMARY KEY, path BLOB) WITHOUT ROWID;
-- The lines of the list of unreplicated changes.
CREATE TABLE IF NOT EXISTS differences (line BLOB UNIQUE, is_written INTEGER DEFAULT FALSE);
-- The snapshot up to which the changes of other clients are listed.
CREATE TABLE IF NOT EXISTS baseline (snapshot_name TEXT, cursor BLOB);
-- The rows of `WriteLog`. `fid` is 0 if the name was removed.
CREATE TABLE IF NOT EXISTS written_links (
    parent_fid INTEGER, name BLOB, fid INTEGER, PRIMARY KEY (parent_fid, name)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS written_inodes (fid INTEGER PRIMARY KEY, attributes BLOB);
COMMIT;
"""


class FailbackError(FidsyncError):
    """The repository, the tree or the source is not in the state that failback requires."""


class Copy(NamedTuple):
    """An inode of the source that holds, or is about to hold, the node with `key`."""

    fid: int
    key: bytes
    signature: bytes | None  # Of its data, if it has `size` and `mtime_ns`.
    data_version: str | None  # None until a snapshot has shown the last modification.
    size: int
    mtime_ns: int
    previous_size: int = -1  # Its state until the last modification has taken place.
    previous_mtime_ns: int = 0

    def has_final_state(self, inode: Inode) -> bool:
        return inode.size == self.size and is_same_time(inode.mtime_ns, self.mtime_ns)


class Creation(NamedTuple):
    parent_fid: int
    name: bytes
    key: bytes
    size: int
    mtime_ns: int


class Baseline(NamedTuple):
    snapshot_name: str
    cursor: bytes


def is_same_time(stored_ns: int, requested_ns: int) -> bool:
    return stored_ns in (requested_ns, requested_ns - requested_ns % 10**9)  # Lustre has seconds.


class CopyIndex:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self.connection = connection
        self.write_log = WriteLog(connection)

    def get_copy(self, fid: int) -> Copy | None:
        row = self.connection.execute("SELECT * FROM copies WHERE fid = ?", [fid]).fetchone()
        return Copy(*row) if row else None

    def find_fids(self, key: bytes) -> list[int]:
        return [
            r[0] for r in self.connection.execute("SELECT fid FROM copies WHERE key = ?", [key])
        ]

    def list_unversioned_fids(self) -> BitMap64:
        query = "SELECT fid FROM copies WHERE data_version IS NULL"
        return BitMap64(fid for (fid,) in self.connection.execute(query))

    def list_creations(self) -> list[Creation]:
        return list(map(Creation._make, self.connection.execute("SELECT * FROM creations")))

    def commit_copies(self, copies: Iterable[Copy], creations: Iterable[Creation] = ()) -> None:
        """Add or replace `copies`, and replace all creations."""
        with self.connection as connection:
            connection.executemany("REPLACE INTO copies VALUES (?, ?, ?, ?, ?, ?, ?, ?)", copies)
            connection.execute("DELETE FROM creations WHERE TRUE")
            connection.executemany("INSERT INTO creations VALUES (?, ?, ?, ?, ?)", creations)

    def commit_birth_times(self, times_ns: dict[bytes, int]) -> None:
        """Detach each key that has another birth time from the copy of its former directory."""
        with self.connection as connection:
            connection.executemany(
                "UPDATE copies SET key = x'' "
                "WHERE key = (SELECT key FROM births WHERE key = ? AND time_ns != ?)",
                times_ns.items(),
            )
            connection.executemany("REPLACE INTO births VALUES (?, ?)", times_ns.items())

    def commit_links(self, links: Iterable[tuple[int, bytes]]) -> None:
        with self.connection as connection:
            connection.executemany("INSERT OR IGNORE INTO links VALUES (?, ?)", links)

    def has_link(self, parent_fid: int, name: bytes) -> bool:
        query = "SELECT 1 FROM links WHERE parent_fid = ? AND name = ?"
        return bool(self.connection.execute(query, [parent_fid, name]).fetchall())

    def commit_staged_paths(self, paths: dict[bytes, bytes]) -> None:
        with self.connection as connection:
            connection.executemany("INSERT INTO staged VALUES (?, ?)", paths.items())

    def get_staged_path(self, name: bytes) -> bytes | None:
        row = self.connection.execute("SELECT path FROM staged WHERE name = ?", [name]).fetchone()
        return row[0] if row else None

    def get_baseline(self) -> Baseline | None:
        row = self.connection.execute("SELECT * FROM baseline").fetchone()
        return Baseline(*row) if row else None

    def commit_baseline(self, baseline: Baseline) -> None:
        with self.connection as connection:
            for table in ("baseline", "written_links", "written_inodes"):
                connection.execute(f"DELETE FROM {table}")
            connection.execute("INSERT INTO baseline VALUES (?, ?)", baseline)

    def commit_differences(self, lines: Iterable[bytes]) -> None:
        with self.connection as connection:
            statement = "INSERT OR IGNORE INTO differences (line) VALUES (?)"
            connection.executemany(statement, ([line] for line in lines))

    def list_differences(self, *, includes_written: bool) -> list[bytes]:
        query = "SELECT line FROM differences WHERE ? OR NOT is_written ORDER BY line"
        return [line for (line,) in self.connection.execute(query, [includes_written])]

    def mark_differences_written(self) -> None:
        with self.connection as connection:
            connection.execute("UPDATE differences SET is_written = TRUE WHERE NOT is_written")


@contextmanager
def open_copy_index(path: Path) -> Iterator[CopyIndex]:
    """Also excludes other commands that use `path`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    os.close(os.open(path, os.O_CREAT, 0o600))
    try:
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript(_SCHEMA)
            yield CopyIndex(connection)
    except sqlite3.DatabaseError as error:
        raise FailbackError(f"cannot use the failback index {path}: {error}") from error
