"""Open bugs of the schedule of cuts."""

import time

from tests.known_issues.support import check_promise, parametrize_trigger
from tests.sender.test_cut import create_controller, source  # noqa: F401


@parametrize_trigger("is_replaced", "a new coordinator ignores what its predecessor has frozen")
def test_next_cut_respects_the_frozen_fraction(source, is_replaced):  # noqa: F811
    controller = create_controller(source, max_frozen_fraction=1e-9)
    controller.take_cut(controller.generate_snapshot_name(), None)
    if is_replaced:
        controller = create_controller(source, max_frozen_fraction=1e-9)
    with check_promise():
        assert controller.next_cut_time > time.monotonic()
