# A lone receiver created a repository in its mount point

Left by [an earlier fix](unused-repository-in-mount-point.md), and found by a model tester of that fix.

## Symptom

A receiver that started before its mount and its peers created an empty repository. `status` advised abandoning
the real one, and the mount point no longer looked empty to the check for an absent file system.

## Cause

Without a peer, nothing distinguished the mount point from a new location.

## Fix

A receiver records the mount point of its repository in its cache directory, and creates no repository while
that path is not a mount point. An emptied or replaced file system at the same path is still a new location.

Rejected: creating the repository only on a sender's request, which `check` and `key add` precede; and reading
`/etc/fstab`, which lacks ZFS datasets and mount units.

## Cost and limit

One small local file. Without it, as at a host's first start, or with a bind mount within one file system, only
the comparison with the peers applies.

## Tests

`test_lone_receiver_creates_no_repository_in_its_former_mount_point` in `tests/repository/test_receiver_start.py`
