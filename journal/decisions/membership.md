# Membership and one hedging rule

## Problem

Each slow call made its sender probe all receivers or all senders, and a sender's probe called all source servers. On separate machines, receivers answered
[79 probes per second](../measurements/window-before-0.4.md), each with a durable write, although nothing had failed. Three further mechanisms judged speed:
a detector of slow nodes, the exchange of its verdicts among senders, and the scheduler's second attempts.

## Decision

Each node checks itself, and the coordinator or the leader lists those that pass. One rule in `rpc/pool.py` duplicates a call whose node is omitted, or that takes four
times as long as comparable ones.

| Question | Options | Chosen, and why |
|---|---|---|
| When does a receiver check its store? | With each heartbeat; only after a failed or slow request | The second. Requests that succeed already show that the store works, and four writes per second and node would cost more than the probes. |
| What if every node fails its check? | An empty list; omit none | Omit none. During an outage, calls must keep their progress. For the same reason, an omitted node's calls are duplicated only after 1 s. |
| How many calls are hedged for their duration? | Each late one; one at a time | One. If all nodes are slow, duplicates would double the load. |
| When is a node slow? | After one lost race; after two in 10 s | Two, and for at most a quarter of the nodes. One call can be slow by chance. |

The lease, the comparison that detects an isolated sender and the caller's failover remain, because a node's own check misses the partition of one pair.

## What it did not remove

The monitor of each node still polls every other node for `status`, so idle calls grow with the square of the nodes. Under the lab workload, senders still avoided a receiver
every few seconds, most often one on a host that lost a third of its CPU time to other tenants.
