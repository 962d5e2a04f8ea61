# A directory with the mode 1700 was taken for an interrupted restore

**Found by** a model that read the code, and then wrote the test.

**Symptom.** A restore was refused below or into a directory to which a user or a finished restore had given the mode 1700. Conversely, if the backup had that
mode and the staging directory was deleted, `--skip-existing` accepted the incomplete files.

**Cause.** The mode was the only [sign](merge-into-an-interrupted-restore.md) that outlasted the staging directory.

**Fix.** An unfinished root also has an extended attribute, which is removed when it gets its own attributes. Its name has the inode number, so it
does not apply to a copy. The mode alone counts only if the attribute cannot be read.

**Limit.** The interrupted restore of an earlier release is recognized only by its index, as that release did. So is one whose root refused the attribute.

**Tests.** `tests/recovery/test_interference.py`.
