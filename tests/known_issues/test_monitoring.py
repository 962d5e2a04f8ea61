"""Open bugs of the status."""

import time

from tests.known_issues.support import check_promise, parametrize_trigger
from tests.monitoring.test_backup_site_failures import STALE_AGE_NS, create_observer, is_point_stale
from tests.monitoring.test_dashboard_access import (
    fetch_status_code,
    requires_root,
    serve_one_request,
)


@parametrize_trigger("is_clock_behind", "a new receiver takes the point age from its wall clock")
def test_old_point_is_stale_if_the_clock_still_follows_it(clock, model, is_clock_behind):
    model.publish(time.time_ns())
    clock.elapsed_ns += STALE_AGE_NS
    if is_clock_behind:
        clock.offset_ns -= STALE_AGE_NS * 3 // 4
    is_stale = is_point_stale(create_observer(model))
    with check_promise():
        assert is_stale


@requires_root
@parametrize_trigger("is_public", "beyond loopback, the dashboard has no authentication")
def test_dashboard_refuses_another_user(is_public):
    with serve_one_request("0.0.0.0" if is_public else "127.0.0.1") as port:
        status_code = fetch_status_code("127.0.0.1", port, 4321)
    with check_promise():
        assert status_code == 403
