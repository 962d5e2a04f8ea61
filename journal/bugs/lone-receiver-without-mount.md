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

## The first start on a host

This case is open. The receiver then has an empty directory, no record and no answering peer. The first receiver of a new site has exactly the same
inputs, and the deployment guide starts nodes in any order. So no rule can refuse one and let the other create the repository.

The attempt was therefore to give up the second: a receiver created a repository only once every configured peer had answered. That passed the test of
this bug, and two real receivers created their repository. With one of the two started, none was created, so one dead receiver stopped a new site from
replicating at all. It also does not help a site with one receiver, or one where no new host has its mount. It was not kept: the bug stops replication only
while no receiver with the mount is running, when nothing could be replicated anyway.

## Tests

`test_lone_receiver_creates_no_repository_in_its_former_mount_point` in `tests/repository/test_receiver_start.py`, and the expected failure
`test_lone_receiver_creates_no_second_repository` in `tests/known_issues/test_storage.py`
