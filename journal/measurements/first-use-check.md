# Black-box check of the command line

A model that had not read the source tested fidsync through its commands, on local clusters of one
to three shards. The code was still changing. The two-core host had a load average of up to 17, so
this page makes no claim about speed.

Each trace also ran through the Linux kernel on ext4. Trees were compared by type, mode, owner,
explicitly set modification time, extended attributes, hard links, symlink target, size and content.
The traces had 2,475 seeded random operations and about 1,000 scripted ones.

## Findings

No check found lost data or a wrong recovery point. This table gives the behavior as it was found.

| Reproduction | Result |
|---|---|
| `mount --writable ov live`, with a relative overlay directory | A traceback. The command neither mounted the overlay nor exited. After a fix, it mounted. |
| `failback --from live` after that failed mount | It began an epoch from 1 entry, where the promoted point had 3,309, with no warning or entry count. |
| `failback --from` a writable mount of 3,310 entries, repeated after an interruption | It printed nothing and was stopped after 65 s. In another run, the new source was still growing after 32 s, so it appears slow rather than hung. Only the failback of 1 entry was verified. |
| `verify --against-source` on a promoted repository | It printed nothing and was stopped after 40 s. |
| Flip one bit in the newest manifest | `points --repository` failed although seven older manifests remained. Moving the damaged one away made the backup pass `verify`; neither the error nor the runbook said so. |
| Exceed the backlog cap with a change to an entry of `/` | `resync_subtrees` listed `/` beside its descendants, which reads as the whole tree. The resync read only 153 inodes for 948 entries. |
| Replay `chown` with UID and GID -1 on a file with mode 04616 | Linux cleared the set-user-ID bit; the simulator kept it. This was the only difference from the kernel. |
| `restore` with an unknown point or path | It failed, but left an empty destination. |
| `points -c FILE --repository URL` | Both were accepted, with no documented precedence. |
| Restore a point with an open file | The warning had a relative path, which was not documented. |
| Any `mount` | libfuse printed `Ignoring invalid max threads value`. |

## Checks that passed

| Area | Check |
|---|---|
| Names and attributes | Restore and mirror matched with newlines, escapes, non-UTF-8 bytes, 255-byte names, hard links to files and symlinks, a negative time, UID 4,294,967,294 and a 4 TiB sparse file. |
| Mounts | A read-only mount matched and refused a write. A FIFO, a device and a held-open log written through `sim mount` were restored. |
| Deltas | A 4 KiB overwrite in a 40 MiB file, two renames, a `chmod` and a `utime` read 5 inodes and 1 MiB. |
| Idle source | The cut time advanced under one point ID, and the repository did not grow. |
| Crashes | After SIGKILL of all senders and receivers and removal of their data directories, the restart read no inode. |
| Stopped nodes | With one sender and one receiver under SIGSTOP, the next point matched. |
| Backlog cap | With a cap of 50, the link down and a sender killed, each log held at most 43 records. After all senders restarted, the next point matched. |
| Rollback | `status` and `sync` named the cause, and no record was cleared. After `resync / --accept-rollback`, the point equaled the source. |
| Corrupt pack | `verify` exited with 3 and named both links of the file. `restore` failed, and succeeded once the pack was intact. `--repair` fetched one chunk. |
| Repository alone | A copy taken beside running nodes restored, as did the repository of a stopped cluster. |
| Fencing | Another source and a promoted primary could not publish, and the errors named the cause. |
| States | All five states appeared, with exit code 0 only for `ok`. A pause survived SIGKILL. With `--senders 0`, a load logged no record. |
| Bad input | Eight invalid trace lines each gave an error with the line number. Invalid options gave no traceback. |
| File variants | A configuration with a byte order mark and CRLF worked. So did traces with CRLF, mixed line endings, blank lines or no final newline. |

## Not checked

`make demo`, `make test`, installation, use without root, S3, retention, a full disk, the mass
deletion alert, metrics, the webhook, the dashboard, a continuous mirror, `--at`, `init`, `diff`,
`history`, `exclude`, `deregister` and the effect of rate limits. The generated file variants timed
out after about 20 of 52; the [release review](release-review.md) ran them all.

## Without root

At 6055499, a new user with Debian's Python 3.11 cloned the repository. `make demo` passed in 79 s,
installation included. `make test` passed 644 tests and skipped 61 that need root, FUSE, MinIO or
Lustre. The demo also passed from a wheel in another environment, in 50 s.

The same three checks passed with the source of d5a506e: the demo in 73 s, and 667 tests, with 62 skipped.
