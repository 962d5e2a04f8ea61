"""The overwrites profile: header updates of growing files, and skewed overwrites of old ones.

Each client has a directory below /overwrites. A later run continues with its files.
"""

import itertools
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from fidsync.changelog.fid import ROOT_FID
from fidsync.sim.client.driver import Task
from fidsync.sim.load.workload import Workload

RECORD_BYTES = HEADER_BYTES = 4096
MIN_WRITE_BYTES, MAX_WRITE_BYTES = 4, 128 << 10
# The number and the size of a client's old files.
OLD_FILES = {b"small": (256, 128 << 10), b"large": (16, 16 << 20)}

_COUNT_OFFSET, _COUNT_BYTES = 4, 4  # Of the number of records, as in a classic NetCDF header.
_MAX_CONCURRENT_SETUPS = 8


@dataclass
class _Series:
    fid: int
    record_count: int


class OverwriteWorkload:
    def __init__(self, workload: Workload, rate: float, index: int) -> None:
        """Create the files that no earlier run has left. `rate` is this client's part."""
        self._workload = workload
        self._fids = workload.fids
        self._random = workload.random
        [root_fid] = workload.run_all([workload.ensure_directory(ROOT_FID, b"overwrites")])
        [self._directory_fid] = workload.run_all(
            [workload.ensure_directory(root_fid, b"%d" % index)]
        )
        self._old_files = [
            (self._ensure_files(kind, count, size), size)
            for kind, (count, size) in OLD_FILES.items()
        ]
        fids = self._ensure_files(b"series", math.ceil(rate / 2), HEADER_BYTES)
        sizes = workload.run_all(map(self._fids.get_size_and_write_time, fids))
        self._series = deque(
            _Series(fid, max(size - HEADER_BYTES, 0) // RECORD_BYTES)
            for fid, (size, _) in zip(fids, sizes, strict=True)
        )

    def generate_changes(self) -> Iterator[Task[None]]:
        """Each growing file gets one record a second."""
        changes = itertools.cycle([self._append_record, self._overwrite_range])
        return (create_change() for create_change in changes)

    def _append_record(self) -> Task[None]:
        series = self._series[0]
        self._series.rotate()
        offset = HEADER_BYTES + series.record_count * RECORD_BYTES
        series.record_count += 1
        count = series.record_count.to_bytes(_COUNT_BYTES)
        yield from self._fids.write_file(
            series.fid, offset, self._workload.generate_bytes(RECORD_BYTES)
        )
        yield from self._fids.write_file(series.fid, _COUNT_OFFSET, count)

    def _overwrite_range(self) -> Task[None]:
        generator = self._random
        fids, size = generator.choice(self._old_files)
        length = round(MIN_WRITE_BYTES * (MAX_WRITE_BYTES / MIN_WRITE_BYTES) ** generator.random())
        # With the exponent 4, a tenth of the files or offsets gets 56% of the writes.
        exponent = generator.choice([1, 4])
        fid = fids[int(len(fids) * generator.random() ** exponent)]
        offset = int((size - length) * generator.random() ** exponent)
        if generator.random() < 0.5:
            length = 1 << length.bit_length() - 1
            offset -= offset % length
        return self._fids.write_file(fid, offset, self._workload.generate_bytes(length))

    def _ensure_files(self, kind: bytes, count: int, size: int) -> list[int]:
        def ensure_file(name: bytes) -> Task[int]:
            if fid := (yield from self._fids.find_entry(self._directory_fid, name)):
                return fid
            data = self._workload.generate_bytes(size)
            return (yield from self._fids.create_file(self._directory_fid, name, data))

        names = (b"%s-%d.nc" % (kind, index) for index in range(count))
        return self._workload.run_all(map(ensure_file, names), _MAX_CONCURRENT_SETUPS)
