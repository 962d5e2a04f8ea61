# Two prunings removed each other's last version

**Found by** a model that read the code, and then wrote the test.

**Symptom.** Two points had the last replicated version of a pending file. `prune` and a receiver each kept one and removed the other.

**Cause.** The scan is outside the commit, which checked only that its points were still expired. Two scans choose differently if
a hold was released between them, or if their settings differ.

**Fix.** If a point that the scan would keep is gone, the commit removes only points before the newest complete one. The next pruning removes the others.

**Rejected.** Scanning again: beside a receiver that prunes continuously, `prune` might never end.

**Tests.** `tests/repository/test_retention_of_pending_paths.py`.
