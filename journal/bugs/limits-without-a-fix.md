# Documented limits that were examined and left

Each patch is in `experiments/`, and applies to commit 7119a38.

## Zeros from an earlier release

`compare_at_upgrade.patch` treats all storage servers as rolled back if the last cut is of an earlier release, so windows compare all data by hash. The fixture
`cluster-v2-missing-data` then equalled its source after one `sync`, without `verify --repair`.

It was rejected because every point is partial during that comparison. At an assumed 10 GB/s, 4 PB would have no recovery point for over four days, and
`verify --against-source --repair` does the same beside complete points. A cut also does not show whether its repository has been compared already.

## A deletion that a restored metadata server undoes

`compare_at_restart.patch` compares the share of each metadata server that has restarted, since no restart can be told from such a restore. The expected
failure `test_point_equals_the_source_after_a_shard_lost_a_deletion` then passed.

It was rejected for two reasons. An ordinary restart of an idle shard with 8,000 files read 14,168 inodes instead of none, so each failover at 2 billion files would
leave points partial for at least 250 million reads. And it replaces the only intact copy of the file with an empty one. Listing destroyed objects instead would
work [only on the simulator](retirement-after-rollback.md).

The first version of both patches published nothing, because a repository refuses a comparison that no failback has accepted. They now disable that check.

## The simulator reuses the FID and objects of a lost file

`destroy_sequences.patch` lets a client own a sequence from its grant, and destroy that sequence's objects on every storage server before it uses it. That is one call per
server for 131,072 files, and not one per file. The expected failure `test_file_created_after_a_shard_restore_is_empty` then passed.

It was rejected because a new client could then create no file while any storage server was down, which it can without the patch. Skipping that server would keep the bug.
Never repeating a grant would hide the reuse of FIDs, which the replicator must survive.

## A foreign directory is restored as an ordinary one

`foreign_directories.patch` stores `trusted.lmv`, and creates the directory with `llapi_dir_create_foreign`. It ran only on a mock that answers each listing with `ENODATA`.
A restore, a repeated `--skip-existing`, and a mirror's creation, rename and deletion ended without an error. `mirror --check` failed, and so did the listing in a mirror's search,
which then skips that batch of directories.

Those two could be adapted, with the listings of a failback. It was left because the mock cannot show what else Lustre refuses: a foreign directory can act as a symlink, and can need
`llapi_unlink_foreign` for its removal. Any user can create one, and could then make a restore fail.

## Attempts in other entries

| Limit | Attempt | Why it was left |
|---|---|---|
| `EXDEV` for a long path in a writable mount | [Short aliases](overlay-limits.md) | They work only in the upper layer. `redirect_max` is a setting of the whole host. |
| Labels that a client cannot read | [No attribute cache](lustre-security-labels.md) | Such files would not be replicated at all. |
| The lease of `verify` overwrites one key | [Rotated renewals](overwritten-keys.md) | A host of an earlier release removes a live member. |
| A revocation keeps the master key | [Rewriting the slot](master-key-rotation.md) | It could lose the repository. Numbered key slots, which would prevent that, have not been tried. |
