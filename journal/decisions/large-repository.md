# Steps that grew with the repository

## Problem

Several steps sent one request after another, and their number followed the runs, the points or the packs. At 2 billion files
the leader reloaded 61 pages of runs each minute, which took longer than its health limit of 5 s. A publication on
[separate machines](../measurements/window-on-separate-machines.md) took 1.5 s, and the mass-change detector was most of the leader's maintenance.

## Method

`benchmarks/large_repository.py`: MinIO behind 100 ms per request, 15,734 run descriptors, 3,700 points, and a tree of 200,000 files in 13 tiers.
The store, its proxy and the measured process shared two cores of a machine with a load of 30 to 40, so CPU times are high and vary.
The store had no cache of runs. Old and new alternated only for the publication with 300 read runs and for the detector.

| Step, in seconds | Before | After | What remains |
|---|---|---|---|
| Reload of pages, each minute | 6.6, in an earlier study | None | |
| Open a view in a new process | 9.9 | 1.0 to 1.1 | 0.6 s of CPU |
| What a new leader reads for `status` | 13.1 | 1.1 to 1.2 | |
| `points` | 412 | 2.7 to 3.5 | 1.3 s of imports |
| `ls` at depth 3 | 20.7 | 5.4 to 6.9 | 3 s of CPU; about 30 rounds |
| `history` at depth 4 | 457 | 4.8 to 6.0 | 3 s of CPU |
| First read from a mount | 19.8 | 5.3 to 7.3 | The same, and tiers in turn |
| Publication of 250 runs and 750 packs, after reads of 300 runs | 2.7 to 3.4 | 1.1 to 1.4 | 0.6 s of CPU; six rounds |
| The same, after reads of 3,000 runs, on one receiver | 6.1 to 6.7 | 4.9 to 7.8 | 1 ms of CPU per check |
| The same, after reads of 500 runs: the leader's share with six receivers | | 1.4 to 2.1 | |
| Collection after that window | 31 to 36 | 3.4 to 3.9 | 32 runs at a time |
| One change in each of 100 segments of the ledger | 43 | 4.9 to 6.1 | 50 ms of CPU per segment |

The former commands ran once each, and the new ones six times.

## Pages and FID sets

A page stays cached while the manifest that a reader passes refers to it, or for a minute after its last use. The former expiry was
what noticed a lost page, by failing after it had dropped the last good copy. The scrub now reads all pages each minute, and rewrites a lost one from memory.

The earlier study missed the larger cost: with over about 1,000 open files, each point has its own FID set, and a list of points read them all
in turn, again after each expiry. They are now read concurrently within a page. `history`, the table of `points`, retention and the detector omit them.
`points --json` needs them, and still takes one round per page.

With only that change, `ls` took 11.4 s and `history` 11.6 s: each component of a path waited for two requests in each tier. Those two commands now
search all tiers at once on S3. Other readers do not, because a search in turn can stop at the newest version.

## Publication

The pack usage of the outputs was read by 16 threads, the listing followed, and pages and FID sets were written only after all checks. The usage now takes
one round beside the listing, and only the manifest waits for the checks.

That gained nothing with 3,000 read runs. The wrong guess was that their rounds matter: the cost is 3.3 s of the leader's CPU.

| Option | Result |
|---|---|
| List `copies/data/`, which has no packs | Not built. It needs 16 requests, but accepts an empty or unreadable object. |
| Check the previous window's runs when the plan opens | Not built. It follows the cut, but misses a loss during the window, and costs the same CPU. |
| Give each other receiver up to 512 keys (chosen) | The same requests at the same time. The leader repeats what a peer does not confirm. Not timed on several machines. |

A peer that hangs delays one such publication in 10 s by 1.5 s, plus the repeated checks.

## The detector

The points of a real run were examined again offline, three windows at a time: an initial sync of 3 million files, and 77 s of the lab profile at 2,000 changes/s.

| CPU seconds | Before | After |
|---|---|---|
| Initial sync | 8.2; 8.7 | 1.0; 1.2; 1.3 |
| Lab profile | 70; 75 | 8.7; 9.2; 9.7 |

**Scattered changes.** Every directory with 250 changes below it was compared, for 3.9 s each. Of that, 80% was a scan of `entries`, which decodes a row
group of each run for each sampled directory. Directories are now listed through lookup blocks, unless they are huge.

A mass change also loses more files than it leaves. So one batch of lookups first estimates, for up to 64 subtrees, the old files that are unchanged since the counter's base.
A subtree with over 8 of those per counted change is postponed until half of that distance is used. The estimate is the least of three samples, each unbiased or low.
A miss needs it to be over 8 times too high, which by Markov's inequality has a probability below 0.2% for any tree. Files and directories that arrived since the base do not count, so they cannot hide a loss.

The first version took 64 entries per level, and 5.9 s. A test showed that a directory of files then hid the subdirectories of its sibling from a sample, which caused needless comparisons. It now takes 32 per directory.

**Initial sync.** One in 16 new files was looked up in the base, which lacks it. Until the epoch has a complete point, rows whose change time
is over an hour before the base's cut are now skipped, unless a server is unavailable. A client that sets its clock back can therefore overwrite files unnoticed during an
initial sync. Deletions still count. What remains is the scan of five columns, about 0.35 µs per file.

## Garbage collection

Pack usage, segments and the repacker's search now take 32 requests at a time. The complete listing of `prune` is divided at the keys of the ledger's segments.
Each pass also listed the whole ledger several times, which is 20 requests each at 4 PB. It now lists from the last generation that it has seen, and looks for
a crash's leftovers in one generation per 100 segments. A recount's batches grow with the ledger, up to 2 million packs. These three are not timed at scale.

## Not done

- A delta log for the ledger. A change in all 19,402 segments of 4 PB would still take about 16 minutes of CPU here, beside replication.
- The recount of entries after a lost run still scans the table in one thread. It blocks nothing.
- The commands miss their target of 3 s. Imports take 1.3 s, the manifest and the pin 0.9 s, and the pages of runs 0.7 s, before the first lookup.
