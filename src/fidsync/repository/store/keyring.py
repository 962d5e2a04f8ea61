"""Key files, and the repository's master key, which is stored once for each key file."""

import contextlib
import hmac
import re
import secrets
from pathlib import Path

from cryptography.hazmat.primitives.keywrap import InvalidUnwrap, aes_key_unwrap, aes_key_wrap

from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.files import TEMPORARY_SUFFIX, write_file_atomically
from fidsync.repository.store.base import ENCRYPTION_MAGIC, ObjectMissingError, Store, StoreError
from fidsync.repository.store.redundancy import COPY_PREFIX, get_copy_key, put_redundant

_KEY_BYTES = 32
SLOT_BYTES = _KEY_BYTES + 8  # AES key wrap adds an integrity check value.
SLOT_PREFIX = "encryption/slots/"
MARKER_SUFFIX = ".revoked"
_FIRST_SLOT_KEY = "encryption/first-slot"
_MANIFEST_PREFIX = "manifests/"
_CONTENT_PREFIXES = (_MANIFEST_PREFIX, "data/")


def create_key_file(path: Path) -> None:
    write_file_atomically(path, f"{secrets.token_hex(_KEY_BYTES)}\n".encode(), overwrite=False)


class KeyFile:
    """`slot_key` names the object that holds the master key, wrapped with this file's `secret`."""

    def __init__(self, path: Path) -> None:
        try:
            text = path.read_text(encoding="utf-8-sig", errors="replace").strip()
        except OSError as error:
            raise ConfigurationError(f"cannot read key file {path}: {error.strerror}") from error
        if not re.fullmatch(f"[0-9a-fA-F]{{{2 * _KEY_BYTES}}}", text):
            raise ConfigurationError(
                f"key file {path} does not consist of {2 * _KEY_BYTES} hexadecimal digits"
            )
        self.secret = bytes.fromhex(text)
        self.slot_key = SLOT_PREFIX + hmac.digest(self.secret, b"slot", "sha256")[:16].hex()


