"""The admission queue on a simulated link, which its uploads share equally."""

import random
from collections import Counter

import pytest

from fidsync.protocol.tasks import UploadClass
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sender.admission import MAX_PACK_BYTES, AdmissionQueue

TICK_SECONDS = 0.01
WINDOW_TASKS = [UploadClass.WINDOW] * 6


class Link:
    """Each task always has a pack to send, and small metadata follows every 0.3 s on average."""

    def __init__(self, seed, bytes_per_second, latency_seconds=0.02):
        self.bytes_per_second, self.latency_seconds = bytes_per_second, latency_seconds
        self.queue, self.now = AdmissionQueue(), 0.0
        self.remaining_bytes = {}
        self._random, self._end_times, self._uploads = random.Random(seed), {}, {}

    def run_tasks(self, upload_classes, seconds):
        """Return the bytes per second of each class."""
        stored_bytes = Counter()
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            for index, upload_class in enumerate(upload_classes):
                if index not in self._uploads.values():
                    byte_count = self.queue.get_pack_bytes(self.now)
                    self._uploads[self.queue.add_upload(upload_class, byte_count)] = index
            if self._random.random() < TICK_SECONDS / 0.3:
                byte_count = self._random.randint(100, 5000)
                self._uploads[self.queue.add_upload(UploadClass.METADATA, byte_count)] = None
            for upload in self.queue.admit_uploads(self.now):
                self.remaining_bytes[upload] = upload.byte_count
            self._transmit_bytes()
            for upload in [u for u, end_time in self._end_times.items() if end_time <= self.now]:
                self.queue.remove_upload(upload, self.now, is_stored=True)
                stored_bytes[upload.upload_class] += upload.byte_count / seconds
                del self._end_times[upload], self._uploads[upload]
        return stored_bytes

    def _transmit_bytes(self):
        capacity = self.bytes_per_second * TICK_SECONDS
        uploads = sorted(self.remaining_bytes, key=self.remaining_bytes.get)
        for index, upload in enumerate(uploads):
            byte_count = min(self.remaining_bytes[upload], capacity / (len(uploads) - index))
            capacity -= byte_count
            self.remaining_bytes[upload] -= byte_count
        for upload in [u for u, byte_count in self.remaining_bytes.items() if byte_count < 1]:
            del self.remaining_bytes[upload]
            self._end_times[upload] = self.now + self.latency_seconds


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("bytes_per_second", [625e3, 6e6, 100e6])
def test_link_is_full_with_a_few_seconds_in_flight(seed, bytes_per_second):
    link = Link(seed, bytes_per_second)
    link.run_tasks(WINDOW_TASKS, 5)
    assert link.run_tasks(WINDOW_TASKS, 60).total() > 0.9 * bytes_per_second
    assert sum(link.remaining_bytes.values()) < 2 * bytes_per_second


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("name", "value"),
    [("bytes_per_second", 10e6), ("bytes_per_second", 0), ("latency_seconds", 6)],
)
def test_throughput_returns_after_a_slowdown(seed, name, value):
    link = Link(seed, 100e6)
    link.run_tasks(WINDOW_TASKS, 5)
    original_value = getattr(link, name)
    setattr(link, name, value)
    link.run_tasks(WINDOW_TASKS, 60)
    setattr(link, name, original_value)
    link.run_tasks(WINDOW_TASKS, 7)
    assert link.queue.get_pack_bytes(link.now) == MAX_PACK_BYTES
    assert link.run_tasks(WINDOW_TASKS, 10).total() > 90e6


def test_latency_is_not_taken_for_bandwidth():
    link = Link(0, 1e9, latency_seconds=2)
    link.run_tasks(WINDOW_TASKS, 40)
    assert link.queue.get_pack_bytes(link.now) == MAX_PACK_BYTES


def test_idle_link_is_measured_again():
    link = Link(0, 1e9)
    link.run_tasks(WINDOW_TASKS, 1)
    link.run_tasks([], 11)
    link.bytes_per_second = 625e3
    link.run_tasks(WINDOW_TASKS, 0.1)
    assert sum(link.remaining_bytes.values()) < 2 * BLOCK_BYTES


@pytest.mark.parametrize("max_bytes_per_second", [None, 2e6])
@pytest.mark.parametrize("job_task_count", [1, 12])
def test_window_and_job_each_get_a_quarter(max_bytes_per_second, job_task_count):
    link = Link(0, 6e6)
    link.queue.max_bytes_per_second = max_bytes_per_second
    rates = link.run_tasks(WINDOW_TASKS + [UploadClass.BACKFILL] * job_task_count, 120)
    capacity = max_bytes_per_second or 6e6
    assert min(rates[UploadClass.WINDOW], rates[UploadClass.BACKFILL]) > 0.25 * capacity * 0.9
    assert 0.9 * capacity < rates.total() <= 1.01 * capacity


def test_priority_precedes_other_packs_and_metadata_never_waits():
    link = Link(0, 6e6)
    rates = link.run_tasks(WINDOW_TASKS + [UploadClass.PRIORITY] * 6, 60)
    assert rates[UploadClass.PRIORITY] > 2.5 * rates[UploadClass.WINDOW] > 0
    upload = link.queue.add_upload(UploadClass.METADATA, 8 * BLOCK_BYTES)
    assert upload in link.queue.admit_uploads(link.now)


@pytest.mark.parametrize("upload_class", UploadClass)
@pytest.mark.parametrize("byte_count", [50_000, BLOCK_BYTES])
def test_operator_limit_bounds_each_class_after_an_idle_period(upload_class, byte_count):
    queue, rate, waiting_count = AdmissionQueue(), 1e6, 0
    queue.max_bytes_per_second = rate
    for now in range(-100, 0):
        queue.admit_uploads(now)
    for tick in range(1000):
        now = tick * TICK_SECONDS
        for _ in range(6 - waiting_count):
            queue.add_upload(upload_class, byte_count)
        admitted = queue.admit_uploads(now)
        waiting_count = 6 - len(admitted)
        for upload in admitted:
            queue.remove_upload(upload, now, is_stored=True)
        assert queue.stored_bytes <= rate * (now + 0.6)  # Saved, refilled and borrowed bursts.
    assert queue.stored_bytes >= rate * now - byte_count


def test_waiting_upload_starts_when_the_operator_limit_is_removed():
    queue = AdmissionQueue()
    queue.max_bytes_per_second = 125
    upload = queue.add_upload(UploadClass.BACKFILL, BLOCK_BYTES)
    assert not queue.admit_uploads(0)
    queue.max_bytes_per_second = None
    assert queue.admit_uploads(0) == [upload]


def test_failed_or_withdrawn_upload_frees_its_capacity():
    queue = AdmissionQueue()
    failed, withdrawn, last = (queue.add_upload(UploadClass.WINDOW, BLOCK_BYTES) for _ in range(3))
    assert queue.admit_uploads(0) == [failed]
    for upload in (failed, withdrawn):
        queue.remove_upload(upload, 0, is_stored=False)
    assert queue.admit_uploads(0) == [last]
