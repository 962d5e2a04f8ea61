# Appends hid a gradual overwrite

Found by a model tester of the fix for mass changes with a pause.

## Symptom

600 of 800 files were overwritten in 20 windows while a job appended to the other 200. The held point had only
480 original files. If each window was examined separately, nothing was held.

## Cause

A counter whose changes were mostly harmless got a new base, which discarded the losses since the former one.

## Fix

The counter keeps the former base with the most losses as `loss_point_id`, for 10 minutes and 10 s per loss,
and compares it too. Keeping it as the only base was rejected, because it lacks newer files. Overwrites are
still estimated from 32 written files, so a few among many appends can precede the held point.

## Cost

Up to three comparisons per examination instead of two, and up to 24 points outlive their retention instead of
16. `detection/counters` has one more column, which is added when an earlier object is read.

## Test

`test_appends_do_not_hide_a_gradual_overwrite` in `tests/repository/test_mass_changes.py`
