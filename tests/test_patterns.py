"""Path patterns, with Git as the reference."""

import contextlib
import itertools
import random
import subprocess

import pytest

from fidsync.config import PathsConfig
from fidsync.errors import ConfigurationError
from fidsync.patterns import compile_patterns, unite_patterns, validate_patterns

DIRECTORIES = [p for depth in range(3) for p in itertools.product([b"a", b"b.tmp"], repeat=depth)]
NAMES = [b"core.1", b"x.tmp", b".hidden", b"\xff\n.tmp", b"sp ace", b"#", "자료".encode()]
PATTERNS = [
    *(
        "/a",
        "a",
        "a/",
        "*.tmp",
        "*.tmp/",
        "core.*",
        "/a/*",
        "a/**",
        "**/b.tmp/x.tmp",
        "a/**/core.?",
    ),
    *(
        "*",
        "/*",
        "*/",
        "[!a-c]*",
        "[^a-c]*",
        "core.[[:digit:]]",
        "sp ace  ",
        "\\#",
        "자료",
        "?hidden",
    ),
]


def find_matcher(patterns, directory):
    matcher = compile_patterns(patterns)
    for name in directory:
        matcher = matcher.enter_directory(name)
    return matcher


def list_matches(patterns, root=()):
    return {
        b"/".join([*directory, name])
        for directory, name in itertools.product(DIRECTORIES, NAMES)
        if find_matcher(patterns, root + directory).matches_name(name)
    }


def choose_patterns(generator):
    patterns = generator.sample(PATTERNS, generator.randint(1, 3))
    return [generator.choice(["", "", "!"]) + pattern for pattern in patterns]


@pytest.fixture
def list_git_matches(tmp_path):
    def list_git_matches(patterns, paths):
        (tmp_path / ".gitignore").write_text("\n".join(patterns) + "\n")
        command = ["git", "-c", "core.excludesFile=", "check-ignore", "-z", "--stdin"]
        result = subprocess.run(command, input=b"\0".join(paths), capture_output=True, cwd=tmp_path)
        return set(result.stdout.split(b"\0")[:-1])

    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)
    return list_git_matches


def test_matches_equal_those_of_git(list_git_matches):
    paths = [b"/".join([*directory, name]) for directory in DIRECTORIES for name in NAMES]
    generator = random.Random(1)
    for patterns in (choose_patterns(generator) for _ in range(150)):
        validate_patterns(patterns)
        assert list_matches(patterns) == list_git_matches(patterns, paths), patterns


def test_unusual_pattern_matches_as_in_git_or_is_refused(list_git_matches):
    names = [*(bytes([byte]) for byte in b"abz-]![^\\*1& "), b"[a", b"a\\", b"a\\ ", b"a ", b"[]"]
    paths = [prefix + name for prefix in (b"", b"d/", b"d/e/") for name in names]
    tokens = [*"az/*?[[]]!^-\\& ", "d/", "***", "[:digit:]", "[:foo:]", "[:"]
    generator, accepted_count = random.Random(1), 0
    for template in ("{}", "[{}]") * 200:
        pattern = template.format("".join(generator.choices(tokens, k=generator.randint(1, 5))))
        with contextlib.suppress(ConfigurationError):
            validate_patterns([pattern])
            matcher = compile_patterns([pattern])
            matches = {path for path in paths if matcher.matches_path(path.split(b"/"), False)}
            assert matches == list_git_matches([pattern], paths), pattern
            accepted_count += 1
    assert accepted_count > 150


@pytest.mark.parametrize("pattern", ["[a-zA-Z0-9_-]", "[0-9.-]", "[a-z0-9-_]", "[a-c-e]", "[0-9-]"])
def test_common_set_with_a_hyphen_matches_as_in_git(list_git_matches, pattern):
    validate_patterns([pattern])
    paths, matcher = [bytes([byte]) for byte in b"adeZ5_-:@"], compile_patterns([pattern])
    matches = {path for path in paths if matcher.matches_path([path], False)}
    assert matches == list_git_matches([pattern], paths)


@pytest.mark.parametrize("pattern", ["d/***/a", "***/a", "[a", "a\\", "a\\\\ ", "[!z-a]", "[a/]"])
def test_pattern_that_differs_from_git_is_refused_only_as_a_setting(pattern):
    for key in ("exclude", "priority"):
        with pytest.raises(ConfigurationError, match="pattern"):
            PathsConfig(**{key: [pattern]})
    assert compile_patterns([pattern]).may_match  # As recorded in an earlier point.


def test_inclusion_of_matches_is_never_claimed_wrongly():
    generator, claim_count = random.Random(2), 0
    for _ in range(1000):
        old_patterns = choose_patterns(generator)
        new_patterns = generator.choice([old_patterns, choose_patterns(generator)])
        old, new = ((p, generator.choice(DIRECTORIES)) for p in (old_patterns, new_patterns))
        if find_matcher(*new).includes_matches(find_matcher(*old)):
            claim_count += 1
            assert list_matches(*new) >= list_matches(*old), (old, new)
    assert claim_count > 300


@pytest.mark.parametrize("pattern", ["", "/", "!", "a//b", "./a", "# comment", "a\0", "a" * 5000])
def test_pattern_that_can_match_nothing_is_refused(pattern):
    with pytest.raises(ConfigurationError, match="pattern"):
        compile_patterns([pattern])


def test_united_patterns_match_what_either_list_matches():
    generator, united_count = random.Random(1), 0
    for _ in range(100):
        old = choose_patterns(generator)
        new = generator.choice([old[1:], old[::-1], choose_patterns(generator)])
        if (patterns := unite_patterns(old, new)) is not None:
            united_count += 1
            assert list_matches(patterns) == list_matches(old) | list_matches(new)
    assert united_count > 30
