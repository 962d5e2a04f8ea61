# A corrupt marker stops the updates of a copy

Found by a model tester of the operator's tools. Open.

## Symptom

With a corrupt `copy/VERSION.json`, `copy` fails. Without it, the destination is refused as not empty. Its points stay restorable.

## Cause

The marker has one copy, and only it shows that the destination has no commits of its own.

## Options

None was implemented. A second copy must fit [the versions of overlapping passes](overlapping-copies.md).

## Test

The expected failure `test_copy_is_updated_after_damage_to_its_marker` in `tests/known_issues/test_copy.py`
