"""Stores the changes of the backup site in the repository, so that a new source need not send them.

It also records which inode of the base each changed entry was, because a rename breaks the
pairing by path.
"""

import contextlib
import functools
import stat
from collections.abc import Iterable, Iterator

import polars as pl
from blake3 import blake3
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, to_bitmap
from fidsync.failback.tree import BackupTree, Extents, Node
from fidsync.patterns import Matcher, compile_patterns
from fidsync.repository.commits.preload import PreloadBatch, open_preload_batch
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ORIGINS
from fidsync.repository.maintenance.repack import PACK_DATA_BYTES
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import HASH_BYTES
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.repository.store.reserve import StoreFullError

_ROWS_PER_RUN = 250_000

# By FID and block index: the row index, offset, length and hash of each chunk of the base.
_BaseChunks = dict[tuple[int, int], list[tuple[int, int, int, bytes]]]


def preload_nodes(
    repository: Repository, source_identity: str, tree: BackupTree, nodes: dict[int, Node]
) -> None:
    """`nodes` are keyed by the FIDs of their copies."""
    matcher = compile_patterns(tree.base.point.exclude_patterns)
    nodes = {fid: node for fid, node in nodes.items() if node.local_path}
    if not nodes:
        return
    inodes = tree.base.view.read_inodes(BitMap64(n.identity.base_fid for n in nodes.values()))
    versions = set(inodes["fid", "size", "mtime_ns"].rows())
    files = {
        fid: node
        for fid, node in nodes.items()
        if stat.S_ISREG(node.inode.mode)
        and not node.identity.has_base_data
        and (node.identity.base_fid, node.inode.size, node.inode.mtime_ns) not in versions
        and not _is_excluded(matcher, node.local_path or b"")
    }
    rows = [(fid, node.identity.base_fid or None, fid in files) for fid, node in nodes.items()]
    origins = pl.DataFrame(rows, list(ORIGINS.schema.items())[:3], orient="row")
    # The copy does not depend on this. Windows send whatever is missing.
    with (
        contextlib.suppress(StoreFullError, PointMissingError, *LOSS_ERRORS),
        open_preload_batch(repository, source_identity) as batch,
    ):
        for part in _split_files(files):
            _store_files(batch, tree, part, _read_stored_rows(repository, batch, tree, part))
        batch.write_rows(ORIGINS, origins)


def _is_excluded(matcher: Matcher, path: bytes) -> bool:
    *names, name = path.split(b"/")
    return functools.reduce(Matcher.enter_directory, names, matcher).matches_name(name)


def _split_files(files: dict[int, Node]) -> Iterator[dict[int, Node]]:
    part, row_count = {}, 0
    for fid, node in files.items():
        part[fid] = node
        if (row_count := row_count + node.inode.size // BLOCK_BYTES + 1) >= _ROWS_PER_RUN:
            yield part
            part, row_count = {}, 0
    yield part


def _read_stored_rows(
    repository: Repository, batch: PreloadBatch, tree: BackupTree, files: dict[int, Node]
) -> pl.DataFrame:
    """Return the `chunks` rows of each file from an earlier pass, or else from the base."""
    rows = repository.open_preloaded_view(batch.base).read_rows(CHUNKS, BitMap64(files))
    base_fids = [node.identity.base_fid for node in files.values()]
    pairs = pl.DataFrame({"new_fid": list(files), "fid": base_fids}).cast(pl.UInt64)
    pairs = pairs.join(rows, left_on="new_fid", right_on="fid", how="anti")
    view = repository.open_view(batch.base, tree.base.point.point_id)
    base_rows = view.read_rows(CHUNKS, to_bitmap(pairs["fid"])).join(pairs, on="fid")
    base_rows = CHUNKS.conform_rows(base_rows.with_columns(fid="new_fid"))
    return pl.concat([rows, base_rows]).sort(CHUNKS.key_columns)


def _store_files(
    batch: PreloadBatch, tree: BackupTree, files: dict[int, Node], base_rows: pl.DataFrame
) -> None:
    base_chunks: _BaseChunks = {}
    for fid, *row in base_rows.with_row_index()["fid", "index", "offset", "length", "hash"].rows():
        base_chunks.setdefault((fid, row[1] // BLOCK_BYTES), []).append(tuple(row))
    shared_fids, shared_indexes = [], []

    def list_new_chunks() -> Iterator[tuple[int, int, bytes]]:
        all_extents = tree.read_files(list(files.values()))
        for fid, extents in zip(files, all_extents, strict=True):
            parts = _match_chunks(extents or iter(()), fid, base_chunks)
            for offset, part in parts:
                if isinstance(part, int):
                    shared_fids.append(fid)
                    shared_indexes.append(part)
                elif part:
                    yield fid, offset, part

    frames = list(map(CHUNKS.conform_rows, _write_packs(batch, list_new_chunks())))
    shared = base_rows[shared_indexes] if shared_indexes else base_rows.clear()
    rows = pl.concat([*frames, shared.with_columns(fid=pl.Series(shared_fids, dtype=pl.UInt64))])
    # The row at offset 0 hides those of an earlier pass.
    starts = pl.DataFrame({"fid": list(files)}, {"fid": pl.UInt64})
    starts = starts.join(rows.filter(offset=0), on="fid", how="anti")
    rows = pl.concat([rows, CHUNKS.conform_rows(starts.with_columns(offset=0, deleted=True))])
    batch.write_rows(CHUNKS, rows.with_columns(resets_file=pl.col("offset") == 0))


def _match_chunks(
    extents: Extents, fid: int, base_chunks: _BaseChunks
) -> Iterator[tuple[int, bytes | int]]:
    """Yield offsets, each with new data or with the row index of an equal chunk of the base."""
    for offset, data in extents:
        position = 0
        for index, chunk_offset, length, digest in base_chunks.get(
            (fid, offset // BLOCK_BYTES), ()
        ):
            start = chunk_offset - offset
            if (
                start >= position
                and blake3(data[start : start + length]).digest(HASH_BYTES) == digest
            ):
                yield offset + position, data[position:start]
                yield chunk_offset, index
                position = start + length
        yield offset + position, data[position:]


def _write_packs(
    batch: PreloadBatch, chunks: Iterable[tuple[int, int, bytes]]
) -> Iterator[pl.DataFrame]:
    def write_pack() -> pl.DataFrame:
        rows, data = pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"), bytes(buffer)
        ranges.clear()
        buffer.clear()
        return batch.write_pack(rows.with_columns(hash_chunks(data, rows["length"])), data)

    ranges, buffer = list[tuple[int, int, int]](), bytearray()
    for fid, offset, data in chunks:
        ranges.append((fid, offset, len(data)))
        buffer += data
        if len(buffer) >= PACK_DATA_BYTES:
            yield write_pack()
    if ranges:
        yield write_pack()
