"""The snapshot interface on Lustre. A read mounts whatever is not mounted."""

import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import Future, wait
from functools import partial
from itertools import chain, islice

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    INODE_SCHEMA,
    LINK_COUNT_SCHEMA,
    OPTIONAL_INODE_SCHEMA,
    RANGE_SCHEMA,
    to_bitmap,
)
from fidsync.changelog.fid import pack_fid, slice_fids, union_bitmaps
from fidsync.changelog.ranges import END, MAX_FILE_BYTES
from fidsync.changelog.tails import TAIL_COLUMNS
from fidsync.encoding import Buffer
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import MessageTooLargeError, ReplyT, Request
from fidsync.shards import format_shard_name
from fidsync.source.lustre import messages
from fidsync.source.lustre.changes import ChangeTracker
from fidsync.source.lustre.layouts import Layout
from fidsync.source.lustre.messages import SnapshotNotMountedError
from fidsync.source.lustre.mounts import SnapshotMounter
from fidsync.source.lustre.ranges import TrackedFile, list_file_changes, list_stored_ranges
from fidsync.source.lustre.routing import Router
from fidsync.source_errors import UnreadableFileError, create_oversize_error

_REMOUNT_INTERVAL_SECONDS = 30.0
_MAX_REQUEST_FID_COUNT = 25_000  # The coordinator passes the FIDs of a whole window.
_MAX_REQUEST_TAIL_COUNT = 1024  # The agent reads up to 128 MiB for them.


