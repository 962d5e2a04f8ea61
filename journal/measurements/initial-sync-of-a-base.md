# Initial sync of a base

One run each, on three shared 2.8 GHz Xeon cores, with one sender, one receiver and a directory as the
repository. The machine's load average was 40 to 90.

## 3 million files under load

The lab profile ran at 2,000 changes/s for 100 s from the start of the sync, and for 60 s after it. One
of three metadata servers and one of two storage servers were killed during the first load. No change
failed, and `verify --against-source` found the point equal to the source, in 155 s.

## 15 million files, idle

The sync was stopped after 400 s, at 7.5 million inodes. It ran at 32,000 inodes/s in the first 100 s,
and at 14,000 in the last.

| Role | CPU seconds | µs per inode |
|---|---|---|
| Receiver | 487 | 65 |
| Sender | 110 | 15 |
| Metadata and storage servers | 35 | 4.7 |

At the sender's and the servers' cost alone, three cores would have taken 50 s. The cores were 53% busy,
because the steps of a window wait for each other. With one node of each role there is no tail to report.

| Step | Seconds |
|---|---|
| Listing and reducing | 209, of which reduce tasks took 194 |
| Inodes, data and link checks | 184 |
| Cuts and publication | 7 |

| Receiver's samples that held the GIL | Share |
|---|---|
| `reduce.py:_read_weight_batches`, which reads the stored entries of the listed directories | 51% |
| `lookup_inodes` | 11% |
| `check_link_counts`, `check_links` | 13% |

**Most of the time goes into searching the repository for rows that an initial sync has not yet written.** A
reduce task decodes the row groups of `entries` that overlap its directories, in every run. That grows
with the repository. The window's time budget then admits fewer files, about 50,000 at the end, which
makes the runs smaller and more numerous. The largest item in the sender was `hash_chunks`, with 22%.

The base scatters its FIDs, so the runs of different windows overlap. In a control with FIDs in the order of
the walk, a reduce task took 70 ms instead of 555, but that run lasted only 100 s. It reached 3.0 million
inodes in that time, against 3.2 million, so it does not show how much of the later decline the scattering causes.