class Keyring:
    """The slots in the unencrypted `store`, as the holder of the file `key_path` sees them."""

    def __init__(self, store: Store, key_path: Path) -> None:
        self._store = store
        self._key_path = key_path
        self._master_key: bytes | None = None
        self._key_file = KeyFile(key_path)  # Reports an invalid file before the first access.

    def initialize(self) -> None:
        """Create the master key of an empty repository. Any number of processes may do so."""
        key_file = KeyFile(self._key_path)
        if not self._has_objects(SLOT_PREFIX, *_CONTENT_PREFIXES):
            # Holders of different key files must not create two master keys.
            self._store.create(_FIRST_SLOT_KEY, key_file.slot_key.encode())
            if self._store.get(_FIRST_SLOT_KEY) == key_file.slot_key.encode():
                slot = aes_key_wrap(key_file.secret, secrets.token_bytes(_KEY_BYTES))
                self._store.create(key_file.slot_key, slot)
        self.get_master_key()
        with contextlib.suppress(ObjectMissingError):  # Its creator may have crashed.
            self._store.fsync_object(key_file.slot_key)

    def get_master_key(self) -> bytes:
        if self._master_key is None:
            self._key_file = KeyFile(self._key_path)
            self._master_key = self._read_slot(self._key_file)
        return self._master_key

    def get_loaded_master_key(self) -> bytes | None:
        return self._master_key

    def adopt_master_key(self, master_key: bytes | None) -> None:
        """Use the key of another process of this node, unless one is loaded."""
        if self._master_key is None:
            self._master_key = master_key

    def create_own_slot(self, master_key: bytes) -> tuple[str, bytes]:
        """Return the key and the content of the slot of this process's key file."""
        return self._key_file.slot_key, aes_key_wrap(self._key_file.secret, master_key)

    def check_master_key(self, master_key: bytes) -> None:
        """Raise `StoreError` unless the store has `master_key`. A retry uses the stored key."""
        key_file = self._key_file
        with contextlib.suppress(StoreError, InvalidUnwrap):
            if aes_key_unwrap(key_file.secret, self._store.get(key_file.slot_key)) == master_key:
                return
        with contextlib.suppress(ObjectMissingError):  # A running process outlives a revocation.
            self._store.get(key_file.slot_key + MARKER_SUFFIX)
            return
        try:
            self._master_key = self._read_slot(key_file)
        except FidsyncError as error:
            raise StoreError(f"cannot confirm the master key: {error}") from error
        if self._master_key != master_key:
            raise StoreError(
                f"the master key of repository {self._store.url} has changed; "
                "its file system was mounted or unmounted"
            )

    def add_key_file(self, path: Path) -> None:
        """Let the key file at `path` open the repository too."""
        key_file = KeyFile(path)
        slot = aes_key_wrap(key_file.secret, self.get_master_key())
        self._store.delete(key_file.slot_key + MARKER_SUFFIX)
        put_redundant(self._store, key_file.slot_key, slot)

    def remove_other_key_files(self) -> int:
        """Delete the slots of all other key files, and return their number."""
        self.add_key_file(self._key_path)
        own_key = KeyFile(self._key_path).slot_key
        keys = self._store.list_keys(SLOT_PREFIX)
        keys += self._store.list_keys(get_copy_key(SLOT_PREFIX))
        other_keys = [key for key in keys if not key.endswith((own_key, MARKER_SUFFIX))]
        slot_keys = {key.removeprefix(COPY_PREFIX) for key in other_keys}
        for key in slot_keys:  # Otherwise a reader would repair a slot between its two deletions.
            self._store.put(key + MARKER_SUFFIX, b"")
        self._store.delete_objects(other_keys)
        # This makes the deletions durable, and undoes one by a concurrent holder of another key.
        self.add_key_file(self._key_path)
        return len(slot_keys)

    def _read_slot(self, key_file: KeyFile) -> bytes:
        """Return the master key from either copy of the slot, and repair the other."""
        master_key, errors = None, []
        for key in (key_file.slot_key, get_copy_key(key_file.slot_key)):
            try:
                master_key = aes_key_unwrap(key_file.secret, self._store.get(key))
            except (StoreError, InvalidUnwrap) as error:
                errors.append(error)
        if master_key is None:
            raise self._explain_failure(key_file, errors)
        with contextlib.suppress(ObjectMissingError):
            self._store.get(marker_key := key_file.slot_key + MARKER_SUFFIX)
            raise ConfigurationError(
                f"key file {self._key_path} was revoked: repository {self._store.url} has "
                f"{marker_key}"
            )
        if errors:
            with contextlib.suppress(StoreError):  # The repository may be read-only.
                slot = aes_key_wrap(key_file.secret, master_key)
                put_redundant(self._store, key_file.slot_key, slot)
        return master_key

    def _explain_failure(
        self, key_file: KeyFile, errors: list[StoreError | InvalidUnwrap]
    ) -> FidsyncError:
        """The result is no `CorruptDataError`, which would count as damage of the object read."""
        url = self._store.url
        for error in errors:
            if isinstance(error, StoreError) and not isinstance(error, ObjectMissingError):
                return error
        if any(isinstance(error, InvalidUnwrap) for error in errors):
            return FidsyncError(f"repository {url} has no intact copy of {key_file.slot_key}")
        if self._has_objects("data/") and not self._has_objects(
            _MANIFEST_PREFIX
        ):  # A partial copy.
            return StoreError(f"{url} is not a repository: it has no manifest")
        if not self._has_slots() and self._has_encrypted_manifest():
            return FidsyncError(
                f"repository {url} is encrypted, but all its key slots under {SLOT_PREFIX} and "
                f"{get_copy_key(SLOT_PREFIX)} are missing; a receiver that is still running "
                "rewrites them, or else recover them from a copy or a previous object version"
            )
        if self._has_objects(SLOT_PREFIX, _FIRST_SLOT_KEY):
            return ConfigurationError(f"key file {self._key_path} is not a key of repository {url}")
        if not self._has_objects(*_CONTENT_PREFIXES):
            return StoreError(f"{url} is not a repository: it has no master key and no manifest")
        return ConfigurationError(
            f"repository {url} is not encrypted, but key file {self._key_path} is configured; "
            "only a new repository can be encrypted"
        )

    def _has_slots(self) -> bool:
        keys = self._store.list_keys(SLOT_PREFIX) + self._store.list_keys(get_copy_key(SLOT_PREFIX))
        return any(not key.endswith(MARKER_SUFFIX) for key in keys)

    def _has_encrypted_manifest(self) -> bool:
        for key in reversed(self._store.list_keys(_MANIFEST_PREFIX)):
            with contextlib.suppress(ObjectMissingError):
                return self._store.get(key).startswith(ENCRYPTION_MAGIC)
        return False

    def _has_objects(self, *prefixes: str) -> bool:
        return any(
            not key.endswith(TEMPORARY_SUFFIX)
            for prefix in (*prefixes, *map(get_copy_key, prefixes))
            for key in self._store.scan_keys(prefix)
        )
