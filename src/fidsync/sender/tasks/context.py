"""One execution of a task on a sender: its view of both sites, and its outputs."""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.encoding import Buffer
from fidsync.receiver.messages import LookupChunks, LookupInodes, decode_frame, encode_frame
from fidsync.receiver.tasks import TaskOutput, WindowId
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.packs import encode_pack
from fidsync.repository.format.tables import CHUNKS
from fidsync.sender.uplink import Uplink
from fidsync.source.interface import Source


class TaskContext(TaskOutput):
    def __init__(self, window: WindowId, source: Source, consumer: str, uplink: Uplink) -> None:
        super().__init__(window, self._upload_object)
        self.source = source
        self.consumer = consumer
        self.snapshot = source.open_snapshot(window.snapshot_name)
        self.uplink = uplink

    def lookup_inodes(self, fids: BitMap64) -> pl.DataFrame:
        return decode_frame(self.uplink.call(LookupInodes(self.window.plan_id, fids)))

    def lookup_chunks(self, ranges: pl.DataFrame, point_id: int | None = None) -> pl.DataFrame:
        if ranges.is_empty():
            return CHUNKS.schema.to_frame()
        encoded = encode_frame(ranges.select(*RANGE_SCHEMA))
        return decode_frame(self.uplink.call(LookupChunks(self.window.plan_id, encoded, point_id)))

    def write_pack(self, chunks: pl.DataFrame, data: Buffer) -> pl.DataFrame:
        """Store the concatenated `data` of `chunks`, and return them with their locations."""
        key = generate_key(self.window.plan_id, "pack")
        locations, pack = encode_pack(key, data, chunks["length"])
        self._upload_object(key, pack)
        self.counters["data_bytes"] += len(data)
        return chunks.hstack(locations)

    def _upload_object(self, key: str, data: bytes) -> None:
        self.uplink.put_object(key, data)
        self.counters["sent_bytes"] += len(data)
