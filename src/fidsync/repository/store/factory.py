"""Opens the store at a URL. Each backend loads its libraries only when it is used."""

import os
from pathlib import Path

from fidsync.config import KEY_FILE_VARIABLE
from fidsync.errors import ConfigurationError
from fidsync.repository.store.base import Store


def open_store(url: str) -> Store:
    """Open a directory path or an `s3://bucket/prefix` URL, without accessing it."""
    return add_encryption(open_backend(url))


def add_encryption(store: Store) -> Store:
    """Like the S3 credentials, the key file is named in the environment, which workers inherit."""
    if key_path := os.environ.get(KEY_FILE_VARIABLE):
        from fidsync.repository.store.encrypted import EncryptedStore

        return EncryptedStore(store, Path(key_path).absolute())
    return store


def open_backend(url: str) -> Store:
    """Like `open_store`, but return the stored bytes even if they are encrypted."""
    if url.startswith("s3://"):
        from fidsync.repository.store.s3 import S3Store

        return S3Store(url)
    path = url.removeprefix("file://")
    if not path or "://" in path:
        raise ConfigurationError(f"repository {url!r} is not a directory or s3://BUCKET/PREFIX")
    from fidsync.repository.store.directory import DirectoryStore

    return DirectoryStore(Path(path).absolute())
