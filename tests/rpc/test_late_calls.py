"""Which calls the pool considers late, given the durations of others."""

import time
from unittest.mock import Mock

import pytest

from fidsync.rpc.membership import Lane
from fidsync.rpc.pool import ServerPool, _Attempt
from fidsync.rpc.protocol import Ping, Request


class Write(Request[None]):
    pass


@pytest.mark.parametrize(
    ("request_type", "age_seconds", "finished_seconds", "running_seconds", "expected"),
    [
        pytest.param(Write, 2, [0.1, 0.2, 0.3], [], True, id="ten times slower"),
        pytest.param(Write, 2, [0.2, 0.2, 60], [], True, id="after one large request"),
        pytest.param(Write, 2, [0.1, 0.2, 0.3], [0.1], True, id="beside a fast node"),
        pytest.param(Ping, 9, [0.1, 0.2, 0.3], [], False, id="another request type"),
        pytest.param(Write, 6, [1, 2, 3], [], False, id="three times slower"),
        pytest.param(Write, 0.05, [0.001], [], False, id="negligible delay"),
        pytest.param(Write, 5, [0.1, 0.2, 0.3], [5], False, id="the link has become slow"),
    ],
)
def test_call_is_late_only_beside_comparable_calls(
    monkeypatch, request_type, age_seconds, finished_seconds, running_seconds, expected
):
    def create_attempt(name, request, seconds):
        node = pool._nodes[name]
        return _Attempt(request, Lane.TASK, node, node.client, {node}, now - seconds)

    now = time.monotonic()
    monkeypatch.setattr("fidsync.rpc.pool.time", Mock(monotonic=lambda: now))
    pool = ServerPool({"a": Mock(), "b": Mock()})
    pool._durations[create_attempt("b", Write(), 0).cost_class].extend(finished_seconds)
    attempt = create_attempt("a", request_type(), age_seconds)
    others = [create_attempt("b", Write(), seconds) for seconds in running_seconds]
    assert pool._is_late(attempt, [attempt, *others]) == expected
