"""Keeps the marker of a restore on this host, if the destination cannot store it as an attribute.

Such a file can outlive its tree, so it applies only while the root has the same entries.
"""

import os
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from fidsync.files import write_file_atomically
from fidsync.recovery.destination.index import compute_signature
from fidsync.recovery.destination.staging import get_descriptor_path, get_staging_name


def get_state_directory() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "fidsync")


def write_marker_file(root: int, value: bytes) -> None:
    with suppress(OSError):  # Only the resumption of the last step needs it.
        (path := _get_path(root)).parent.mkdir(parents=True, exist_ok=True)
        write_file_atomically(path, _digest_entries(root) + value)


def read_marker_file(root: int) -> bytes | None:
    with suppress(OSError):
        data, digest = _get_path(root).read_bytes(), _digest_entries(root)
        if data.startswith(digest):
            return data.removeprefix(digest)
    return None


def remove_marker_file(root: int) -> None:
    with suppress(OSError):
        _get_path(root).unlink()


def _get_path(root: int) -> Path:
    digest = blake3(bytes(get_descriptor_path(root).readlink())).hexdigest(16)
    return get_state_directory() / f"restore-{digest}"


def _digest_entries(root: int) -> bytes:
    digest = blake3()
    for name in sorted(set(os.listdir(root)) - {get_staging_name(root)}):
        signature = compute_signature(os.lstat(name, dir_fd=root))
        digest.update(b"%s/%d/" % (os.fsencode(name), signature))
    return digest.digest()
