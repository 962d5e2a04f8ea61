# Senders with different settings raised no alert

Found by a model's review.

## Symptom

One sender had another `paths.exclude`, so the content of the points depended on which sender coordinated.

## Cause

Nothing compared the settings.

## Fix

Each sender reports `[paths]` and `[replication]` in its status, and a difference is a `node_error` that names the keys.
Refusing to run was rejected: nothing says which sender is right, and every change passes through a difference.

## Cost and limit

The alert is raised during a rolling restart. Each reply has the patterns.

## Tests

`test_paused_node_that_missed_the_reload_is_reported_by_its_peers` in `tests/test_reload.py`. [The reload](../decisions/reload.md) has since replaced the comparison.
