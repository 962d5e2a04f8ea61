"""Open bugs of the status and the dashboard."""

import contextlib
import http.client
import threading
import time
from unittest import mock

from fidsync.monitoring.dashboard import DashboardServer
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.monitoring.test_backup_site_failures import STALE_AGE_NS, create_observer, is_point_stale


@parametrize_trigger("is_clock_behind", "a new receiver takes the point age from its wall clock")
def test_old_point_is_stale_if_the_clock_still_follows_it(clock, model, is_clock_behind):
    model.publish(time.time_ns())
    clock.elapsed_ns += STALE_AGE_NS
    if is_clock_behind:
        clock.offset_ns -= STALE_AGE_NS * 3 // 4
    is_stale = is_point_stale(create_observer(model))
    with check_promise():
        assert is_stale


@mark_known_issue("the dashboard shows file names to every user of its host")
def test_dashboard_requires_a_credential():
    with DashboardServer("127.0.0.1:0", mock.Mock(encode_document=lambda: b"{}")) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        with contextlib.closing(http.client.HTTPConnection(*server.server_address)) as connection:
            connection.request("GET", "/status.json")
            status = connection.getresponse().status
    with check_promise():
        assert status != 200
