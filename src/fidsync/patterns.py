"""Path patterns in gitignore syntax, matched one name at a time.

A matcher holds what remains of each pattern below one directory. Two directories with the same
matcher therefore treat all paths below them alike, which makes most renames free.
"""

import functools
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from wcmatch import fnmatch

from fidsync.errors import ConfigurationError

MAX_PATTERN_COUNT = 1000
MAX_PATTERN_BYTES = 4096

_ANY_DIRECTORIES = b"**"
_FLAGS = fnmatch.DOTMATCH | fnmatch.CASE | fnmatch.FORCEUNIX

_CHARACTER_CLASS = (
    rb"\[:(?:alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit):\]"
)
_SET_CHARACTER = rb"(?:\\.|(?!\[:)[^\\\]-])"
# A character class, one character, or a range with its two bounds as groups.
_SET_ITEM = re.compile(rb"%b|(%b)-(%b)|%b" % (_CHARACTER_CLASS, *[_SET_CHARACTER] * 3), re.DOTALL)
# Python 3.11 fails on a capturing group within a possessive repetition. A `-` can follow a range.
_SET_ITEMS = rb"(?:%b|%b-%b(?:-(?!-))?|%b)*+" % (_CHARACTER_CLASS, *[_SET_CHARACTER] * 3)
_TOKEN = re.compile(
    rb"\\.|[^\\\[]|\[[!^]?+(?!\](?:-[^\]]|\Z))[\]-]?+(?P<items>%b)-?\]" % _SET_ITEMS, re.DOTALL
)


class _Rule(NamedTuple):
    components: tuple[bytes, ...]
    is_negated: bool
    matches_only_directories: bool


class Matcher:
    """Matches the entries of one directory. Create it with `compile_patterns`."""

    def __init__(self, rules: tuple[_Rule, ...], is_matched: bool = False) -> None:
        self.is_matched = is_matched  # The directory itself, and so everything below it.
        self._rules = rules
        final_rules = [rule for rule in reversed(rules) if len(rule.components) == 1]
        self._final_rules = [(rule, _compile_names(rule.components)) for rule in final_rules]
        self._any_name = _compile_names(tuple(rule.components[0] for rule in final_rules))
        prefixes = {rule.components[0] for rule in rules} - {_ANY_DIRECTORIES}
        self._any_prefix = _compile_names(tuple(sorted(prefixes)))

    @property
    def may_match(self) -> bool:
        """Whether any path below the directory can match."""
        return self.is_matched or not all(rule.is_negated for rule in self._rules)

    def matches_name(self, name: bytes, is_directory: bool = False) -> bool:
        if self._any_name.match(name):
            for rule, expression in self._final_rules:  # The last matching pattern decides.
                if (is_directory or not rule.matches_only_directories) and expression.match(name):
                    return not rule.is_negated
        return self.is_matched

    def matches_path(self, names: Sequence[bytes], is_directory: bool) -> bool:
        parent = functools.reduce(Matcher.enter_directory, names[:-1], self)
        return bool(names) and parent.matches_name(names[-1], is_directory)

    def match_file_names(self, names: Sequence[bytes]) -> list[int]:
        """Return the indexes of the matches. A name that fits no pattern runs no Python code."""
        if self.is_matched:
            return list(range(len(names)))
        candidates = itertools.compress(itertools.count(), map(self._any_name.match, names))
        return [index for index in candidates if self.matches_name(names[index])]

    @functools.cached_property
    def _default_child(self) -> "Matcher":
        return _create_matcher(tuple(r for r in self._rules if r.components[0] == _ANY_DIRECTORIES))

    def enter_directory(self, name: bytes) -> "Matcher":
        if not self._any_prefix.match(name):
            return self if self.is_matched else self._default_child
        if self.matches_name(name, is_directory=True):
            return _MATCHED
        rules = []
        for rule in self._rules:
            if rule.components[0] == _ANY_DIRECTORIES:
                rules.append(rule)
            elif len(rule.components) > 1 and _compile_names(rule.components[:1]).match(name):
                rules.append(rule._replace(components=rule.components[1:]))
        return _create_matcher(tuple(rules))

    def includes_matches(self, other: "Matcher") -> bool:
        """Return True only if this matches every path that `other` matches."""
        if self.is_matched or not other.may_match:
            return True
        if other.is_matched:
            return False
        if any(rule.is_negated for rule in self._rules):
            return self._rules == other._rules
        return {rule for rule in other._rules if not rule.is_negated} <= set(self._rules)


