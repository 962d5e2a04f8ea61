# The window on separate machines, with local lookups

## Question

[Before](faults-at-full-size.md), tasks mostly waited for lookups in other hosts' caches. Each host now copies the runs of its ranges, compaction is tiered, and the scan starts at the barrier.
One machine has no other hosts' caches, and carries only half of the load. Is the p99 age over 30 minutes now 10 s, and what limits it?
