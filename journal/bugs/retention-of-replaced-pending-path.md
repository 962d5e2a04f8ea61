# Retention pruned the last exact version of a replaced path

Found by a model tester of the operator's tools.

## Symptom

`sync --path` confirmed a checkpoint file. It became pending, and another pending file was renamed over
it. Retention then pruned the confirmed point, and `restore --path` found no version.

## Cause

Retention kept the point before each pending FID became pending. For the new FID, that was a point in
which the path was already pending under the old one.

## Fix

The pending paths are resolved in each kept partial point. If one is pending there, the point before
that is kept, and so on. Following every file that is pending in a kept point needs no paths, but was
rejected: an unrelated file would displace the confirmed point as the one of its hour.

## Cost

When partial points expire, retention reads the links of the pending files, and looks up their names once
for each kept partial point. That was not measured at scale.

## Test

`test_last_exact_point_of_a_pending_path_survives_its_replacement` in `tests/repository/test_retention.py`
