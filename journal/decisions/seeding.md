# Moving a repository

## Problem

The initial sync of 4 PB takes 37 days at 10 Gb/s. A repository can be filled at the primary site
instead, and nothing in it depends on its location. The question was how to move it safely.

| Option | Result |
|---|---|
| Ship the storage itself | Needs no tool, and is in the runbook. |
| `rsync` or `rclone` | Not run. In key order, `copies/manifests/` precedes `data/`, so an interrupted copy opens, and its scrub would record the missing objects as lost. |
| Merge the two listings, and write the manifests last | Release 0.2. It mirrored the loss of a pack to the only intact copy, and deleted the destination's manifests before an update. |
| Copy the objects of one pinned manifest, read them back, then commit it | Chosen. The copy deletes nothing; the garbage collector does so after the commit. Ciphertext is copied as it is. |

The senders refuse a repository that lacks their last publication, so a last pass with stopped receivers is
needed with any option.

Each pass reads the whole destination back, because nothing else shows that it is intact. That, and not the
changed bytes, bounds the last pass: at 4 PB it takes as long as reading the repository once. Verifying only the
new objects would shorten a move within one site, but "complete" would then mean less.

With the manifests copied first, `--procedures seeding` failed at its first kill.
