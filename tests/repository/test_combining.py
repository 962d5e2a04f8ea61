"""Lookups that a receiver executes as one have the replies that they would have singly."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, to_series
from fidsync.errors import CorruptDataError
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import BaseInodes, HashRanges, LookupInodes, LookupReply
from fidsync.receiver.combining import CombiningHandler
from tests.support.waiting import wait_until

PENDING_FIDS = BitMap64(range(0, 1000, 7))


def answer_request(request):
    """The rows depend on the base and on the point, and every third FID has none."""
    if isinstance(request, HashRanges):
        rows = decode_frame(request.ranges).with_columns(hash=request.point_id or request.plan_id)
        return LookupReply(encode_frame(rows.filter(pl.col("fid") % 3 > 0).reverse()), BitMap64())
    pending_fids = (request.fids | request.optional_fids) & PENDING_FIDS
    rows = to_series(request.fids | pending_fids).to_frame().with_columns(size=request.plan_id)
    rows = encode_frame(rows.filter(pl.col("fid") % 3 > 0))
    job_fids = BitMap64(fid for fid in pending_fids if fid % 2)
    return LookupReply(BaseInodes(rows, pending_fids, job_fids), BitMap64())


def normalize_reply(reply):
    if isinstance(value := reply.value, bytes):
        return sorted(decode_frame(value).rows())
    return decode_frame(value.rows).rows(), value.pending_fids, value.job_fids


def create_request(request_type, generator):
    fids = generator.sample(range(1000), generator.choice([0, 1, 8]))
    plan_id = generator.randint(1, 2)
    if request_type is LookupInodes:
        return LookupInodes(BitMap64(fids[::2]), BitMap64(fids[1::2]), plan_id=plan_id)
    rows = [(fid, offset, 10) for fid in sorted(fids) for offset in (0, 100)]
    ranges = encode_frame(pl.DataFrame(rows, RANGE_SCHEMA, orient="row"))
    return HashRanges(ranges, generator.choice([None, 5]), plan_id=plan_id)


def send_together(requests, answer):
    """Return the futures of the replies, and the number of executions."""

    def execute_request(_repository, request):
        executed_requests.append(request)
        is_released.wait()
        return answer(request)

    executed_requests, is_released = [], threading.Event()
    handler = CombiningHandler(execute_request)
    with ThreadPoolExecutor(len(requests)) as executor:
        replies = []
        for index, request in enumerate(requests):
            replies.append(executor.submit(handler, None, request))
            wait_until(lambda n=index: len(executed_requests) + len(handler._waiting_calls) > n)
            wait_until(lambda n=index: len(executed_requests) > min(n, 1))
        is_released.set()
    return replies, len(executed_requests)


@pytest.mark.parametrize("request_type", [LookupInodes, HashRanges])
@pytest.mark.parametrize("seed", range(3))
def test_combined_replies_equal_the_single_ones(request_type, seed):
    generator = random.Random(seed)
    requests = [create_request(request_type, generator) for _ in range(30)]
    requests += requests[-2:]  # As after a lost reply.
    replies, execution_count = send_together(requests, answer_request)
    expected = [normalize_reply(answer_request(request)) for request in requests]
    assert [normalize_reply(reply.result()) for reply in replies] == expected
    assert execution_count < len(requests) / 2


def test_error_of_a_batch_reaches_each_caller():
    def raise_error(_request):
        raise CorruptDataError("injected")

    requests = [LookupInodes(BitMap64([fid]), BitMap64()) for fid in range(6)]
    replies, execution_count = send_together(requests, raise_error)
    assert execution_count == 3
    assert all(isinstance(reply.exception(), CorruptDataError) for reply in replies)
