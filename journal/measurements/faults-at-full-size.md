# Faults at full size

## Question

Faults have been timed only on one machine, or with small files. On separate machines under the lab workload, how far does the age rise when the machine of the coordinator, of the leader,
of a range owner or of a store node loses power, pauses, is partitioned in one direction or has a slow disk? How long is the catch-up after 10 minutes without the link?
One machine cannot answer that: it carries only half of the load, and has no partition or power loss.
