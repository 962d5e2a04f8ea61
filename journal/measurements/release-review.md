# Review before release 0.1

## Problem

Fault tests find only the faults that they inject. A model that had not written them read the
replication cycle, the repository, restore, mirror and failback for other ways to a wrong result, and
compared library calls with the libraries' documentation or source. Another model, which had not
written the code either, made the checks from [Verify](#verify) on. Neither covered the Lustre adapter.

## Defects

| Defect | Evidence | Resolution |
|---|---|---|
| A repository rolled back while a plan was open accepted a publication whose runs no longer existed. | Reproduced | The receiver checks the plan's objects before it publishes. |
| After a crash between a step's last checkpoint and its completion, a resumed restore applied the old resume key to later steps. It succeeded with files missing. | Reproduced | The key is reset. |
| A mirror's index was not bound to its tree. After one start with the destination unmounted, the old tree counted as current. | Reproduced | A different destination is refused. |
| A metadata server restored from a backup stopped replication only until its reused indexes passed the published ones. | Read | A lower index forces a full comparison. |
| Truncating a file of many terabytes asked for all its chunk rows in one reply, above the message limit. | Read | Holes are split over tasks. |
| A file that was open at the cut and had only a metadata record could get a new data version without its data. Only OPEN records and the access log prevented it. | Read | Files open at the cut are compared. |
| After an accepted rollback, a mirror that was ahead can keep a chunk that later reverted. | Read | The manifest lists the abandoned points, and such a mirror is refused. |

The restore defect had survived a randomized crash test, because that test crashed before modifying
system calls and never between two checkpoints.

## Assumptions about libraries

| Library | Finding |
|---|---|
| obstore | The order of a listing is not guaranteed, but the newest manifest was taken as the last key. Listings are now sorted. A conditional put never uses a multipart upload, as assumed. |
| mfusepy | It decodes paths as UTF-8 under any locale; both mounts now pass the file system encoding. It also discards rename flags and the handle of `ftruncate`, which `sim mount` overrides. |
| SQLite | Versions before 3.32 allow 999 variables per statement, and restore used 5,000. It now uses 995. |
| pyroaring | Of 400 mutated bitmaps, 341 raised `CorruptDataError` and 59 decoded to usable bitmaps. None crashed. |
| Polars | `hash` is not stable across versions. With different versions at the two sites, a comparison resends unchanged inode rows. That is safe, and was left. |
| ssl | Reads compete for the GIL; see [transport-comparison.md](../decisions/transport-comparison.md). |

## Maintainability

Vulture reported only callbacks that libraries call by name, and two helpers that nothing inside the
package used. A search for repeated runs of six lines found only imports, parameter lists and field lists.

## Verify

Could it succeed on a damaged or different backup? It could, in four ways, each reproduced by a test.

| Defect | Resolution |
|---|---|
| A batch could end between two versions of one chunk. A scrub that resumed there skipped the later versions. | The checkpoint includes the point ID. |
| Damaged chunks that a walk had written were found, and then dropped because no point contained them yet. | The last window of a walk counts as a point. |
| The tree check passed an unknown file type, an empty symlink target, malformed xattrs, a null data version without an exclusion, and a root that is not a directory. | All are reported. |
| A point with excluded files was said to equal the source. | They are listed, and the message names the exception. The exit code stays 0, as for restore. |

Every check of the tree and every compared column now has a planted difference that fails it. One
suspicion was wrong: the sum of entry hashes does notice two names that exchange their FIDs.

Six random histories, with compaction, pruning and epochs, received 531 single faults: a flipped
bit, a truncation or a deletion. For 413, verify named exactly the points that could not be read.
88 damaged no point and named none, and 30 in pages ended with an error. None was missed.

Verify still trusts the source's list of extents, and the key bounds that a run's writer recorded.
The documented remedy for different data was wrong by reading: `resync` skips a file whose data
version is equal.

## Input variants

The configuration and a trace were saved in the forms that editors, other systems and locales produce.

| Input | Variants | Result |
|---|---|---|
| Two configurations | 56 | 32 were read correctly, and 24 refused with the key or the line. |
| A trace | 29 | 17 were read correctly, with names kept as bytes, and 11 refused with the line. One failed: names were encoded by the locale, and are now always UTF-8. |

A syntax error in line 11 of a trace also said "line 1". It now gives the column.

## Procedures from the docs

| Procedure | Finding |
|---|---|
| `failback --allow-smaller` | Worked, with 693 of 2,118 entries. The runbook did not name the option, and no test used it. |
| Corrupt newest manifest, under load and idle | Worked. `check` advised granting access and starting a receiver. The runbook did not say to start the receivers again, or that the procedure can undo a promotion or a hold. It is now a section that a test runs, with the loss of a point. |

## Races in tests

All tests with threads or nodes outside `tests/faults` and `tests/source` were read.

| Test | Race | Correction |
|---|---|---|
| `test_inode_without_entry_is_deleted_after_records_are_lost` | The walk could end before the sender was killed. Reproduced with a delay of 10 s. | An unreadable file stops the walk. |
| `test_window_is_repeated_if_its_pack_disappears` | The window could be published before the pack was deleted. | The first pack precedes 400 s of throttled upload. |
| `test_rolled_back_shard_causes_full_comparison` | Directories created while the consumer was being registered again have no records, so the index would never pass the published one. | Creation repeats until it has. |
| `test_repair_heals_old_points_with_data_that_the_source_still_has` | Packs were corrupted while the receiver wrote, merged and deleted them. | The receiver is stopped after a sync. |
| `test_error_is_reported_until_its_cause_ends` | The end of another task's error does not imply that retention ran. | It waits for both. |

Two margins remain because time is their subject: 1 s in `test_heartbeats_keep_long_call_alive`,
and 5 s in `test_window_ends_although_the_link_fails_more_often`.

## The simulator's servers

Reading found no wrong result in two-phase commit, the commits that a snapshot completes,
checkpoints, the cleaner or eviction. It found these:

| Finding | Evidence | Resolution |
|---|---|---|
| Barrier generations went backward when the first metadata server was restored from an older copy. A restarted storage server then gave all writes one data version, and a rewritten large file kept its old data in the backup. | Reproduced | Generations start at the wall time or above, and a storage server refuses one below its data version. |
| A flipped bit in the last log segment was taken for a torn tail, which dropped 9 of 10 acknowledged commits. | Reproduced | A stated limit. A power loss can also leave valid frames after a torn one, so the two cannot be told apart. |
| A live listing can show both names of a cross-shard rename until the participant hears of the commit. Snapshots cannot. | Read | A stated limit |
| A server keeps a row for every client that it has seen. | Read | Unchanged |

## Site certificates

Any certificate of the authority could send any request, so a compromised backup host could freeze
the primary or clear its logs. Refusing that certificate at the primary altogether was the simplest
rule, but `verify --against-source` runs beside the repository, and operators would have copied the
primary's key there. Request types that derive from `CrossSiteRequest` are therefore open to both
sites, and all others require the primary's common name. A new type is closed by default.

## A test that counted too early

`test_sites_report_mass_deletion_and_a_silent_primary` failed once in CI: the log did not show
exactly 400 records. The output lacked the actual count. By reading, the test could create files
before the sender had registered its consumer, and a shard logs nothing until then. The test now
waits for a first point, and then for the same metrics.
