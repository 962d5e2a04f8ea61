# The first exclusion could match a former path

**Found by** a model tester of the fixes for excluded files.

**Symptom.** A restored shard had left a directory with an outdated link. A pattern that was added later matched that link,
and new files in the directory got no data.

**Cause.** Links were compared with names only while `paths.exclude` had a pattern.

**Fix.** They are always compared. Walks and windows without records therefore also read the links of their inodes.

**Correction.** A model tester of this fix showed that a mislinked inode then started an audit without any pattern, which made
the root pending. The audit again needs a pattern.

**Test.** `test_first_pattern_excludes_nothing_by_an_outdated_link` in `tests/regressions/test_inconsistent_source.py`.
