"""What the `key` commands share."""

from pathlib import Path

from fidsync.config import load_config
from fidsync.errors import ConfigurationError
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.keyring import Keyring


def open_keyring(config_path: Path) -> Keyring:
    """Raises `ConfigurationError` unless the configured key file opens the repository."""
    store = open_store(load_config(config_path).repository)
    if not isinstance(store, EncryptedStore):
        raise ConfigurationError(f"configuration {config_path} sets no encryption.key_file")
    store.keyring.get_master_key()
    return store.keyring
