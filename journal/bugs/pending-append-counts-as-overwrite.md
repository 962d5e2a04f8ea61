# Pending appends raise `mass_deletion`

**Found by** a model tester of the automatic holds. Open; the attempt below was undone.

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

**Test.** The expected failure `test_appends_raise_no_alert` in `tests/known_issues/test_storage.py`.
