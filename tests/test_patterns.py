"""Path patterns, with Git as the reference."""

import itertools
import random
import subprocess

import pytest

from fidsync.errors import ConfigurationError
from fidsync.patterns import compile_patterns, unite_patterns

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


def test_matches_equal_those_of_git(tmp_path):
    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)
    paths = [b"/".join([*directory, name]) for directory in DIRECTORIES for name in NAMES]
    generator = random.Random(1)
    for patterns in (choose_patterns(generator) for _ in range(150)):
        (tmp_path / ".gitignore").write_text("\n".join(patterns) + "\n")
        command = ["git", "-c", "core.excludesFile=", "check-ignore", "-z", "--stdin"]
        result = subprocess.run(command, input=b"\0".join(paths), capture_output=True, cwd=tmp_path)
        assert list_matches(patterns) == set(result.stdout.split(b"\0")[:-1]), patterns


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
