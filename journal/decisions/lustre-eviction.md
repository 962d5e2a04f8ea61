# A client eviction in the Lustre load test

## Problem

At commit 979e8fd, `test_lustre_replication.py` failed after one point and passed on a rerun. MDT0000
had evicted the workload's client:

```
lock callback timer expired after 102s: evicting client at 0@lo ... lrc: 3/0,0 mode: PR/PR
res: [0x200000404:0x90:0x0].0x0 bits 0x1b/0x0 rrc: 4 type: IBT gid 0 flags: 0x60200400000020
```

The callback was sent about 35 s after the last barrier, while a snapshot was being mounted. A
replicator that makes Lustre evict clients would be unusable, so the rerun settled nothing. All
figures are from Lustre 2.18.0 on one emulated CPU.

## Result

Lustre deadlocks between `link` and batched statahead, without fidsync. That is shown. That the same
deadlock caused the failure is an inference, because the failed run's log has no stacks.

After a few `stat` calls on names that end in a digit, from more than one thread, the client
prefetches the following numbers in one batch RPC. The workload's names are `0` to `5`.

| MDT thread | Holds | Waits for |
|---|---|---|
| `link("3", "4")`: `mdt_reint_link` > `mdt_object_lock` | The parent's lock for the name `4` | An EX lock on file `3` |
| The batch: `mdt_batch_getattr` > `mdt_getattr_name_lock` > `mdt_parent_lock` | A PR lock on file `3`, on behalf of the client | The parent's lock for the name `4` |

The client cannot cancel the PR lock before the batch's reply arrives, so it is evicted. A comment in
`mdt_getattr_name_lock` describes this deadlock, but the guard applies only to files that already
have several links.

## How it was found

The failed run had published a point, which names the FID: the regular file `mdt0/3`. I then ran the
seed 7 workload without its pause and without an agent, on a new directory every 170 to 250 attempted
operations. A watchdog dumped all kernel stacks when a call took 25 s.

| Arm | Rounds | Attempts | Successful | Longest call | Calls stalled over 25 s | Evictions |
|---|---|---|---|---|---|---|
| Workload alone | 19 | 4,908 | 2,708 | 4.4 s | never | 0 |
| With 85 barriers of 2 to 3.5 s, less than 3.5 s apart | 6 | 1,073 | 605 | 57 s | 3 times | 0 |

The three stalls were not deadlocks: no thread waited for a Lustre lock. A frozen MDT answers
EINPROGRESS, and the client resends after 1, 2, 3 and more seconds (`after_reply`). With the MDTs
frozen for over half of the time, the resend often met the next barrier. So a client waits longer
than the barrier holds, and a large `max_frozen_fraction` could starve it.

Those dumps showed `ll_sa_*` threads, although the workload lists no directory. The client had started
555 of them, all from file names. That led to the comment above, and seed 7 calls
`link("mdt0/3", "mdt0/4")` within its first 250 operations (16 calls in 19 rounds; 4 succeeded).

## Reproduction

No agent had run on that guest, and it had no change log user, snapshot or active barrier. Create
the files `1` to `6` in a new directory, and `stat` file `1` four times. Then one new thread calls
`stat("1")`, and another calls `link("2", "7")` up to 30 ms later.

For the controls I used the files `2` and `3`, `link("3", "4")` and `fail_loc=0x80000155`, which
pauses `link` for 5 s between its two locks.

| Client setting | Pause | Deadlocks and evictions |
|---|---|---|
| Defaults | none | In trial 11, where I stopped |
| Defaults | 5 s | 4 of 4 |
| `statahead_batch_max=0` | 5 s | 0 of 4 |
| `enable_statahead_fname=0` | 5 s | 0 of 4 |

With the pause, MDT0000's message had the failed run's timeout, `lrc`, mode, bits, `rrc` and flags.

My first attempt without the pause found nothing in 1,200 links. It reused four directories, and the
client started few statahead threads.

## What fidsync contributes

- It starts no statahead on the live mount: the client's counter stayed at 689 during seven windows.
- I did not measure whether barriers or snapshot mounts make the race more likely. A mount competes
  for the server's CPU, which could lengthen the time between the two locks. Whole cuts ran with
  this workload and batching only in the earlier load tests, of which one failed.

## Wrong guesses

| Guess | Why I dropped it |
|---|---|
| `lfs migrate` holds an inode lock during its RPC. | The reproduction needs no migration. |
| The resend after EINPROGRESS in `mdc_enqueue_base` leaks a lock reference during a barrier. | 85 barriers caused no callback timeout. |
| The snapshot mount's MGC reconnect, or the earlier LFSCK and `fail_loc` tests | The reproduction gives the same message on a guest that had none of them. |

## Decision

The load test could fail whatever fidsync did. It now sets `statahead_batch_max=0` on the live mount
and restores it. Its workload, seed, timing and assertions are unchanged, and snapshot mounts keep the
default. [An independent check](../measurements/fault-checker.md) accepted the change.

Other file names would have changed the workload. `enable_statahead_fname=0` would leave the batches
that a directory listing starts. fidsync does not change the setting for users: it belongs to every
client, and `docs/lustre.md` names it under Limits.
