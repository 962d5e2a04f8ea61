# Resync flags resolve by FID

## Problem

A flag has the changed directories and FIDs of its records, but no names. Its window listed each of those directories.
A six-hour outage flags nearly every active directory, so the catch-up approached a rescan. One directory of 3 million entries
with 4,000 new files per second never recovered at a cap of 10,000: during each listing, the next window's records were folded.

## Decision

Each changed entry belongs to a dirty FID. Resolve tasks subtract the base's links to those FIDs from the snapshot's, and the
result is a set of ordinary weights. The format of flags is unchanged. [Architecture](../../docs/architecture.md#backlog-cap) lists
the cases that still need a listing.

| Question | Chosen | Rejected |
|---|---|---|
| Which record weights are discarded? | Those of flagged directories, as before. The links of all dirty FIDs replace them, also of FIDs that only records name. | Those of the flags' FIDs. Reduce tasks are divided by directory, so each would need the whole set of FIDs. By directory, a listing and links also combine without a further rule. |
| Where does the link count come from? | The inode tasks report the FIDs with one name, and `count_links` reads the others from the metadata server. | `read_inodes`, which needs the storage servers. With one of 400 down, nearly every flag would name an untrusted FID. |
| Which directories does an untrusted FID affect? | A second scan finds its flags and records. | Keeping each flag's FIDs in the coordinator. |
| When is a listing cheaper? | If the runs that overlap the flagged directories have at most two rows per dirty FID. | A choice per directory: a flag does not say which FID is in which directory, so it would save no read of links. |
| Are the rows of the parent index verified? | Only if their number differs from the link count, or stale rows await deletion. | Always; see below. |

The two methods took the same time for 100,000 changes among 300,000 files, in one run each: 1.2 s by listing and 1.5 s by FID for
creations, and 1.7 and 1.8 s with half renames. Resolving needs more calls per FID on Lustre, where this ratio has not been measured.

## Hazards

| Hazard | Rule |
|---|---|
| A hard link or the removal of one is in none of `created`, `removed` and `renamed`. | All dirty FIDs are resolved. |
| The scan can read early records before the cap folds them with later ones. | No record applies to a resolved directory. |
| A flag that starts before the window has creations that the base already has. | Those FIDs are looked up. They need no row in the base. |
| A shard that lost a transaction can leave a link without an entry. The link count agrees with the links, and the inode is neither mislinked nor has too many names. The backup would gain a name that no directory has. | The base's names must equal the base's link count. A changed inode without a current row is not trusted. |
| The parent index lacks a link, so its removal has no weight. A review reproduced this: the name stayed in the backup. | An inode whose rows differ in number from its link count is not trusted, even if it is absent or has no weight. |
| A link is outdated, and no window has recorded its inode as mislinked, as before release 0.3. A `chmod` then renamed the file in the backup. | A file's only link may change only with a rename. The same rule for several links was rejected: each rotation of hard links would cause a listing. |
| A stripe without a path stands for itself in a link, so the entry would be deleted. | The parent of each new link must have an inode. |
| A listing clears the record of a directory's names without an inode. | Such a directory is still listed. |
| The lookup would make the publication depend on a lost run of the parent index. | Those reads are not checked, and a failed one leads to a listing. |

## Measurements

`benchmarks/flagged_directories.py`: seconds from the return of the link to a complete point, at a cap of 10,000. All processes of both
sites shared two cores of a busy machine, with the repository on tmpfs. The versions alternated on one tree, and were restarted
before each round. Every run passed `verify --against-source`.

| Tree | Changes | Listing | By FID |
|---|---|---|---|
| 3 million files in 3,000 directories | 100,000 creations | 7.5, 8.9, 12.6 | 2.1, 2.6, 2.3 |
| 300,000 files in 300 directories | The same | 2.3 (one run) | 1.9, 2.4, 1.9 |
| 3 million files in 3,000 directories | 50,000 creations, and 50,000 renames of random old files | 17.3, 15.4, 16.8 | 6.3, 8.4, 7.3 |
| 300,000 files in 300 directories | The same | 3.8 (one run) | 2.6, 3.7, 4.3 |
| 3 million files in one directory | 20,000 creations | 16.7, 20.3, 23.5 | 2.8, 3.0, 5.3, of which 2.1, 2.1 and 3.4 preceded the cut |
| The same, and then 4,000 creations per second | Median point age from 10 to 20 s later | 16.7 | 5.9 |

For creations, ten times the files take 1.2 times as long. A separate script, with a longer outage and one run each, took 1.2 s for
20,000 creations in a directory of 300,000 entries and 1.3 s in one of 3 million. There, the median age at 4,000 creations per second was
3.8 s without an outage and 2.8 s after one. 150,000 new files that were each renamed took 3.1 s among 3 million files, and 3.6 s among
300,000, where the window chose the listing.

With renames of random old files, ten times the files take twice as long. The resolve step grows from 0.9 to 2.1 s to 3.3 to 5.2 s, and the
inode step from 1.7 to 2.6 s to 2.0 to 3.7 s. Both look up one FID in 60, so they presumably decode most blocks of `parents` and `inodes`.
That was not profiled.

## Wrong guesses

The first version verified each row of the parent index in `entries`. With 10,000 renames of random files in the directory of
3 million, its resolve step took 14.0, 3.3 and 3.8 s, against 12.7 to 19.7 s for the listing: the names of random files are spread over the whole
directory. That case was not timed again without the verification.

The planted bug that applies records and links together passed at first. Remaining records are the newest, so they agree with the
snapshot. It needs records that precede a flag.

## Large listings

A list task had at least 16 directories. One that has 16,384 rows or more in a run now gets its own task. Two cores cannot show a gain.

One directory is still read by one task, although its reduce step is divided. In the listing of 3 million entries, the metadata server and the
sender each took about 0.3 cores, and the receivers 0.7 to 1.2. The simulator's server has one thread and no stable order, so each part would
have to hash all names. On Lustre, parts could seek to ranges of the directory's hash, which needs a test on Lustre.
