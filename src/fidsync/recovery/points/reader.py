"""Reading file data from `chunks` rows. Mount, restore, mirror and failback all use this."""

import itertools
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple, cast

import numpy as np
import polars as pl

from fidsync.changelog.fid import format_fid
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.maintenance.reports import report_damage
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store

_BATCH_BYTES = 32 << 20


class Extent(NamedTuple):
    """Contiguous data within one block of a file. Bytes that no extent covers are zeros."""

    fid: int
    offset: int
    data: bytes | None  # None if a part of it is missing or fails its checksum.

    def get_intact_data(self) -> bytes:
        if self.data is None:
            raise CorruptDataError(
                f"the data at offset {self.offset} of FID {format_fid(self.fid)} is damaged in "
                "the backup; `fidsync verify` names the pack"
            )
        return self.data


def read_file_rows(view: View, inodes: pl.DataFrame) -> pl.DataFrame:
    """Return all `chunks` rows of the regular files `inodes`."""
    return view.read_chunks(inodes.select("fid", offset=pl.lit(0, pl.Int64), length="size"))


def read_extents(store: Store, rows: pl.DataFrame) -> Iterator[Extent]:
    """Yield the verified data of the sorted `chunks` rows, with bounded memory.

    Adjacent rows of a block are joined, so that the caller's cost does not grow with appends.
    """
    batch_indexes = np.cumsum(rows["length"].to_numpy()) // _BATCH_BYTES
    starts = np.flatnonzero(np.diff(batch_indexes, prepend=-1)).tolist()
    for start, end in itertools.pairwise([*starts, rows.height]):
        yield from _read_batch(store, rows[start:end])


def assemble_block(extents: Iterable[Extent]) -> bytes:
    """Return a block up to the end of the last of its sorted `extents`, with zeros for holes."""
    parts, position = [], 0
    for extent in extents:
        start, data = extent.offset % BLOCK_BYTES, extent.get_intact_data()
        parts += [bytes(start - position), data] if start > position else [data]
        position = start + len(data)
    return b"".join(parts)


def report_to_scrub(store: Store, keys: Iterable[str]) -> None:
    """Until the scrub has recorded a loss, retention can prune the last intact version."""
    repository = Repository(store)
    with suppress(FidsyncError):  # The caller reports the damage to the user.
        if repository.chain.read_newest().format_version > 1:
            report_damage(repository, keys, blocks=True)


def _list_failed_packs(rows: pl.DataFrame, chunks: list[bytes | None]) -> set[str]:
    if None not in chunks:
        return set()
    return set(rows["pack_key"].filter([data is None for data in chunks]))


def _read_batch(store: Store, rows: pl.DataFrame) -> Iterator[Extent]:
    chunks = read_intact_chunks(store, rows)
    if sum(map(store.discard_cached, _list_failed_packs(rows, chunks))):
        chunks = read_intact_chunks(store, rows)
    if pack_keys := _list_failed_packs(rows, chunks):
        report_to_scrub(store, pack_keys)
    fids, offsets, lengths = (rows[name].to_numpy() for name in ("fid", "offset", "length"))
    is_same_file, gaps = fids[1:] == fids[:-1], offsets[1:] - (offsets + lengths)[:-1]
    for index in np.flatnonzero(is_same_file & (gaps < 0)):  # Overlapping rows have no meaning.
        chunks[index + 1] = None
    is_continued = is_same_file & (gaps == 0) & (offsets[1:] % BLOCK_BYTES > 0)
    starts = np.flatnonzero(np.append(True, ~is_continued))
    bounds = itertools.pairwise([*starts.tolist(), rows.height])
    keys = zip(fids[starts].tolist(), offsets[starts].tolist(), bounds, strict=True)
    for fid, offset, (start, end) in keys:
        parts = chunks[start:end]
        yield Extent(fid, offset, None if None in parts else b"".join(cast(list[bytes], parts)))
