"""Frames: the units in which file data is compressed.

A frame is a zstd frame or, for arrays of numbers, a Blosc2 chunk: zstd after the shuffle and byte
delta filters. A sample of the data selects the codec. See journal/decisions/codecs.md.
"""

import functools
import importlib
import struct
import threading
from collections.abc import Iterator
from typing import Any

import numpy as np
import zstandard
from numpy.typing import NDArray

from fidsync.encoding import Buffer
from fidsync.repository.format.tables import BLOCK_BYTES

MAX_FRAME_BYTES = 2 * BLOCK_BYTES  # Before compression.
ITEM_SIZES = (2, 4, 8)

_MIN_SAMPLED_BYTES = 32 << 10
_SAMPLE_PIECE_BYTES = 2 << 10
_SAMPLE_STRIDE_BYTES = 64 << 10
_PROBE_COUNT = 8
_PROBE_BYTES = 64
# In an array, at least one byte in 8 is within 1 of the byte 8 before it. In noise, 3 in 256 are.
_MIN_SIMILAR_BYTES = 20  # Of all probes of a frame.
# Those differences compress about as well as an array itself, but much worse than text does.
_MAX_ARRAY_DELTA_RATIO = 1.25

# Blosc2 has had several bugs that corrupt a tail shorter than 16 items.
_BLOSC_ALIGNMENT = 16 * max(ITEM_SIZES)
_BLOSC_HEADER = struct.Struct("<2xBBIII16s")
_BLOSC_ZSTD_FLAGS = (0x85, 0x95)  # With one stream for each byte of an item, or one for all.
_BLOSC_ZSTD_ID = 5
_BLOSC_FILTER_IDS = (1, 35)  # Shuffle and byte delta.


class MalformedFrameError(ValueError):
    """A frame cannot be decoded."""


class _Contexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def encode_frames(data: Buffer, starts: NDArray[np.int64]) -> Iterator[bytes]:
    """Yield a frame for each of the consecutive parts of `data` that begin at `starts`."""
    view = memoryview(data)
    lengths = np.diff(starts, append=len(view))
    may_be_array = lengths >= _MIN_SAMPLED_BYTES
    if may_be_array.any():
        may_be_array[may_be_array] = _probe_frames(
            view, starts[may_be_array], lengths[may_be_array]
        )
    for start, length, is_candidate in zip(
        starts.tolist(), lengths.tolist(), may_be_array, strict=True
    ):
        part = view[start : start + length]
        yield (is_candidate and _encode_array(part)) or _contexts.compressor.compress(part)


def decode_frame(frame: Buffer) -> bytes:
    """Return the data of `frame`, possibly followed by padding."""
    try:
        if frame[:4] != zstandard.FRAME_HEADER:
            return _decompress_array(frame)
        # The decompressor allocates whatever size the frame header declares.
        if zstandard.frame_content_size(frame) > MAX_FRAME_BYTES:
            raise ValueError(f"frame content exceeds {MAX_FRAME_BYTES} bytes")
        return _contexts.decompressor.decompress(frame)
    except (zstandard.ZstdError, struct.error, RuntimeError, ValueError) as error:
        raise MalformedFrameError(str(error)) from error


def extract_sample(data: memoryview) -> bytes:
    """Return evenly spaced pieces of `data`, which keep the alignment of its items."""
    stride = len(data) // max(len(data) // _SAMPLE_STRIDE_BYTES, 1) // 16 * 16
    starts = range(stride // 2, len(data), stride)
    return b"".join([data[start : start + _SAMPLE_PIECE_BYTES] for start in starts])


def compress_array(data: Buffer, item_size: int) -> bytes:
    blosc2 = _import_blosc2()
    if padding_length := -len(data) % _BLOSC_ALIGNMENT:
        data = b"".join([data, bytes(padding_length)])
    frame: bytes = blosc2.compress2(
        data,
        codec=blosc2.Codec.ZSTD,
        clevel=1,
        typesize=item_size,
        blocksize=len(data),
        splitmode=blosc2.SplitMode.ALWAYS_SPLIT,
        filters=list(map(blosc2.Filter, _BLOSC_FILTER_IDS)),
        filters_meta=[0, item_size],
        nthreads=1,
    )
    return frame


def _probe_frames(
    data: memoryview, starts: NDArray[np.int64], lengths: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Return whether each frame differs from noise. It costs about a microsecond for each."""
    windows = np.lib.stride_tricks.sliding_window_view(np.frombuffer(data, np.uint8), _PROBE_BYTES)
    probes = windows[starts[:, None] + lengths[:, None] * np.arange(_PROBE_COUNT) // _PROBE_COUNT]
    is_similar = probes[:, :, 8:] - probes[:, :, :-8] + 1 <= 2
    similar_counts: NDArray[np.intp] = np.count_nonzero(is_similar, axis=(1, 2))
    return similar_counts >= _MIN_SIMILAR_BYTES


def _encode_array(data: memoryview) -> bytes | None:
    """Return a Blosc2 frame, or None if zstd alone compresses a sample at least as well."""
    compress, sample = _contexts.compressor.compress, extract_sample(data)
    values = np.frombuffer(sample, np.uint8)
    plain_size = len(compress(sample))
    if len(compress((values[8:] - values[:-8]).data)) > _MAX_ARRAY_DELTA_RATIO * plain_size:
        return None
    size, item_size = min((len(compress_array(sample, size)), size) for size in ITEM_SIZES)
    if size < plain_size and _is_lossless(frame := compress_array(data, item_size), data):
        return frame
    return None


def _is_lossless(frame: bytes, data: memoryview) -> bool:
    try:
        return decode_frame(frame).startswith(data)
    except MalformedFrameError:  # Blosc2 has special forms for zeros and for incompressible data.
        return False


def _decompress_array(frame: Buffer) -> bytes:
    # Blosc2 trusts the sizes in the header, and loads a plugin for an unknown codec or filter.
    flags, item_size, size, block_size, frame_size, pipeline = _BLOSC_HEADER.unpack_from(frame)
    if (
        flags not in _BLOSC_ZSTD_FLAGS
        or item_size not in ITEM_SIZES
        or pipeline != struct.pack("2B4xB2xB6x", *_BLOSC_FILTER_IDS, _BLOSC_ZSTD_ID, item_size)
    ):
        raise ValueError("frame has an unknown codec")
    if size > MAX_FRAME_BYTES:
        raise ValueError(f"frame content exceeds {MAX_FRAME_BYTES} bytes")
    if frame_size != len(frame) or not 0 < block_size <= size or size % _BLOSC_ALIGNMENT:
        raise ValueError("frame header has inconsistent sizes")
    data: bytes = _import_blosc2().decompress2(frame, nthreads=1)
    return data


@functools.cache
def _import_blosc2() -> Any:
    blosc2 = importlib.import_module("blosc2")  # It takes 0.25 s, and most processes never need it.
    blosc2.set_releasegil(True)
    return blosc2
