# An unmounted `mount` stayed for minutes during an outage

Found by a model, by stopping a mount while S3 did not reply.

## Symptom

After `umount` or SIGTERM, the process remained for over a minute.

## Cause

The event loop and the disk cache waited for their threads, whose requests are retried for 100 s. The deletion of the pin
was then retried for as long.

## Fix

The session no longer waits for its queries, and the process exits at most 5 s after it has unmounted. A pin that remains expires.

## Test

`test_mount_ends_during_an_outage` in `tests/recovery/test_mount_caches.py`
