# Measurements and checks

Each entry gives a run or a check, its method and what it found.

## Measurements

- [The baseline, and what the benchmarks found](baseline.md)
- [The measurements of release 0.1](performance-0.1.md)
- [Configuring the other tools](peers.md)
- [Two sites on separate hosts](two-site-cluster.md)
- [Many machines](many-machines.md)
- [Initial sync of a base](initial-sync-of-a-base.md)
- [The window before 0.4](window-before-0.4.md)
- [The window on separate machines, after steps 1 to 3](window-on-separate-machines.md)
- [What each change of the window gains](window-steps-1-to-3.md)
- [The window on separate machines, after steps 4 to 6](window-steps-4-to-6.md)
- [Nine suspected mismatches at the lab's size](lustre-at-scale.md)
- [200 million files on separate machines](200-million-files.md)
- [Faults at full size](faults-at-full-size.md)
- [Small files on 64 shards](small-files-on-64-shards.md)
- [The window on separate machines, with local lookups](window-on-local-lookups.md)
- [An outage of 800 million records](800-million-records.md)
- [Slow cuts at 40,000 changes per second](slow-cuts-at-full-load.md)
- [Overwrites after tiered compaction](overwrites-after-tiering.md)
- [Step 7 by itself, and the cases that became worse](window-step-7.md)
- [Fault campaign after the overlap, slices, tiered compaction and the reload](campaign-after-slices.md)

## Checks

- [An independent check of the promises](fault-checker.md)
- [Checking partial points, backfill and damage](fault-checker-format-2.md)
- [The independent check of release 0.2](release-check-0.2.md)
- [Faults found after release 0.2](faults-after-0.2.md)
- [First use](first-use.md)
- [Black-box check of the command line](first-use-check.md)
- [Bad input, compatibility and CI before release 0.2](release-checks.md)
- [Review before release 0.1](release-review.md)
- [Duration of the test suite](test-duration.md)
