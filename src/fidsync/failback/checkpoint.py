"""What earlier passes have compared, so that a pass visits only what has changed since."""

import sqlite3
from collections.abc import Iterable
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.failback.source_state import SourceState

_MAX_TRACED_INODE_COUNT = 5_000_000  # Their links are in memory.
_SCHEMA = """
CREATE TABLE IF NOT EXISTS position (tree_key TEXT, cursor BLOB, follows_base INTEGER);
-- The names that lead to the source's changes since the base. `fid` is 0 if the name is absent,
-- and null if it is that of the base.
CREATE TABLE IF NOT EXISTS names (
    parent_fid INTEGER, name BLOB, fid INTEGER, PRIMARY KEY (parent_fid, name)
) WITHOUT ROWID;
-- The directories of the source whose subtree equals one with `digest` at the backup site.
CREATE TABLE IF NOT EXISTS subtrees (fid INTEGER PRIMARY KEY, digest BLOB);
DROP TABLE IF EXISTS temp.visited;
CREATE TEMP TABLE visited (fid INTEGER PRIMARY KEY, digest BLOB);
"""


class SourcePosition(NamedTuple):
    """The tables reflect the source's changes up to `cursor`."""

    tree_key: str
    cursor: bytes
    follows_base: bool  # `names` has all changes since the base.


class Checkpoint:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        connection.executescript(_SCHEMA)

    def read_position(self, tree_key: str) -> SourcePosition | None:
        rows = self._connection.execute("SELECT * FROM position WHERE tree_key = ?", [tree_key])
        return next(map(SourcePosition._make, rows.fetchall()), None)

    def clear_tables(self) -> None:
        with self._connection as connection:
            for table in ("position", "names", "subtrees"):
                connection.execute(f"DELETE FROM {table}")

    def commit_position(
        self, position: SourcePosition, state: SourceState, changed_fids: BitMap64 | None
    ) -> None:
        """Add `changed_fids`, the changes since the previous position."""
        with self._connection as connection:
            links = state.changed_links
            if position.follows_base:
                self._add_names(state)
            elif changed_fids is not None and len(changed_fids) <= _MAX_TRACED_INODE_COUNT:
                links = read_ancestor_links(state.snapshot.list_links, changed_fids)
            else:
                connection.execute("DELETE FROM subtrees")
            fids = links.select("fid").iter_rows()
            connection.executemany("DELETE FROM subtrees WHERE fid = ?", fids)
            connection.execute("DELETE FROM position")
            connection.execute("INSERT INTO position VALUES (?, ?, ?)", position)

    def list_names(self, parent_fid: int) -> dict[bytes, int | None]:
        query = "SELECT name, fid FROM names WHERE parent_fid = ?"
        return dict(self._connection.execute(query, [parent_fid]))

    def has_subtrees(self) -> bool:
        return bool(self._connection.execute("SELECT 1 FROM subtrees LIMIT 1").fetchall())

    def visit_subtree(self, fid: int, digest: bytes | None) -> bool:
        """Return False if the subtree already has `digest`. Otherwise it is about to get it."""
        query = "SELECT 1 FROM subtrees WHERE fid = ? AND digest = ?"
        if self._connection.execute(query, [fid, digest]).fetchall():
            return False
        self._connection.execute("REPLACE INTO visited VALUES (?, ?)", [fid, digest])
        return True

    def commit_subtrees(self, incomplete_fids: Iterable[int]) -> None:
        """Call at the end of a pass."""
        with self._connection as connection:
            connection.execute("REPLACE INTO subtrees SELECT * FROM visited")
            connection.executemany("DELETE FROM subtrees WHERE fid = ?", zip(incomplete_fids))

    def _add_names(self, state: SourceState) -> None:
        execute = self._connection.executemany
        execute("UPDATE names SET fid = NULL WHERE parent_fid = ?", zip(state.changed_fids or ()))
        links = state.changed_links.select("parent_fid", "name").iter_rows()
        execute("INSERT OR IGNORE INTO names VALUES (?, ?, NULL)", links)
        for parent_fid, fids in state.changed_entries.items():
            rows = ((parent_fid, name, fid) for name, fid in fids.items())
            execute("REPLACE INTO names VALUES (?, ?, ?)", rows)
