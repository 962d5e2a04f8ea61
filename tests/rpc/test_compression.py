import random

import pytest
import zstandard

from fidsync.errors import CorruptDataError
from fidsync.rpc.compression import MessageHistory
from fidsync.rpc.protocol import FrameKind


def test_repeated_content_costs_few_bytes():
    sender, receiver, generator = MessageHistory(), MessageHistory(), random.Random(1)
    common, lengths = generator.randbytes(3000), []
    for _ in range(50):
        body = common + generator.randbytes(10)
        kind, compressed = sender.compress_frame(FrameKind.MESSAGE, body)
        assert receiver.decompress_frame(kind, bytearray(compressed)) == (FrameKind.MESSAGE, body)
        lengths.append(len(compressed))
    assert max(lengths[1:]) < 100


@pytest.mark.parametrize("body", [b"", b"malformed", zstandard.compress(bytes(1 << 20))])
def test_malformed_or_oversized_message_is_refused(body):
    with pytest.raises(CorruptDataError, match="compressed message"):
        MessageHistory().decompress_frame(FrameKind.COMPRESSED_MESSAGE, bytearray(body))