class LustreSnapshot:
    def __init__(
        self,
        router: Router,
        changes: ChangeTracker,
        mounter: SnapshotMounter,
        name: str,
        omitted_targets: Sequence[str],
    ) -> None:
        self._router = router
        self._changes = changes
        self._mounter = mounter
        self._name = name
        self._omitted_targets = list(omitted_targets)

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        rows = list(chain.from_iterable(self._read_batches(messages.ReadInodes, fids)))
        return pl.DataFrame(rows, INODE_SCHEMA | OPTIONAL_INODE_SCHEMA, orient="row")

    def list_directories(self, fids: BitMap64) -> Iterator[pl.DataFrame]:
        if not fids:
            return
        agent, page = self._call_client(messages.ListDirectories(self._name, fids))
        while True:
            yield pl.DataFrame(page.entries, ENTRY_SCHEMA, orient="row")
            if page.cursor is None:
                return
            request = messages.ContinueListing(self._name, page.cursor)
            page = self._wait_for_read(self._router.submit_call(agent.call, request))

    def list_links(self, fids: BitMap64) -> pl.DataFrame:
        rows = list(chain.from_iterable(self._read_batches(messages.ListLinks, fids)))
        return pl.DataFrame(rows, ENTRY_SCHEMA, orient="row")

    def count_links(self, fids: BitMap64) -> pl.DataFrame:
        rows = [
            row for reply in self._read_batches(messages.CountLinks, fids) for row in reply.items()
        ]
        return pl.DataFrame(rows, LINK_COUNT_SCHEMA, orient="row")

    def select_unavailable(self, fids: BitMap64) -> BitMap64:
        # If a target stops later, reads raise `SnapshotMissingError`.
        if not self._omitted_targets:
            return BitMap64()
        create_request = partial(messages.SelectFilesOnTargets, targets=self._omitted_targets)
        return union_bitmaps(self._read_batches(create_request, fids))

    def select_stored_fids(self, fids: BitMap64, server_names: Collection[str]) -> BitMap64:
        parts: list[BitMap64] = []
        if storage_targets := [name for name in server_names if name.startswith("OST")]:
            create_request = partial(messages.SelectFilesOnTargets, targets=storage_targets)
            parts += self._read_batches(create_request, fids)
        if fids and len(storage_targets) < len(server_names):
            ranges = self._router.call_target(messages.ROOT_TARGET, messages.ListSequenceRanges())
            parts += (
                slice_fids(fids, pack_fid(start, 0), pack_fid(end, 0) - 1)
                for start, end, shard_index in ranges
                if format_shard_name(shard_index) in server_names
            )
        return union_bitmaps(parts)

    def split_by_server(self, fids: BitMap64, part_count: int) -> list[BitMap64]:
        return []  # A task calls agents, whose kernels call the storage servers.

    def select_stored_ranges(
        self, ranges: pl.DataFrame, server_names: Collection[str]
    ) -> pl.DataFrame:
        layouts = self._read_layouts(to_bitmap(ranges["fid"]))
        rows = [
            row
            for fid, end in ranges.group_by("fid").agg(END.max()).iter_rows()
            for row in list_stored_ranges(fid, layouts[fid], end, server_names)
        ]
        return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")

    def resolve_migrations(self, fids: BitMap64) -> dict[int, int]:
        replies = self._read_batches(messages.ResolveMigrations, fids)
        return {old: new for reply in replies for old, new in reply.items()}

    def list_changed_inodes(self, cursor: bytes, *omitted_shards: str) -> BitMap64 | None:
        return self._changes.list_metadata_changes(cursor, self._name, *omitted_shards)

    def list_past_changes(self, cursor: bytes) -> BitMap64 | None:
        return None  # The bookmarks of a released cursor are destroyed.

    def list_extents(self, fids: BitMap64) -> pl.DataFrame:
        rows = list(chain.from_iterable(self._read_batches(messages.ListExtents, fids)))
        return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")

    def list_changed_ranges(self, versions: pl.DataFrame) -> pl.DataFrame | None:
        layouts = self._read_layouts(to_bitmap(versions.drop_nulls("layout_id")["fid"]))
        files, rows, omitted = [], [], [*self._omitted_targets, *self._router.retired_targets]
        for fid, size, layout_id in versions["fid", "size", "layout_id"].iter_rows():
            if fid in layouts and (
                mirror := layouts[fid].find_continued_mirror(layout_id, omitted)
            ):
                files.append(TrackedFile(fid, size, mirror))
            else:
                rows.append((fid, 0, MAX_FILE_BYTES))
        rows += list_file_changes(self._router, self._name, files)
        return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")

    def read_data(self, ranges: pl.DataFrame) -> Buffer:
        rows = ranges.select(RANGE_SCHEMA.names()).rows()
        return self._call_client(messages.ReadData(self._name, rows))[1] if rows else b""

    def hash_tails(self, tails: pl.DataFrame) -> Buffer:
        batches = tails[TAIL_COLUMNS].iter_slices(_MAX_REQUEST_TAIL_COUNT)
        requests = (messages.HashTails(self._name, batch.rows()) for batch in batches)
        return b"".join(self._call_client(request)[1] for request in requests)

    def _read_layouts(self, fids: BitMap64) -> dict[int, Layout]:
        replies = self._read_batches(messages.ReadLayouts, fids)
        return {fid: Layout(value) for reply in replies for fid, value in reply.items()}

    def _read_batches(
        self,
        create_request: Callable[[str, BitMap64], Request[ReplyT]],
        fids: BitMap64,
        batch_size: int = _MAX_REQUEST_FID_COUNT,
    ) -> Iterator[ReplyT]:
        remaining_fids = iter(fids)
        while batch := BitMap64(list(islice(remaining_fids, batch_size))):
            try:
                yield self._call_client(create_request(self._name, batch))[1]
            except MessageTooLargeError as error:
                if len(batch) == 1:
                    raise create_oversize_error(batch, error) from error
                yield from self._read_batches(create_request, batch, len(batch) // 2)

    def _call_client(self, request: Request[ReplyT]) -> tuple[Client, ReplyT]:
        def call_agent(agent: Client) -> tuple[Client, ReplyT]:
            try:
                return agent, agent.call(request)
            except SnapshotNotMountedError:
                agent.call(self._mount_targets())
                return agent, agent.call(request)

        start_read = partial(
            self._router.submit_call, lambda: self._router.run_on_client(call_agent)
        )
        start_time = time.monotonic()
        try:
            return self._wait_for_read(start_read())
        except UnreadableFileError:
            if time.monotonic() - start_time < _REMOUNT_INTERVAL_SECONDS:
                raise
        # A target that was mounted again has evicted the client, which failed the waiting calls.
        return self._wait_for_read(start_read())

    def _wait_for_read(self, call: Future[ReplyT]) -> ReplyT:
        while wait([call], _REMOUNT_INTERVAL_SECONDS).not_done:
            # A client waits forever for a target, and a restarted server mounts no snapshot.
            self._mount_targets()
        return call.result()

    def _mount_targets(self) -> messages.MountClient:
        return self._mounter.mount_targets(self._name, self._omitted_targets)