def compile_patterns(patterns: Iterable[str]) -> Matcher:
    """Return the matcher of the root directory."""
    rules = tuple(map(parse_pattern, patterns))
    if len(rules) > MAX_PATTERN_COUNT:
        raise ConfigurationError(f"{len(rules)} patterns exceed the limit of {MAX_PATTERN_COUNT}")
    return _create_matcher(rules)


def validate_patterns(patterns: Sequence[str]) -> None:
    """Refuse new patterns that would match differently than in Git.

    `compile_patterns` accepts those, because points that recorded them must keep their meaning.
    """
    compile_patterns(patterns)
    for pattern in patterns:
        problems = map(_describe_irregular_glob, parse_pattern(pattern).components)
        if re.search(r"(?<!\\)(\\\\)+ +\Z", pattern):
            raise ConfigurationError(f"pattern {pattern!r} has a trailing space; remove it")
        if problem := next(filter(None, problems), None):
            raise ConfigurationError(f"pattern {pattern!r} has {problem}")


def _describe_irregular_glob(glob: bytes) -> str | None:
    if re.fullmatch(rb"\*{3,}", glob):
        return "a name of more than two asterisks; use `*` or `**`"
    offset = 0
    while offset < len(glob):
        if not (token := _TOKEN.match(glob, offset)):
            if glob[offset:] == b"\\":
                return "a backslash at the end of a name; write a literal one as `\\\\`"
            return "a malformed `[...]`; put a backslash before a literal `[` or `-`"
        for first, last in _SET_ITEM.findall(token["items"] or b""):
            if first[-1:] > last[-1:]:
                return "a descending range in `[...]`"
        offset = token.end()
    return None


def unite_patterns(old: list[str], new: list[str]) -> list[str] | None:
    """Return patterns that match exactly what `old` or `new` matches, or None if none are known."""
    negations = [[p for p in patterns if p.startswith("!")] for patterns in (old, new)]
    if not any(negations):
        patterns = list(dict.fromkeys(old + new))
        return patterns if len(patterns) <= MAX_PATTERN_COUNT else None
    remaining = iter(old)
    is_subsequence = all(pattern in remaining for pattern in new)
    return old if is_subsequence and negations[0] == negations[1] else None


def parse_pattern(pattern: str) -> _Rule:
    text = pattern.encode(errors="surrogateescape")
    if len(text) > MAX_PATTERN_BYTES:
        raise ConfigurationError(f"pattern {pattern[:40]!r}... exceeds {MAX_PATTERN_BYTES} bytes")
    text = re.sub(rb"(?<!\\) +\Z", b"", text)
    path = text.removeprefix(b"!").removesuffix(b"/")
    components = path.removeprefix(b"/").split(b"/")
    if text.startswith(b"#") or b"\0" in text or not {b"", b".", b".."}.isdisjoint(components):
        raise ConfigurationError(
            f"pattern {pattern!r} can match no path; use gitignore syntax, "
            "such as '/scratch' or '*.tmp'"
        )
    if b"/" not in path:
        components.insert(0, _ANY_DIRECTORIES)
    if components[-1] == _ANY_DIRECTORIES:
        components.append(b"*")
    return _Rule(tuple(components), text.startswith(b"!"), text.endswith(b"/"))


@functools.lru_cache(4096)
def _create_matcher(rules: tuple[_Rule, ...]) -> Matcher:
    expanded = [variant for rule in rules for variant in _expand_rule(rule)]
    return Matcher(tuple(reversed(dict.fromkeys(reversed(expanded)))))


def _expand_rule(rule: _Rule) -> Iterator[_Rule]:
    yield rule
    if rule.components[0] == _ANY_DIRECTORIES:  # It also stands for no directory.
        yield from _expand_rule(rule._replace(components=rule.components[1:]))


@functools.lru_cache(4096)
def _compile_names(globs: tuple[bytes, ...]) -> re.Pattern[bytes]:
    expressions, _ = fnmatch.translate(globs, flags=_FLAGS, limit=0)
    return re.compile(b"|".join(expressions) or b"(?!)")


_MATCHED = Matcher((), is_matched=True)
