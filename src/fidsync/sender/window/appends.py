"""Proves for a sample of the deferred files that they were only appended to.

A source reports an append from the start of the file's last record. While that is pending, the
detector of mass changes must count it as overwritten. It compares the files with the lowest
`FID_HASH` in a subtree, so only those need a proof.
"""

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.ranges import END
from fidsync.changelog.tails import DIGEST_BYTES, RECORD_BYTES, TAIL_COLUMNS
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import HashRanges
from fidsync.repository.mass_changes.scans import FID_HASH
from fidsync.repository.store.base import HASH_BYTES
from fidsync.sender.tasks.context import read_readable_files
from fidsync.sender.tasks.spans import subtract_spans
from fidsync.sender.window.steps import WindowSteps
from fidsync.source.interface import Snapshot

# The smallest mass change then has most of its compared files in the sample.
_MAX_FID_HASH = (1 << 64) // 16
_MAX_FILE_COUNT = 2048  # Per window.


def trim_appends(
    steps: WindowSteps, snapshot: Snapshot, spans: pl.DataFrame, ignored_fids: BitMap64
) -> pl.DataFrame:
    """Return `spans` without the stored tails that are unchanged.

    `ignored_fids` has the unreadable files, and those whose stored data another writer can change.
    """
    stored_size, offset = pl.col("stored_size"), pl.col("offset")
    tails = spans.filter(
        pl.col("has_data") & ~pl.col("is_damaged"),
        offset.is_between(stored_size // RECORD_BYTES * RECORD_BYTES, stored_size, closed="left"),
        stored_size < END,
        FID_HASH < _MAX_FID_HASH,
        ~is_in_bitmap(ignored_fids),
    )
    if tails.is_empty():
        return spans
    tails = tails.bottom_k(_MAX_FILE_COUNT, by=FID_HASH).sort("fid")
    tails = tails.select("fid", "offset", "is_damaged", length=stored_size - offset)
    # The reply has the length that is stored, which can be less.
    stored = decode_frame(steps.lookup(HashRanges(encode_frame(tails))))

    def select_unchanged(fids: BitMap64) -> pl.DataFrame:
        rows = stored.filter(is_in_bitmap(fids)).with_columns(prefix_length="length")
        digests = bytes(snapshot.hash_tails(rows[TAIL_COLUMNS])) if fids else b""
        hashes = [digests[i : i + HASH_BYTES] for i in range(0, len(digests), 2 * DIGEST_BYTES)]
        return rows.filter(rows["hash"] == pl.Series(hashes, dtype=pl.Binary))

    fids = to_bitmap(stored["fid"])
    unchanged, _ = read_readable_files(fids - snapshot.select_unavailable(fids), select_unchanged)
    return subtract_spans(spans, unchanged["fid", "offset", "length"].sort("fid"))
