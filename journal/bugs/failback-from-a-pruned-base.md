# A mirror whose point was pruned made a failback delete newer files

**Found by** a model developer, by reading.

**Symptom.** A mirror was behind, its hold was released and its point pruned. The failback from it deleted or overwrote the
files that the source had replicated since, without moving them aside or listing them. Only the hold `end-of-epoch-N` kept them.

**Cause.** Without its point, the mirror counted as an ordinary directory, which is taken to be a copy of the newest point.

**Fix.** A mirror or overlay whose point cannot be used is still compared with the newest point, but no file of that point is
replaceable unless the tree has the same data. The others are moved aside and listed as `unconfirmed`. Selecting the files whose rows
are newer than the mirror's point was rejected: the mirror can also lack older ones that were excluded, pending or damaged in that point.

**Cost.** The files that jobs have changed or deleted in such a tree are moved aside too, and sent in full.

**Later finds.** A model tester of this fix showed that [other changes were reverted unlisted](failback-reverted-changes-after-a-pruned-point.md), and
that [an older mirror was not recognized](older-mirror-with-renamed-entries.md).

**Test.** `test_mirror_of_a_pruned_point_deletes_no_newer_file` in `tests/recovery/test_failback_other_base.py`.
