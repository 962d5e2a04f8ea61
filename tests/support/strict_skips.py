"""A pytest plugin for CI that fails a skipped test, unless the test requires real Lustre.

pytest reports an expected failure as a skip. The plugin accepts it if its marker is strict.
"""

import pytest

EXPECTED_REASON = "FIDSYNC_LUSTRE_"  # As in "FIDSYNC_LUSTRE_CONFIG is not set".


def _reject_unexpected_skip(report):
    if report.skipped and EXPECTED_REASON not in str(report.longrepr):
        report.outcome, report.longrepr = "failed", f"Unexpected skip: {report.longrepr}"
        vars(report).pop("wasxfail", None)  # With it, pytest would exit with 0.
    return report


def _is_strict_expected_failure(item, call):
    # `pytest.xfail()` and `run=False` end a test before its assertions, as a skip does.
    if call.excinfo is None or call.excinfo.errisinstance(pytest.xfail.Exception):
        return False
    return all(marker.kwargs.get("strict") for marker in item.iter_markers("xfail"))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if hasattr(report, "wasxfail") and _is_strict_expected_failure(item, call):
        return report
    return _reject_unexpected_skip(report)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return _reject_unexpected_skip((yield))
