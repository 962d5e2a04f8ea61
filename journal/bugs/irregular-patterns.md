# Unusual patterns matched differently than in Git

Found by a model's comparison with Git.

## Symptom

`d/***/a`, `[a`, `[!z-a]` and four more patterns excluded other files than in Git. Of 1,500 random patterns with many
brackets, 228 differed.

## Cause

The glob library reads a malformed bracket expression or escape literally, and patterns are split at every slash.

## Fix

The configuration refuses such patterns, and names the cause. Matching them as Git does was rejected: points record
their patterns, so a changed meaning would make a file without data look included.

## Cost and limit

A configuration that has one must be corrected. In 3,000 random patterns, the only remaining difference was that
`[[:space:]]` has the vertical tab, as in POSIX and unlike in Git 2.39.

## Tests

`test_unusual_pattern_matches_as_in_git_or_is_refused` and the test after it in `tests/test_patterns.py`
