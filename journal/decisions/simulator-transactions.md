# Cross-shard operations and the barrier in the simulator

## Problem

Cross-shard operations must be atomic in every snapshot and across crashes. The source may be frozen
1% of the time, so each millisecond of barrier adds 0.1 s to the interval between cuts. An
`fdatasync` takes 5 ms on the idle development machine.

## Options

Only the last was built; the others were rejected on paper.

- **Drain transactions in the barrier**, as Lustre does. A transaction has three syncs in sequence
  (prepare, commit, finish), so this costs 15 ms or more.
- **Deliver pending commits to the live tables with the snapshot request.** This is wrong unless the
  coordinator syncs first: if it crashed, a participant would keep a commit that it had lost.
- **Apply pending commits to the snapshot only.** The freeze reply lists a shard's unfinished
  commits, and participants apply them to the new snapshot. Servers sync after the thaw; if one
  crashes first, the cut is discarded. No sync is inside the barrier.

## Bugs

- A commit decision lists the operations of all participants, and each participant assumed that it
  had prepared all of them. A sequential smoke test passed; the first concurrent load on three
  shards failed.
- A snapshot and the live tables can receive two commits in different orders. Each set the mtime of
  the shared directory, so the two results differed with no later record, and a backup would have
  kept the wrong mtime. Found by reading, then reproduced by
  `test_snapshot_includes_commits_that_participants_have_not_received`. Times are now maxima, which
  commute.

## Exactly-once operations

Returning "outcome unknown" after a timeout would have been simpler, but it breaks the dirty FID
rule: a client could give up on a write to a paused server and close the file, and the write would
land later with no record and no open handle. Clients therefore resend, servers store the outcomes
of each client's last batch with its changes, and an evicted client is fenced on the storage servers
before its handles are dropped.
