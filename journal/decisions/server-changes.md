# Adding and retiring source servers

## Problem

Positions were lists with one element per configured shard. An added metadata server raised
`IndexError` in `status` and the sender, and after a first fix needed a new epoch: 4 PB again. The
simulator could not show any of this, because it placed data by the FID modulo the number of storage
servers and refused a changed count.

## The replicator

| Question | Options | Choice |
|---|---|---|
| The key of a vector | The configured name; a name derived from the permanent index | `MDT0002`, also in the simulator. Format 1 has no names and no gaps, so a receiver can name its elements without a configuration. |
| Its stored form | A map; a list of names beside the lists | The list. `indexes` is a list in format 1 and in released JSON. |
| The first window | Read the new log from its start; walk; a window without records | The last. A shard logs nothing until the consumer registers, and it records a `mkdir` whose parent is elsewhere, so the other shards' logs do not suffice either. The planted bug `trust_log_of_new_shard` is the first option, and loses the new directory. |
| An outdated sender | Discover the servers; stop all replication; fail as if cut off from the source | The last. A Lustre sender cannot discover the address of a new agent. As an `UnreachableError`, the failure moves the lease and the tasks to updated senders without new failover code. |

Checking the servers before a cut is not enough, since one can join between the check and the
barrier. Checking in the coordinator is not enough either: a task on an outdated sender split its
FIDs by configured shard and silently dropped the rest, which a window takes for deletions. So a join
waits for the thaw, the cut compares the membership's version under the barrier, and each snapshot is
read with its own membership.

The first version compared only the shard names of two cuts. A shard that was added and retired
between them, as during a link outage, left no trace, and a file renamed through it kept its old name
in the backup. I found that by reading, and `test_transient_shard.py` reproduced it. Cuts now count
the retired shards too.

## The simulator

- A layout per inode, as in Lustre, would add a lookup to every call by FID. Seven bits of the
  sequence select a layout instead. That leaves 2 million grants per shard, or 2,000 restarts.
- An empty storage server can still be in the layout of a small file that grows later. Its stripes go
  to the file's home server. One successor for all files was rejected on paper: if cuts had omitted
  it, its data version would lag the file's, and a write there would not count as a change.
- A server seals itself durably before it reports its retirement, and repeats the report after a
  crash. The other order would let an outdated client write to a server that cuts omit.
- The first version returned "unknown" for the changes of a new shard, which forces a walk: the
  check for cuts of release 0.1 also rejected generation 0. The first in-process test found it.

## Fault runs

On a shared 32-core machine.

| Run | Result |
|---|---|
| `--procedures servers`, first run | `sim load` failed at its end, because it asked a retired shard for its record count. Fixed. |
| The same, next runs | Two failed the check for a walk, although their logs showed none. Its bound included the load's own changes, and the machine had stalled for two minutes. Idle files now have their own shard, and no read of it is allowed. With the bug of generation 0 put back, that check fails. |
| `--procedures servers --runs 10` | Passed, with 92 kills |
| `--seed 100 --faults 160 --clusters 4 --focus add_server retire_server` | Three of four trials timed out and reported slow client operations, in the same stall (load average 460). Repeated once with the same seeds: 163 faults, 60 of them server changes, and 746 points without a violation. The longest recovery took 7.7 s. |
| `--seed 200 --faults 90`, also with `--lustre --rare-paths` | Seed 201 stopped publishing after a storage server failed. A file that a truncation had extended had a hole on that server, but did not count as unavailable, so the read of its tail failed in every attempt. Fixed. One recovery after a retirement took 40 s and 12 windows, which I did not explain. |
| The same after that fix, with 8 clusters | No trial finished. The machine ran out of memory and stalled for 50 s, and rounds with a server change averaged 29 s, against a trial's allowance of 8 s per fault. Six timed out, five of them with slow client operations and none with a wrong point. Two were ended unchecked. The stall of seed 201 did not recur. |
