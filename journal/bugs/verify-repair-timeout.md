# `verify --repair` lost its findings if the repair timed out

**Found by** a model tester of the operator's tools.

**Cause.** The error ended the command before its report.

**Fix.** The report has `repair_error`, and is printed first. The exit code is still 1.

**Test.** `test_findings_are_printed_if_the_resync_times_out` in `tests/recovery/test_against_source.py`.
