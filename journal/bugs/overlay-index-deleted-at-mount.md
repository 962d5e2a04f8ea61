# Mounting an overlay during an outage deleted changes to hard links

Found by a model reviewer, from the kernel's source.

## Symptom

A file was written through one link, which was then deleted. The overlay was mounted once while the `entries` runs
were unreadable. From then on, the other link had the old data, without any error.

## Cause

Only the overlay's index had the new data. At each mount the kernel resolves the handle of every index entry that has no other
link, and deletes the entry if that fails.

## Fix

Each such entry gets a second link until the overlay is mounted, so the kernel does not check it. The overlay derives link
counts from the entry's, so the server delays lookups until those links are removed, and a lock excludes a second mount.

Replying `ENOMEM` was not enough. It made the whole mount fail for one damaged file, and a server that is stopped
during the check cannot reply.

## Test

`test_unresolved_handle_does_not_delete_a_copy` and `test_overlay_directory_is_mounted_once` in `tests/recovery/test_mount_links.py`
