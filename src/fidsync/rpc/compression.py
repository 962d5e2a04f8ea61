"""Compresses small messages against the earlier ones of their connection.

Consecutive windows send nearly the same plans, positions, schemas and Parquet footers. Those
would cost several times as much as a small change itself.
"""

import zstandard

from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.rpc.protocol import FrameKind

_MAX_MESSAGE_BYTES = 16 << 10
_HISTORY_BYTES = 64 << 10


class MessageHistory:
    """Both ends see the same sequence, because a connection carries one call at a time."""

    def __init__(self) -> None:
        self._history = b""

    def compress_frame(self, kind: FrameKind, body: bytes) -> tuple[FrameKind, bytes]:
        if kind != FrameKind.MESSAGE or len(body) > _MAX_MESSAGE_BYTES:
            return kind, body
        compressor = zstandard.ZstdCompressor(dict_data=self._create_dictionary())
        self._add_message(body)
        return FrameKind.COMPRESSED_MESSAGE, compressor.compress(body)

    def decompress_frame(self, kind: int, body: bytearray) -> tuple[int, bytearray]:
        if kind != FrameKind.COMPRESSED_MESSAGE:
            return kind, body
        try:
            if not 0 < (length := zstandard.frame_content_size(body)) <= _MAX_MESSAGE_BYTES:
                raise zstandard.ZstdError(f"length {length} is not in 1 to {_MAX_MESSAGE_BYTES}")
            data = zstandard.ZstdDecompressor(self._create_dictionary()).decompress(body)
        except zstandard.ZstdError as error:
            raise CorruptDataError(f"a compressed message is malformed: {error}") from error
        self._add_message(data)
        return FrameKind.MESSAGE, bytearray(data)

    def _create_dictionary(self) -> zstandard.ZstdCompressionDict:
        return zstandard.ZstdCompressionDict(self._history, zstandard.DICT_TYPE_RAWCONTENT)

    def _add_message(self, body: Buffer) -> None:
        self._history = (self._history + body)[-_HISTORY_BYTES:]
