"""One shard's change log and its consumers.

Records are payloads of the write-ahead log, in the same frame as the changes that they describe.
"""

import bisect
import logging
import time
from array import array

from fidsync.changelog.records import RecordType, encode_record
from fidsync.errors import FidsyncError
from fidsync.sim.database import Database
from fidsync.sim.operations import Row
from fidsync.sim.segments import OFFSET_BITS
from fidsync.sim.tables import Table
from fidsync.source_errors import ConsumerMissingError

logger = logging.getLogger(__name__)

# Lustre suppresses time records only for objects in its cache, which is bounded too.
_MAX_SUPPRESSED_FID_COUNT = 1_000_000
_BLOCKS_PER_SLICE = 50


class _Block(Row, frozen=True):
    """The records of one frame, followed by their 16-bit lengths."""

    address: int
    length: int
    record_count: int


class _Consumer(Row, frozen=True):
    registration_id: int
    position: int


class Changelog:
    def __init__(self, database: Database, clock_skew_seconds: float) -> None:
        self.current_index = 0
        self._database = database
        self._clock_skew_ns = int(clock_skew_seconds * 1e9)
        self._consumers = database.add_table("consumers", Table[str, _Consumer](str, _Consumer))
        # A block's key is the index before its first record.
        self._blocks = database.add_table("record_blocks", Table[int, _Block](int, _Block))
        self._block_keys: list[int] = []
        self._new_records: list[bytes] = []
        self._suppressed_fids: set[int] = set()
        database.flush_callbacks.append(self._flush_records)

    def load_state(self) -> None:
        self.current_index = self._database.counters.get("current_index", 0)
        self._block_keys = sorted(self._blocks.rows)

    def get_cleared_index(self) -> int:
        positions = [consumer.position for consumer in self._consumers.rows.values()]
        return min(positions, default=self.current_index)

    def get_log_state(self, name: str) -> tuple[int, _Consumer | None]:
        return self.current_index, self._consumers.get(name)

    def append_record(
        self,
        record_type: int,
        fid: int,
        flags: int = 0,
        parent_fid: int = 0,
        name: bytes = b"",
        source: tuple[int, int, bytes] | None = None,
        xattr_name: bytes | None = None,
    ) -> None:
        if not self._consumers.rows:
            return
        self.current_index = index = self.current_index + 1
        self._suppressed_fids.add(fid)
        time_ns = time.time_ns() + self._clock_skew_ns
        self._new_records.append(
            encode_record(
                record_type, index, time_ns, fid, parent_fid, name, flags, source, xattr_name
            )
        )

    def append_time_record(self, record_type: RecordType, fid: int, flags: int) -> None:
        if fid not in self._suppressed_fids:
            self.append_record(record_type, fid, flags)

    def register_consumer(self, name: str) -> None:
        if name not in self._consumers.rows:
            registration_id = self._database.increment_counter("registration_id")
            self._consumers.put(name, _Consumer(registration_id, self.current_index))

    def deregister_consumer(self, name: str) -> None:
        self._consumers.put(name, None)
        self._purge_blocks()

    def clear_records(self, name: str, end_index: int) -> None:
        consumer = self._consumers.get(name)
        if consumer is None:
            raise ConsumerMissingError(f"change log consumer {name} is not registered")
        if not 0 <= end_index <= self.current_index:
            raise FidsyncError(f"end_index {end_index} is not between 0 and {self.current_index}")
        end_index = end_index or self.current_index
        if end_index >= consumer.position:
            self._suppressed_fids.clear()
        if end_index > consumer.position:
            self._consumers.put(name, _Consumer(consumer.registration_id, end_index))
            self._purge_blocks()

    def enforce_limits(self, emergency_record_limit: int) -> None:
        if len(self._suppressed_fids) > _MAX_SUPPRESSED_FID_COUNT:
            self._suppressed_fids.clear()
        for name, consumer in self._consumers.copy_rows():
            record_count = self.current_index - consumer.position
            if record_count > emergency_record_limit:
                logger.error(
                    "consumer deregistered at the emergency limit",
                    extra={"consumer": name, "record_count": record_count},
                )
                self.deregister_consumer(name)

    async def read_records(self, start_index: int, end_index: int) -> bytearray:
        """Return the committed records in the range that are not purged."""
        start_index = max(start_index, self.get_cleared_index())
        first = max(0, bisect.bisect_right(self._block_keys, start_index) - 1)
        keys = self._block_keys[first : bisect.bisect_left(self._block_keys, end_index)]
        records = bytearray()
        durable_address = self._database.log.durable_address
        async for page in self._database.slicer.iterate_pages(keys, _BLOCKS_PER_SLICE):
            for key in page:
                if (block := self._blocks.get(key)) and block.address < durable_address:
                    records += self._read_block(block, start_index - key, end_index - key)
        return records

    def get_first_segment(self) -> int:
        """Return the lowest segment that may contain a record that is not purged."""
        if self._block_keys:
            return self._blocks.rows[self._block_keys[0]].address >> OFFSET_BITS
        return self._database.log.end_address >> OFFSET_BITS

    def _read_block(self, block: _Block, start: int, end: int) -> memoryview:
        data = self._database.log.read_payload(block.address, block.length + 2 * block.record_count)
        if start <= 0 and end >= block.record_count:
            return data[: block.length]
        lengths = data[block.length :].cast("H")
        return data[sum(lengths[: max(0, start)]) : sum(lengths[:end])]

    def _flush_records(self) -> None:
        if not self._new_records:
            return
        records, self._new_records = self._new_records, []
        data = b"".join(records)
        address = self._database.log.append_payload(data + array("H", map(len, records)))
        key = self.current_index - len(records)
        self._blocks.put(key, _Block(address, len(data), len(records)))
        self._block_keys.append(key)
        self._database.counters.put("current_index", self.current_index)

    def _purge_blocks(self) -> None:
        self._flush_records()
        rows = self._blocks.rows
        purged_count = bisect.bisect_right(
            self._block_keys, self.get_cleared_index(), key=lambda key: key + rows[key].record_count
        )
        for key in self._block_keys[:purged_count]:
            self._blocks.put(key, None)
        del self._block_keys[:purged_count]
