"""Translates path patterns into filter rules, so that rsync leaves excluded files alone."""

import re
from collections.abc import Iterator, Sequence

from fidsync.patterns import parse_pattern


def list_rsync_filters(patterns: Sequence[str]) -> Iterator[bytes]:
    """Yield rules that exclude what `patterns` match. For rsync, the first matching rule decides.

    The rules are perishable, so that they keep no directory that the tree lacks.
    """
    for components, is_negated, matches_only_directories in map(parse_pattern, reversed(patterns)):
        action, suffix = b"+p " if is_negated else b"-p ", b"/" * matches_only_directories
        paths = [b""]
        for component in components:
            if component == b"**":  # Unlike that of rsync, it also matches zero directories.
                paths += [path + b"/**" for path in paths if not path.endswith(b"**")]
            else:
                paths = [path + b"/" + _convert_glob(component) for path in paths]
        yield from (action + path + suffix for path in paths)


def _convert_glob(glob: bytes) -> bytes:
    """rsync takes a backslash literally unless the rule has a wildcard, and `**` matches `/`."""

    def convert_token(match: re.Match[bytes]) -> bytes:
        if (character := match[1]) is None:
            return b"*" if match[0].startswith(b"*") else match[0]
        return b"[\\%s]" % character

    return re.sub(rb"\[[!^]?\]?[^]]*\]|\\(.)|\*+", convert_token, glob, flags=re.DOTALL)
