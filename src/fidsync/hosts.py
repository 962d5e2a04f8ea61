"""Host lists in ClusterShell's syntax, such as `oss[001-400]`.

ClusterShell is imported on demand, because that takes 50 ms. Its groups (`@name`) are disabled:
they run commands, whose results can differ between hosts.
"""

import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterable

from fidsync.errors import ConfigurationError

MAX_HOST_COUNT = 10_000

_TERM_PATTERN = re.compile(r"(?:\[[^\]]*\]|[^,!&^\[])+")
_RANGE_PATTERN = re.compile(r"([0-9]{1,18})(?:-([0-9]{1,18})(?:/[0-9]+)?)?")
_ADDRESS_PATTERN = re.compile(r"\b([A-Za-z0-9][A-Za-z0-9._-]*):([0-9]{1,5})\b")


def expand_hosts(text: str) -> list[str]:
    """Return the hosts, sorted by their prefixes and then by their numbers."""
    from ClusterShell.NodeSet import RESOLVER_NOGROUP, NodeSet, NodeSetException

    if sum(map(_count_hosts, _TERM_PATTERN.findall(text))) > MAX_HOST_COUNT:
        raise ConfigurationError(f"hosts {text!r} names more than {MAX_HOST_COUNT:,} hosts")
    try:
        hosts = list(NodeSet(text, resolver=RESOLVER_NOGROUP))
    except (NodeSetException, AssertionError, ValueError) as error:
        raise ConfigurationError(f"hosts {text!r} is not a host list: {error}") from error
    if not hosts:
        raise ConfigurationError(f"hosts {text!r} names no host")
    for host in hosts:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]*", host):
            raise ConfigurationError(
                f"hosts {text!r} contains {host!r}, which is not a host name; "
                "groups and wildcards are not supported"
            )
    return sorted(hosts, key=_split_numbers)  # ClusterShell orders only those of one range.


def _split_numbers(host: str) -> tuple[list[str | int], str]:
    parts = re.split("([0-9]{1,18})", host)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], host


def _count_hosts(term: str) -> int:
    """Return an upper bound. ClusterShell stores every number of a range before it can count."""

    def count_numbers(text: str) -> int:
        if not (match := _RANGE_PATTERN.fullmatch(text.strip())):
            raise ConfigurationError(f"hosts {term!r} has the invalid range {text!r}")
        return abs(int(match[2] or match[1]) - int(match[1])) + 1

    range_sets = re.findall(r"\[([^\]]*)\]", term)
    return math.prod(sum(map(count_numbers, text.split(","))) for text in range_sets)


def fold_hosts(names: Collection[str]) -> str:
    if len(set(names)) == 1:
        return next(iter(names))
    from ClusterShell.NodeSet import RESOLVER_NOGROUP, NodeSet

    return str(NodeSet.fromlist(names, resolver=RESOLVER_NOGROUP))


def fold_messages(messages: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
    """Merge the pairs of a node name and a text whose texts differ at most in their addresses."""
    groups = defaultdict[tuple[str, ...], list[tuple[str, str]]](list)
    for name, text in messages:
        groups[tuple(_ADDRESS_PATTERN.split(text)[::3])].append((name, text))
    return [
        (fold_hosts([name for name, _ in group]), _fold_addresses([text for _, text in group]))
        for group in groups.values()
    ]


def _fold_addresses(texts: list[str]) -> str:
    columns = zip(*map(_ADDRESS_PATTERN.findall, texts), strict=True)

    def fold_next_address(_match: re.Match[str]) -> str:
        hosts, ports = zip(*next(columns), strict=True)
        return f"{fold_hosts(hosts)}:{fold_hosts(ports)}"

    return _ADDRESS_PATTERN.sub(fold_next_address, texts[0])
