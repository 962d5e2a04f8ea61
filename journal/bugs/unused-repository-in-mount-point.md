# A receiver without its mount stopped replication if it started first

Found by a model tester of the fix for unmounted repositories.

## Symptom

`sync` timed out although the other receiver was healthy, and `status` advised abandoning the real repository.

## Cause

A receiver consulted its peers only before it created a repository. If none was up, it served the empty
repository in its mount point indefinitely.

## Fix

Until its repository has a source, a receiver asks its peers every second. It refuses requests and does not
lead while a healthy peer has a repository with a source. Waiting for all peers before the creation was
rejected, because one dead receiver would block the first start.

## Cost

One more field in `LeaderStatus`, and one manifest read per second and receiver until the first plan. The empty
repository remains in the mount point, and is served while no peer is healthy.

## Test

`test_unused_repository_is_refused_while_that_of_a_peer_has_a_source` in
`tests/repository/test_receiver_start.py`
