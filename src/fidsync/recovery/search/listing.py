"""The three forms in which `find` prints paths, and `restore --files-from` reads them."""

import codecs
import json
import os
import re
import stat
from collections.abc import Iterator
from typing import NamedTuple

import polars as pl

from fidsync.changelog.fid import format_fid
from fidsync.errors import ConfigurationError

TYPE_LETTERS = {
    stat.S_IFREG: "f",
    stat.S_IFDIR: "d",
    stat.S_IFLNK: "l",
    stat.S_IFIFO: "p",
    stat.S_IFSOCK: "s",
    stat.S_IFBLK: "b",
    stat.S_IFCHR: "c",
}

_PRINTABLE_ASCII = bytes(range(0x20, 0x7F))
_MARK = rb"deleted, last in point (?P<point_id>[0-9]{1,18})(?:, pending)?(?:, excluded)?"
_MARKS = re.compile(rb"\t\((?:%b|pending|excluded|pending, excluded)\)\Z" % _MARK)
_QUOTED_PATH = re.compile(rb"\$'(/(?:[^\\']|\\[\\'nt]|\\x[0-9a-f]{2})*)'")
_ESCAPES = {"\\": "\\\\", "'": "\\'", "\n": "\\n", "\t": "\\t"}


class ListedPath(NamedTuple):
    path: bytes
    point_id: int | None = None  # The point in which `find` saw it.
    is_deleted: bool = False


def quote_unprintable(path: bytes) -> str:
    """Return `path` as it is if it is printable, and otherwise in the `$'...'` syntax of shells."""
    if (text := path.decode(errors="surrogateescape")).isprintable():
        return text
    return "$'" + "".join(map(_escape_character, text)) + "'"


def format_lines(rows: pl.DataFrame, is_deleted: bool) -> str:
    """Return one line for each match. A tab, which no path has, precedes its marks."""
    paths = rows["path"].to_list()
    if not (is_deleted or rows["is_pending"].any() or rows["is_excluded"].any()):
        if b"".join(paths).translate(None, _PRINTABLE_ASCII):
            return "\n".join([*map(quote_unprintable, paths), ""])
        return b"\n".join([*paths, b""]).decode()
    marks = describe_marks(rows, is_deleted).to_list()
    return "".join(
        f"{quote_unprintable(path)}\t({mark})\n" if mark else f"{quote_unprintable(path)}\n"
        for path, mark in zip(paths, marks, strict=True)
    )


def describe_marks(rows: pl.DataFrame, is_deleted: bool) -> pl.Series:
    """Return a text such as "pending, excluded" for each match, which is empty without marks."""
    marks = [
        *([pl.format("deleted, last in point {}", "point_id")] if is_deleted else []),
        pl.when("is_pending").then(pl.lit("pending")),
        pl.when("is_excluded").then(pl.lit("excluded")),
    ]
    return rows.select(pl.concat_str(marks, separator=", ", ignore_nulls=True)).to_series()


def format_json_objects(rows: pl.DataFrame, is_deleted: bool) -> Iterator[str]:
    for row in rows.iter_rows(named=True):
        mode = row["mode"]
        row["path"], row["fid"] = os.fsdecode(row["path"]), format_fid(row["fid"])
        row["mode"] = mode and stat.filemode(mode)
        row["type"] = TYPE_LETTERS.get(stat.S_IFMT(mode or 0))
        row["is_deleted"] = is_deleted
        yield json.dumps(row)


def parse_text_list(data: bytes, subject: str) -> list[ListedPath]:
    """Parse a JSON array of objects, or else lines. `subject` names `data` in an error."""
    if re.match(rb"""\s*\[\s*(\{\s*"|\]\s*\Z)""", data):
        return _parse_json_list(data, subject)
    return [_parse_line(line.removesuffix(b"\r")) for line in data.split(b"\n")]


def _parse_line(line: bytes) -> ListedPath:
    """Parse a line of `format_lines`. Any other line is a path as it is."""
    point_id = None
    if marks := _MARKS.search(line):
        line, point_id = line[: marks.start()], marks["point_id"] and int(marks["point_id"])
    if quoted := _QUOTED_PATH.fullmatch(line):
        line = codecs.decode(quoted[1], "unicode_escape").encode("latin-1")
    return ListedPath(line, point_id or None, bool(point_id))


def _parse_json_list(data: bytes, subject: str) -> list[ListedPath]:
    try:
        items = [
            ListedPath(os.fsencode(item["path"]), item.get("point_id"), item.get("is_deleted"))
            for item in json.loads(data)
        ]
        if not all(item.path and isinstance(item.point_id, int | None) for item in items):
            raise ValueError("a `path` is empty, or a `point_id` is no integer")
        if any(item.is_deleted and item.point_id is None for item in items):
            raise ValueError("a deleted path has no `point_id`")
    except (ValueError, KeyError, TypeError, RecursionError) as error:
        raise ConfigurationError(
            f"{subject} is not the output of `fidsync find --json`: {error!r}"
        ) from None
    return items


def _escape_character(character: str) -> str:
    if character in _ESCAPES or character.isprintable():
        return _ESCAPES.get(character, character)
    return "".join(f"\\x{byte:02x}" for byte in character.encode(errors="surrogateescape"))
