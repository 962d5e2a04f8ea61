# Moving a repository

## Problem

The initial sync of 4 PB takes 37 days at 10 Gb/s. A repository can be filled at the primary site
instead, and nothing in it depends on its location. The question was how to move it safely.

| Option | Result |
|---|---|
| Ship the storage itself | Needs no tool, and is in the runbook. |
| `rsync` or `rclone` | Not run. In key order, `copies/manifests/` precedes `data/`, so an interrupted copy opens, and its scrub would record the missing objects as lost. |
| Copy the objects that one pinned manifest refers to | It would finish without stopping the receivers, but the senders refuse a repository that lacks their last publication, so a last pass is needed anyway. |
| Merge the two listings, and write the manifests last | Chosen. Memory does not grow with the object count, and ciphertext is copied as it is. |

A pass lists both sides: 300,000 requests each for 300 million objects on S3, which is hours. That,
and not the changed bytes, bounds the last pass at the lab's size. It is small beside days in transit,
but a move within one site would want a pass that starts at the previous one's oldest open writer.

A repeated pass deletes objects at the destination, so `copy.json` there records the repository's ID
and the newest manifest that a copy wrote. A destination with a later manifest is in use, and is
refused.

`--procedures seeding` passed 7 runs with 105 kills. With the manifests copied first, it fails at its
first kill.
