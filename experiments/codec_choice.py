"""Compare ways of choosing the codec of each frame. The results are in journal/decisions/codecs.md.

Usage: python -m experiments.codec_choice 'GLOB'... Each glob selects one set of files.
"""

import glob
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import blosc2
import numpy as np
import typer
import zstandard

from fidsync.repository.format.frames import (
    ITEM_SIZES,
    compress_array,
    decode_frame,
    encode_frames,
    extract_sample,
)
from fidsync.repository.format.tables import BLOCK_BYTES

THREAD_COUNT = 4

compress_plain = zstandard.ZstdCompressor(level=1).compress


def choose_by_trial(data: memoryview) -> bytes:
    return next(encode_frames(data, np.array([0])))


def choose_exhaustively(data: memoryview) -> bytes:
    return min(
        [compress_plain(data), *(compress_array(data, size) for size in ITEM_SIZES)], key=len
    )


def estimate_array_bytes(sample: bytes, item_size: int) -> float:
    """Return the order-0 entropy of the filtered byte planes."""
    items = np.frombuffer(sample, np.uint8, len(sample) // 8 * 8).reshape(-1, item_size)
    counts = np.bincount((np.diff(items, axis=0) + 256 * np.arange(item_size)).ravel())
    counts = counts[counts > 0]
    return float((counts * np.log2(len(items) / counts)).sum() / 8)


def choose_by_entropy(data: memoryview) -> bytes:
    sample = extract_sample(data)
    size, item_size = min((estimate_array_bytes(sample, size), size) for size in ITEM_SIZES)
    if size < 0.95 * len(compress_plain(sample)):
        return compress_array(data, item_size)
    return compress_plain(data)


def decode_any_frame(frame: bytes) -> bytes:
    is_zstd = frame.startswith(zstandard.FRAME_HEADER)
    return decode_frame(frame) if is_zstd else blosc2.decompress2(frame, nthreads=1)


ENCODERS: dict[str, Callable[[memoryview], bytes]] = {
    "zstd only": compress_plain,
    "always 4-byte items": lambda data: compress_array(data, 4),
    "entropy of a sample": choose_by_entropy,
    "trial on a sample, verified": choose_by_trial,
    "trial on the frame": choose_exhaustively,
}


def measure_encoders(contents: list[bytes]) -> None:
    blocks = [
        memoryview(data)[start : start + BLOCK_BYTES]
        for data in contents
        for start in range(0, len(data), BLOCK_BYTES)
    ]
    megabytes = sum(map(len, blocks)) / 1e6
    for name, encode in ENCODERS.items():
        seconds, frame_bytes = np.zeros(2), 0
        for block in blocks:
            start_time = time.process_time()
            frame, encoded_time = encode(block), time.process_time()
            content, decoded_time = decode_any_frame(frame), time.process_time()
            assert content.startswith(block)
            seconds += np.diff([start_time, encoded_time, decoded_time])
            frame_bytes += len(frame)
        rates = "/".join(f"{rate:.0f}" for rate in megabytes / seconds)
        print(f" {name}: {megabytes * 1e6 / frame_bytes:.3f}, {rates} MB/s")
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        start_time = time.monotonic()
        sum(executor.map(lambda block: len(choose_by_trial(block)), blocks))
        print(f" {THREAD_COUNT} threads: {megabytes / (time.monotonic() - start_time):.0f} MB/s")


def compare_encoders(patterns: list[str]) -> None:
    """Print each compression ratio, and the rates of encoding and decoding."""
    compress_array(bytes(128), 4)  # Imports Blosc2.
    for pattern in patterns:
        print(pattern)
        measure_encoders([Path(path).read_bytes() for path in glob.glob(pattern, recursive=True)])
    print("random")
    measure_encoders([os.urandom(32 * BLOCK_BYTES)])


if __name__ == "__main__":
    typer.run(compare_encoders)
