# Appends through two hard links overwrote each other

Found by a model tester of the connectors.

## Symptom

In `sim mount`, six alternating appends through two names left three bytes.

## Cause

Each name has its own kernel inode, and the kernel appends at the size that it has cached for that inode.

## Fix

A write whose request has `O_APPEND` goes to the size that the storage servers report. The flag of the request is
used, and not that of the open, because `fcntl` can change it and a write-back of mapped pages lacks it.

## Cost and limit

One more query for each append. Appends from two mounts can still race.

## Tests

`test_appends_through_two_hard_links_are_kept` in `tests/sim/test_mount.py`
