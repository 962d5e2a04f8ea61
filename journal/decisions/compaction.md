# Compaction and freeing space

## Problem

A window per second adds 10 to 40 runs and 100,000 rows, and all its versions stay for an hour. Reads
must touch few runs, no merge may grow with the table, and pruned data must free its space.

## Safety apart from policy

`versions.py` drops a row only for reasons that hold for any choice of input runs, and `levels.py`
only chooses the inputs. So a test can merge random subsets and compare every retained point with a
model. The hard case is `resets_file`: the chunks that it hides can be in another batch or run, and a
superseded reset must survive as a tombstone.

The model tests passed at once, so nine bugs were planted in compaction, views and collection. Two
survived: a reset dropped at the end of a batch, and a lookup that stopped before another run of the
same window. Each now has its own test, and all nine are caught.

## Policy

This section and "Key ranges" describe the leveled policy, which a [tiered one](tiered-compaction.md) has replaced.

Tiers of whole tables were rejected on paper: one merge would take 2 billion rows. Two overlapping
levels absorb the windows, and sorted levels follow.

The first run at 200 million rows and 500,000 rows/s had a write amplification of 20.3 and finished
129 s late. `experiments/compaction_levels.py` runs the real policy on key arrays in seconds. For 67
million files at one window per second:

| Variant | Write amplification |
|---|---|
| First version: level 2 holds 4 runs, ratio 8 | 10.7 |
| A: claimed rows do not count toward a level's excess | 9.3 |
| A, and never take the second-best range | 9.2 |
| A, level 2 holds 8 runs | 8.3 |
| A, level 2 holds 16 runs | 14.1 |
| A, ratio 4 | 7.9 |
| **A, 8 runs and ratio 4** | 8.0; and 7.0 after a burst, against 8.1 for the row above |

The simulation never reproduced 20.3. Counters per level in the second real run showed one cause:
level 1 merged 1.6 rows per published row, so the steady phase also pays for windows left from the
build. That run gave 13.8 and kept up, but at 300,000 rows/s, so the two runs are not comparable.

CPU time of one merge of `chunks`, on a busy 2-core machine: 390,000 rows/s at first, and 660,000 after
two changes. Finding shared locations by a hash instead of `unique` on three columns saved 0.6 s per
million rows, and not searching hashes for common prefixes saved 0.15 s. A dictionary for `pack_key`
made reading twice as slow and was dropped.

## Scattered lookups

Reading the inodes of one window took 18 s at 200 million rows: each old FID decoded 15 columns of a
row group in every level. The FID column alone decodes in 0.05 ms, so it is now checked first. That was
about 25% cheaper in a three-level test. The full run then took 24 s, with different levels and on a
machine where the other lookups were 1.6 to 2.3 times slower too, so no gain is shown at that size.

Of the three ways tried to hand a byte range to Parquet, an anonymous mapping was slowest. A pooled
buffer and a Python file object were within noise of each other. Row groups of 2,048 rows made footers
four times as large and as slow to parse. The cost stays at about 5 ms per scattered file, and the
write path avoids lookups instead.

## Repacking

The first version moved all sparse packs in one round. A short soak showed 1.92 times the retained
data, because moved chunks exist twice until the next collection. A round now moves at most 6% of the
live bytes, and the 5,000-point soak stayed below 1.25.

Repacking only packs that are mostly dead would allow twice the live size. The bound of 1.3 needs a
threshold of 12% dead bytes, and under random overwrites that rewrote each byte about three times.

The first long soak used the default load, whose data grows, so it could not show whether memory was
flat. It now has its own stationary writer. The object count rose from 659 to 875 in its last
stage, while points came 19% faster; retention is by time, so that is the likely cause, not confirmed.

## Backfill jobs

A job commits rows with an old point ID, so the levels are no longer ordered by age. The version filter
never relied on that order, only on knowing all older rows. It now keeps tombstones from the job's point on,
or from the last point if that is partial, because a job can open while the merge runs. Level 0 counted
distinct point IDs, which would have let a job's batches reach 128 runs; it counts commits now.

The random model caught the removal of the tombstone rule, but not that of the rule for a `pending` tombstone
with the ID of its live row. That has its own test.

## Key ranges

Runs of level 1 spanned all keys, so one table allowed one merge into level 2 at a time. Outputs are now split
at up to 7 FIDs. Exact quantiles would move with every merge, and stored bounds would need a policy for
changing them. Each bound is instead the number with the most trailing zero bits near its quantile. When one
does move, the runs across it merge one at a time and are split again. A test shows concurrent merges of one
table; the gain in throughput is not measured.
