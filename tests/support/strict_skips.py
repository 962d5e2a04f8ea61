"""A pytest plugin for CI that fails a skipped test, unless the test requires real Lustre."""

import pytest

EXPECTED_REASON = "FIDSYNC_LUSTRE_"  # As in "FIDSYNC_LUSTRE_CONFIG is not set".


def _reject_unexpected_skip(report):
    if report.skipped and EXPECTED_REASON not in str(report.longrepr):
        report.outcome, report.longrepr = "failed", f"Unexpected skip: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _reject_unexpected_skip((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return _reject_unexpected_skip((yield))
