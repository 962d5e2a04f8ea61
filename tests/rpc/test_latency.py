import pytest

from fidsync.rpc.latency import LatencySample, find_slow_server


def create_samples(server, durations, request_type=int, is_finished=True):
    return [LatencySample(server, request_type, seconds, is_finished) for seconds in durations]


FAST_SAMPLES = create_samples("fast", [0.1, 0.2, 0.3])


@pytest.mark.parametrize("is_finished", [True, False])
def test_server_with_several_slow_calls_is_found(is_finished):
    samples = create_samples("slow", [2, 2], is_finished=is_finished)
    assert find_slow_server(FAST_SAMPLES + samples) == "slow"


@pytest.mark.parametrize(
    "samples",
    [
        pytest.param(create_samples("other", [0.2, 0.2, 60]), id="one large request"),
        pytest.param(create_samples("other", [9, 9], str), id="another request type"),
        pytest.param(create_samples("other", [0.6] * 10), id="three times slower"),
        pytest.param(
            create_samples("other", [0.05] * 10, str) + create_samples("fast", [0.001], str),
            id="negligible delay",
        ),
        pytest.param(
            create_samples("other", [5, 5]) + create_samples("fast", [5], is_finished=False),
            id="the link has become slow",
        ),
    ],
)
def test_no_server_is_slow(samples):
    assert find_slow_server(FAST_SAMPLES + samples) is None
