"""The pack size follows the link's bandwidth, and no delay leaves it small."""

import pytest

from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sender.pack_size import MAX_PACK_BYTES, compute_pack_bytes


def upload_packs(pack_bytes, count, bytes_per_second, latency_seconds):
    for _ in range(count):
        seconds = latency_seconds + pack_bytes / bytes_per_second
        pack_bytes = compute_pack_bytes(pack_bytes, pack_bytes, seconds)
    return pack_bytes


def test_one_late_small_upload_changes_nothing():
    assert compute_pack_bytes(MAX_PACK_BYTES, 100, 6.0) == MAX_PACK_BYTES


@pytest.mark.parametrize(("latency_seconds", "max_count"), [(0.02, 1), (0.3, 6)])
def test_packs_grow_again_after_an_outage(latency_seconds, max_count):
    pack_bytes = upload_packs(MAX_PACK_BYTES, 1, 1e9, 60)
    assert pack_bytes == BLOCK_BYTES
    assert upload_packs(pack_bytes, max_count, 1e9, latency_seconds) == MAX_PACK_BYTES


@pytest.mark.parametrize("bytes_per_second", [625e3, 4e6, 10e6])
@pytest.mark.parametrize("pack_bytes", [BLOCK_BYTES, MAX_PACK_BYTES])
def test_upload_on_a_slow_link_takes_at_most_a_second_or_one_block(bytes_per_second, pack_bytes):
    pack_bytes = upload_packs(pack_bytes, 1, bytes_per_second, 0.004)
    assert pack_bytes <= max(bytes_per_second, BLOCK_BYTES)
