"""Open bugs of the status."""

import time

from tests.known_issues.support import check_promise, parametrize_trigger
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
