# Pending appends raise `mass_deletion`

**Found by** a model tester of the automatic holds. The first attempt was undone.

**Symptom.** Hundreds of files of 100 kB got 50 kB appended on a slow link. The alert called them overwritten, and added holds.

**Cause.** A storage server reports up to 128 KiB too much for an append, so the start of such a file is pending, and pending bytes count as changed.
Until the data arrives, the backup has the same rows as after an overwrite that makes each file longer.

**Attempt.** A small file that had grown was compared only once its data had arrived. If such files decided whether a rule was met, the change was
stored as undecided, retention kept its points, and each pass compared it again. Appends then raised no alert. A model tester of that fix found two
real overwrites that lost their hold: one whose files were deleted before their data arrived, and one beside a mass deletion whose hold was released.
A few rewritten files also still made the appends count. The false alarm loses nothing, so it is the better of the two.

| Other option | Why not |
|---|---|
| Ignore pending bytes | The cursor moves on, and an overwrite that exceeds the link is never seen. |
| Stop the cursor until the data arrives | An outage would stop all retention and the alerts of other subtrees. |
| Let the sender prove the append before it defers a file | It would read and hash the files for which the window has no time. |

**Fix.** The last option, for a sample. The detector compares the 32 files of a subtree with the lowest `FID_HASH`. So a window proves only the deferred appends whose hash is
in the lowest sixteenth, at most 2,048, and starts their pending range at the old size. The detector is unchanged, so an overwrite counts as before. Of `W` appended files
in a subtree, about `W * (1 - W / 512)` still count, at most 128, and the smallest mass change has 300.

A sample by `FID_HASH % 16` was planned first, but the detector would have had to ignore the other pending files. A `tail_hash` for each new file would cost every window a read.

**Cost.** A window that defers a sampled file's first append makes one lookup and one call to hash at the source. Later appends have a `tail_hash`.

**Wrong guess.** A first test appended 3,000 bytes to 8,000, and passed without the fix: the simulator reports old bytes only if they are at most twice the new ones.

**Check.** A variant of the simulation rounded the reported ranges to records and proved every file. 33 seeds of appends, overlapping writes and truncations trimmed 115 tails,
and 25 seeds with random faults 3 more, without a violation. On real processes, a model tester gave 40 sampled files appends after overwritten, truncated, rewritten and
sparse tails, under a limit of 100 kB/s. All 10 complete points had the expected bytes.

**What remains.** Short updates, files of up to 4 KiB, a source that reports no ranges, and windows above the limit.

**Test.** `tests/sender/test_deferred_appends.py` replaces an expected failure that wrote the pending rows itself, and so could not see a sender's proof.
