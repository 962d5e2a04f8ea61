# `syncfs` committed nothing on Lustre

**Found by** a model tester that read the restore against Lustre's source.

**Symptom.** If a client and a server lose power within the server's commit interval, a restore or a mirror has recorded
files as durable that are empty, outdated or absent.

**Cause.** Lustre has no `sync_fs` operation. `syncfs` sends cached pages, and the servers commit them later.

**Options.**

| Option | Result |
|---|---|
| `fsync` on every file | Not built. Each waits for a transaction group, and renames and deletions need their directories too. |
| Wait until the client has no request left to replay | Not possible. `last_replay` of an import looks like the newest such request, but changes only during recovery. |
| After `syncfs`, `fsync` one new file on each target | Chosen. A target commits in order. The files are volatile, so they change no directory and leave nothing after a crash. |

One file striped over all OSTs would obey `max_stripecount` and an inherited pool, so each OST gets its own.

**Cost.** Each checkpoint of a restore or a mirror, and each batch of a failback, creates one file per target and waits
for one commit. That was not measured on real hardware.

**An OST that stops accepting objects.** Lustre then puts the new file on another OST, without an error. Each commit now reads the file's layout, keeps the last file of
each OST open, and writes to that one if it gets no new one. Failing instead would forbid every restore while one OST is drained. Always reusing the file would fail after an
eviction of an idle client. It costs a descriptor per OST, and does not cover an OST that has refused since the first commit of the process.
`test_ost_that_stops_accepting_objects_is_still_committed` checks it on a mock; it has not run on Lustre.

A model tester found that the threads of a shared restore commit concurrently. One could close the kept file just before another wrote to its descriptor, whose number any
other file could have by then. Each commit now writes only to its own descriptor (`test_concurrent_commit_closes_no_descriptor_in_use`).

**Test.** `test_every_target_of_lustre_is_committed`, on a mock. In the guest, with `zfs_txg_timeout=600`, a script wrote one
file on each MDT and OST, called `syncfs` and `commit_targets`, wrote two more, and called only `syncfs`. After a power failure
the first two had their data, and the others were absent.
