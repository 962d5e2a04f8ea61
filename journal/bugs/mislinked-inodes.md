# Included files without data on an inconsistent source

**Found by** the campaign's procedure `adoption`, with seeds 65014 and 65017.

**Symptom.** After a shard's rollback and `failback --no-copy`, a complete point lacked the data of included files.

**Wrong guess.** It was listed with the bugs of walks. But a scan for files without data already followed a rollback.

**Cause.** A sender matches `paths.exclude` against the links that an inode stores, and a restore against directory
entries. A shard that loses a rename has the old link in the inode, while another shard has the new entry. The sender
therefore excluded again what the scan had found.

**Fix.** With patterns, each window that checks link counts also has a receiver compare those inodes' names with their
links. The resume position keeps the inodes that disagree, and checks them in each window. No pattern applies to them or
below them, and a new one starts an [audit](exclusion-removed-during-walk.md).

**Options.** Forcing the scan's results to be included would last only until the next write to one of them, and would
not cover a new file in the same directory.

**Failed attempt.** The first version also compared the entries of directories that a walk had yet to list. A model tester
of this fix showed that a clean shard restart then started an audit, and copied excluded data.

**Cost.** Those windows send the links of their inodes. Below a mislinked directory, excluded files are copied too.

**Not covered.** Nothing is compared while `paths.exclude` is empty. A pattern that is first added later, on a source that
is still inconsistent, can match an outdated link.

**Test.** `test_entry_includes_a_file_whose_link_is_still_excluded` in `tests/regressions/test_inconsistent_source.py`,
and `test_outdated_entry_of_an_unlisted_directory_is_no_lost_link` in `tests/faults/test_missing_data.py`.
