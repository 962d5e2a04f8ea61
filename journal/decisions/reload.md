# Each node reloads the file on its own host

## Problem

The lab's file had 1,749 lines, and every change needed restarts. Nothing compared the file with the
nodes: an added sender looked healthy and got no task, `sync --path` refused a path that was still
replicated, and the dashboard used another objective than the metrics.

## How a change reaches the nodes

Only the chosen option was built. The others were rejected on these grounds, without a measurement.

| Option | Result |
|---|---|
| The command sends the configuration | A restart would undo it, and the units cannot write `/etc`. A key of the primary site could replace the receivers' settings, and `webhook_url` would be in a message. |
| It is stored in the source's state store and the repository | A node that was down would catch up by itself. But both are found through the configuration, there would be two copies to keep equal, and a restart with an edited file would have to override them. |
| Nodes watch their files | A half-copied change applies host by host, and nobody gets the error. |
| **Nodes read their file on request, in two phases** | The command first collects each node's running hashes and those of its file. If all agree and none needs a restart, it sends those hashes back, and a node applies its file only if it still has them. |

The 408 agents use nothing that can be reloaded, so the lab's reload calls 22 nodes. Each role is compared only in
the settings that it uses; otherwise adding a sender would make 408 hosts outdated.

A file with one setting that needs a restart is refused whole. Applying the rest was the first plan, but a new
`identity` or `consumer` usually comes with new servers or receivers, and half of that would point the old
identity at the new servers. A node therefore always runs with exactly one file.

A node that missed the reload is reported, not fenced: nothing says which of two files is newer, and a rolling
restart passes through the same state. It is safe, because a point records its own exclusions and a sender with
other servers takes no cut.

Removed nodes are found in the lists of the running ones, so they end first. In the other order, an interrupted
command would leave a running node that no list names. A removed coordinator releases the lease, whose
timeout is 15 s on Lustre.

## Work in progress

- The coordinator takes a new configuration only between cycles. Replacing it at once could open a plan with
  new exclusions beside a job with the old ones, a state that no restart produces.
- A cycle that has begun can still take its cut after the reload has returned. A `sync` is therefore not
  registered until the coordinator has the new paths. Cancelling the cycle would also work, but repeats up to a window.
- Other servers give each process a new adapter, and the sender a new `Coordinator`. Running work keeps the old
  one, which is the state of a rolling restart that the fault campaign already covers.
- Receivers knew each other by position, which a removal changes under running threads. They now use names.
- A restarted worker or maintenance process has the node's first configuration, so it gets the current one before it works.
  An old retention would otherwise extend a policy that the operator had shortened.

## Measurement

`python -m benchmarks.reload --files 5000 --rate 500 --workers 1`, on two cores of a busy machine, for all
11 to 17 nodes and the load. The store is a directory. The figure is the maximum age from the operator's first step to the recovery,
minus the maximum just before, which was 2 to 10 s. `verify --against-source` passed, and no process restarted.

| Procedure | Rise in three rounds, s |
|---|---|
| No change | 0.4, -0.1, 0.0 |
| Add a sender | 0.7, 1.4, -0.1 |
| Remove the coordinator | 0.7, -0.2, 0.3 |
| Add a receiver | 1.0, 2.4, 1.7 |
| Remove the leader | 0.5, -0.1, 0.1 |
| Add a storage server | 3.5, 1.7, 2.4 |
| Add a metadata server | 6.3, 1.7, 6.1 |
| Exclude a pattern | 0.6, 0.8, -1.8 |
| Include it again | 0.0, 2.9, 1.3 |

The command took 2.0 to 4.3 s there. No cut is possible from a server's joining to the reload, and a new metadata server
is followed by a window without records. An earlier round with 20,000 files and 1,000 changes/s had at most 4.7 s. A longer
run of that size was ended by its time limit before the verification, with at most 5.3 s until then.

One round with `--remote --files 2000 --rate 200` had at most 4.4 s, and passed the verification.

Not measured: 40,000 changes/s, retiring a server, and Lustre.

## Host lists

ClusterShell stores every number of a range, and the union of two ranges of 9,000 by 9,000 did not end in
10 minutes. The size is therefore bounded from the text first. Its groups run commands, whose results can differ between hosts, so they are disabled.
Its import takes 50 ms, and happens only if a list is read or folded.
