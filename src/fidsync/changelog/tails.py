"""The hashes that prove an append, which the source computes next to the data."""

from blake3 import blake3

from fidsync.encoding import Buffer

# A source reports an append from the start of its last record. The tail of a file starts at the
# last multiple of this size.
RECORD_BYTES = 128 << 10
DIGEST_BYTES = 32
TAIL_COLUMNS = ["fid", "offset", "length", "prefix_length"]


def hash_tail(data: Buffer, prefix_length: int) -> bytes:
    """Return the digest of the first `prefix_length` bytes of `data`, then that of all bytes."""
    view = memoryview(data)
    hasher = blake3(view[:prefix_length])
    return hasher.digest(DIGEST_BYTES) + hasher.update(view[prefix_length:]).digest(DIGEST_BYTES)
