# Small files on 64 shards

## Question

The design target is 400,000 changes/s on 64 shards, at a p99 age of 10 s. The simulator alone needs about 0.3 ms of CPU time per change, so one machine cannot even generate a third of that.
Which rate of small files does the replicator hold for 10 minutes on separate machines, does compaction keep up, and which phase limits it? At that rate, what does the loss of the coordinator's
machine cost, and that of the leader's?
