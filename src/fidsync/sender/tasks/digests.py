"""Hashes of small parts of files, which the `inodes` table keeps to avoid sending data again.

Both are optional, so an unreadable file merely has none.
"""

import contextlib

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.changelog.tails import DIGEST_BYTES, RECORD_BYTES
from fidsync.repository.format.packs import hash_chunks
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.store.base import HASH_BYTES
from fidsync.sender.tasks.context import TaskContext, read_readable_files
from fidsync.sender.tasks.spans import select_large_changes
from fidsync.source_errors import UnreadableFileError

MIN_INDEXED_FILE_BYTES = 4 * BLOCK_BYTES

_SAMPLE_BYTES = 4 << 10  # At the end of each of the first blocks, because headers are rewritten.


def hash_tails(context: TaskContext, files: pl.DataFrame) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Add the `tail_hash` of the files that grew. Also return their old tails that are unchanged.

    Without this, the receiver would read the many small extents of a log to compare them.
    """
    grown = files.filter(pl.col("size") > pl.col("size_base"))
    old_start, new_start = (pl.col(n) // RECORD_BYTES * RECORD_BYTES for n in ("size_base", "size"))
    old_length = pl.col("size_base") - old_start
    # One read serves both hashes, unless the tail has moved to another record.
    old_tails = grown.filter(old_start < new_start, pl.col("tail_hash_base").is_not_null()).select(
        "fid", offset=old_start, length=old_length, prefix_length=old_length, is_new=False
    )
    new_tails = grown.select(
        "fid",
        offset=new_start,
        length=pl.col("size") - new_start,
        prefix_length=old_length * (old_start == new_start),
        is_new=True,
    )
    tails = pl.concat([old_tails, new_tails]).filter(pl.col("length") > 0)
    old_hashes = dict(grown["fid", "tail_hash_base"].rows())
    new_hashes, unchanged = {}, []

    def hash_files(fids: BitMap64) -> tuple[pl.DataFrame, bytes]:
        batch = tails if len(fids) == len(all_fids) else tails.filter(is_in_bitmap(fids))
        return batch, bytes(context.snapshot.hash_tails(batch)) if fids else b""

    all_fids = to_bitmap(tails["fid"])
    (tails, digests), _ = read_readable_files(all_fids, hash_files)
    starts = range(0, len(digests), 2 * DIGEST_BYTES)
    for start, (fid, offset, _, prefix_length, is_new) in zip(starts, tails.rows(), strict=True):
        if digests[start : start + HASH_BYTES] == old_hashes[fid]:
            unchanged.append((fid, offset, prefix_length))
        if is_new:
            new_hashes[fid] = digests[start + DIGEST_BYTES : start + DIGEST_BYTES + HASH_BYTES]
    column = pl.Series("tail_hash", [new_hashes.get(fid) for fid in files["fid"]], pl.Binary)
    return files.with_columns(column), pl.DataFrame(unchanged, RANGE_SCHEMA, orient="row")


def update_fingerprints(
    context: TaskContext, files: pl.DataFrame, spans: pl.DataFrame
) -> pl.DataFrame:
    """Add the `fingerprint` of each large file. A small change is presumed to keep it."""
    is_large, old_fingerprint = pl.col("size") >= MIN_INDEXED_FILE_BYTES, pl.col("fingerprint_base")
    sampled_spans = spans.filter(pl.col("offset") < MIN_INDEXED_FILE_BYTES)
    is_outdated = old_fingerprint.is_null() | is_in_bitmap(
        select_large_changes(sampled_spans, BLOCK_BYTES)
    )
    fingerprints = read_fingerprints(context, files.filter(is_large, is_outdated)["fid"])
    files = files.join(fingerprints, on="fid", how="left")
    fingerprint = pl.coalesce("fingerprint", old_fingerprint)
    return files.with_columns(fingerprint=pl.when(is_large).then(fingerprint))


def read_fingerprints(context: TaskContext, fids: pl.Series) -> pl.DataFrame:
    """Return the `fid` and the `fingerprint` of files of at least `MIN_INDEXED_FILE_BYTES`."""
    offsets = range(BLOCK_BYTES - _SAMPLE_BYTES, MIN_INDEXED_FILE_BYTES, BLOCK_BYTES)
    file_bytes, rows = len(offsets) * _SAMPLE_BYTES, list[tuple[int, int]]()
    for start in range(0, len(fids), step := context.backup.pack_bytes // file_bytes + 1):
        batch = fids[start : start + step]
        samples = [(fid, offset, _SAMPLE_BYTES) for fid in batch for offset in offsets]
        with contextlib.suppress(UnreadableFileError):
            data = context.read_data(pl.DataFrame(samples, RANGE_SCHEMA, orient="row"))
            hashes = hash_chunks(data, pl.Series([file_bytes] * len(batch)))
            rows += zip(batch, (int.from_bytes(value[:8]) >> 1 for value in hashes), strict=True)
    return pl.DataFrame(rows, {"fid": pl.UInt64, "fingerprint": pl.UInt64}, orient="row")
