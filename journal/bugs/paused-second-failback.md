# A paused failback could modify a source in use

**Found by** a model that read the code.

**Symptom.** A command that was paused in its pass resumed after another had completed the failback, and overwrote a
client's file.

**Cause.** Only the lock on the index and the session of one writer excluded it. The marker of its attempt was checked
after the pass.

**Fix.** Each batch names that marker, and the writer refuses it if the marker is gone. The promotion is checked again
after the marker is set, and the marker before the epoch begins.

**A writer that is paused within a batch** still finished that batch later. The check and the write cannot be atomic, because no
file system offers a fence. So the other pass gives way: a writer sets a marker for each batch before it checks its attempt, and
a pass fails before its snapshot if another attempt has such a marker. One of the two therefore always fails.

A killed writer leaves its marker. It also binds an abstract socket for each batch, so a writer on the same host sees whether the
batch has ended. From another host, a crash cannot be told from a pause, and the operator confirms it with `--stopped-writer`.

| Option | Why not |
|---|---|
| A lease with a kernel timer | Every pass after a crash would wait for it, and a stopped virtual machine defeats it. |
| Check the attempt before each operation | The operations in flight, 32 on a mount, would still be executed after the pause. |
| `flock` on the source | The simulator has none, and a Lustre client that was evicted loses the lock but writes again after it reconnects. |
| The process ID in place of the socket | It is reused, and it does not show that a running writer has only failed to delete its marker. |

**Limits.** A writer of an earlier release sets no marker. A request that a client has given up on, but that a server executes later,
is not covered.

**Cost.** One read and two writes of the source's state store per batch.

**Tests.** `test_paused_command_does_not_modify_a_source_in_use` in `tests/recovery/test_failback.py`, and
`tests/recovery/test_failback_writers.py`.
