"""Authenticated encryption of every object of another store.

An object is `ENCRYPTION_MAGIC` and a sequence of AES-256-GCM segments: salt, ciphertext and tag.

- The AES key derives from the master key, the salt and the object's key, so objects cannot be
  exchanged. The salt is random for each write, so no nonce is used twice with one AES key.
- The nonce is the segment's index, so segments cannot be reordered.
- Exactly the last segment is shorter than the others, so an object cannot be truncated.
- Each segment repeats the salt, so reading a range takes one request.
"""

import hmac
import io
import secrets
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.store.base import ENCRYPTION_MAGIC, ObjectRange, Store, T, validate_range
from fidsync.repository.store.keyring import Keyring
from fidsync.repository.store.redundancy import COPY_PREFIX
from fidsync.repository.store.reserve import RESERVE_PREFIX

_SALT_BYTES = 16
_NONCE_BYTES = 12
_OVERHEAD_BYTES = _SALT_BYTES + 16
_MAX_OBJECT_BYTES = 1 << 40


def _get_segment_bytes(key: str) -> int:
    """Large segments cost less per byte, and small ones less per lookup.

    See journal/decisions/encryption.md.
    """
    return 128 << 10 if key.endswith(".pack") else 16 << 10


class EncryptedStore(Store):
    def __init__(self, store: Store, key_path: Path) -> None:
        self.url = store.url
        self.writer_timeout_seconds = store.writer_timeout_seconds
        self.keyring = Keyring(store, key_path)
        self._store = store

    @property
    def backend(self) -> Store:
        """The store of the ciphertext and the key slots."""
        return self._store

    def initialize(self) -> None:
        self._store.initialize()
        self.keyring.initialize()

    def put(self, key: str, data: Buffer) -> None:
        self._write_object(self._store.put, key, data)

    def create(self, key: str, data: Buffer) -> bool:
        return self._write_object(self._store.create, key, data)

    def _write_object(self, write: Callable[[str, Buffer], T], key: str, data: Buffer) -> T:
        master_key = self.keyring.get_master_key()
        stored = self._encrypt_object(master_key, key, data)
        self._check_master_key(master_key)
        result = write(key, stored)
        self._check_master_key(master_key)
        return result

    def _check_master_key(self, master_key: bytes) -> None:
        """A mount can put another repository at the path of a directory store at any time."""
        if not self.url.startswith("s3://"):
            self.keyring.check_master_key(master_key)

    def fsync_object(self, key: str) -> None:
        self._store.fsync_object(key)

    def get(self, key: str) -> bytes:
        return self._decrypt_object(key, self._store.get(key))

    def is_encrypted_with(self, key: str, master_key: bytes) -> bool:
        """Unlike a read, this never makes the process adopt another master key."""
        stored = self._store.get(key)[len(ENCRYPTION_MAGIC) :]
        salt = stored[:_SALT_BYTES]
        ciphertext = stored[_SALT_BYTES : _get_segment_bytes(key) + _OVERHEAD_BYTES]
        try:
            cipher = self._create_cipher(master_key, key, salt)
            cipher.decrypt(bytes(_NONCE_BYTES), ciphertext, salt)
        except InvalidTag:
            return False
        return True

    def get_immutable(self, key: str) -> bytes:
        return self._decrypt_object(key, self._store.get_immutable(key))

    def _decrypt_object(self, key: str, stored: bytes) -> bytes:
        if key.startswith(RESERVE_PREFIX):  # The directory store writes these itself.
            return stored
        segments = memoryview(stored)[len(ENCRYPTION_MAGIC) :]
        data = self._decrypt_segments(key, 0, len(segments), segments)
        has_last_segment = len(segments) % (_get_segment_bytes(key) + _OVERHEAD_BYTES)
        if not (stored.startswith(ENCRYPTION_MAGIC) and has_last_segment):
            raise CorruptDataError(f"object {key} is corrupt: it is truncated or not encrypted")
        return data

    def require_object(self, key: str) -> None:
        self._store.require_object(key)

    def check_objects(self, keys: Sequence[str]) -> dict[str, FidsyncError]:
        return self._store.check_objects(keys)

    def get_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        stored_ranges = [_locate_segments(*object_range) for object_range in ranges]
        replies = self._store.get_clipped_ranges(stored_ranges)
        results = []
        for (key, offset, length), segments in zip(ranges, replies, strict=True):
            results.append(self._decrypt_segments(key, offset, length, memoryview(segments)))
            validate_range(key, offset, length, offset + len(results[-1]))
        return results

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        return self._store.scan_keys(prefix, start_after)

    def scan_prefixes(self, prefixes: Sequence[str]) -> Iterator[str]:
        return self._store.scan_prefixes(prefixes)

    def delete(self, key: str) -> None:
        self._store.delete(key)

    def delete_objects(self, keys: Sequence[str]) -> None:
        self._store.delete_objects(keys)

    def call_concurrently(self, *functions: Callable[[], T]) -> list[T]:
        return self._store.call_concurrently(*functions)

    def discard_cached(self, key: str) -> bool:
        return self._store.discard_cached(key)

    def reserve_space(self, stored_bytes: int, table_bytes: int) -> None:
        self._store.reserve_space(stored_bytes, table_bytes)

    def _create_cipher(self, master_key: bytes, key: str, salt: bytes) -> AESGCM:
        # An operator can replace a damaged object with its second copy.
        context = salt + key.removeprefix(COPY_PREFIX).encode()
        return AESGCM(hmac.digest(master_key, context, "sha256"))

    def _encrypt_object(self, master_key: bytes, key: str, data: Buffer) -> bytearray:
        salt = secrets.token_bytes(_SALT_BYTES)
        cipher = self._create_cipher(master_key, key, salt)
        plaintext, segment_bytes = memoryview(data).cast("B"), _get_segment_bytes(key)
        offsets = range(0, len(plaintext) + 1, segment_bytes)
        stored = bytearray(len(ENCRYPTION_MAGIC) + len(plaintext) + len(offsets) * _OVERHEAD_BYTES)
        stored[: len(ENCRYPTION_MAGIC)] = ENCRYPTION_MAGIC
        remaining = memoryview(stored)[len(ENCRYPTION_MAGIC) :]
        for index, offset in enumerate(offsets):
            part = plaintext[offset : offset + segment_bytes]
            end = len(part) + _OVERHEAD_BYTES
            remaining[:_SALT_BYTES] = salt
            cipher.encrypt_into(
                index.to_bytes(_NONCE_BYTES), part, salt, remaining[_SALT_BYTES:end]
            )
            remaining = remaining[end:]
        return stored

    def _decrypt_segments(self, key: str, offset: int, length: int, segments: memoryview) -> bytes:
        """Return up to `length` bytes at the plaintext `offset`, which is in the first segment."""
        master_key = self.keyring.get_master_key()
        cipher = self._create_cipher(master_key, key, bytes(segments[:_SALT_BYTES]))
        stored_bytes = _get_segment_bytes(key) + _OVERHEAD_BYTES
        first_index, skipped_bytes = divmod(offset, _get_segment_bytes(key))
        plaintext = io.BytesIO()  # Copies each segment while it is in the CPU cache, and only once.
        for index, start in enumerate(range(0, len(segments), stored_bytes), first_index):
            salt = segments[start : start + _SALT_BYTES]
            ciphertext = segments[start + _SALT_BYTES : start + stored_bytes]
            try:
                data = cipher.decrypt(index.to_bytes(_NONCE_BYTES), ciphertext, salt)
            except InvalidTag:
                self._check_master_key(master_key)
                raise CorruptDataError(
                    f"object {key} is corrupt: segment {index} fails authentication"
                ) from None
            plaintext.write(data[skipped_bytes : skipped_bytes + length - plaintext.tell()])
            skipped_bytes = 0
        return plaintext.getvalue()


def _locate_segments(key: str, offset: int, length: int) -> ObjectRange:
    """Return the stored range of the segments that contain a range of the plaintext."""
    validate_range(key, offset, length, _MAX_OBJECT_BYTES)
    segment_bytes = _get_segment_bytes(key)
    stored_bytes = segment_bytes + _OVERHEAD_BYTES
    first_index, last_index = offset // segment_bytes, (offset + length - 1) // segment_bytes
    start = len(ENCRYPTION_MAGIC) + first_index * stored_bytes
    return key, start, (last_index - first_index + 1) * stored_bytes
