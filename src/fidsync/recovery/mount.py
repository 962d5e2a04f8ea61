"""Mounting a recovery point, read-only or under a writable overlay."""

import functools
import logging
import os
import secrets
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

import mfusepy
import msgspec

from fidsync.changelog.fid import ROOT_FID
from fidsync.encoding import decode_json, encode_json
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.files import write_file_atomically
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.filesystem import PointFileSystem
from fidsync.recovery.tree import read_inode
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, StoreError

_CACHE_SECONDS = 86400  # A point never changes.
_BASE_FILE_NAME = "base.json"
# The overlay stores the FUSE file handle of each file that it copies. After a remount the handle
# names another file, which causes ESTALE. The kernel ignores stored handles if two lower layers
# have the same UUID, so `empty` is a ramfs, whose UUID is null like that of FUSE.
# `redirect_dir` and `metacopy` let a rename or a chmod copy no data.
_OVERLAY_OPTIONS = (
    "lowerdir=empty:lower,upperdir=upper,workdir=work,index=off,redirect_dir=on,metacopy=on"
)

logger = logging.getLogger(__name__)


class MountError(FidsyncError):
    """The kernel or libfuse refused a mount."""


class OverlayBase(msgspec.Struct, frozen=True):
    """The point under an overlay. The overlay's files are meaningless on any other."""

    repository_id: str
    point_id: int
    hold_label: str


def serve_point(store: Store, view: View, mountpoint: Path, on_mounted: Callable[[], None]) -> None:
    """Return once `mountpoint` is unmounted, or on SIGINT or SIGTERM."""
    file_system = PointFileSystem(store, view, on_mounted)
    try:
        mfusepy.FUSE(
            file_system,
            str(mountpoint.absolute()),
            fsname=f"fidsync-point-{view.point_id}",
            encoding=sys.getfilesystemencoding(),
            foreground=True,
            ro=True,
            use_ino=True,
            default_permissions=True,
            allow_other=os.geteuid() == 0,
            kernel_cache=True,
            attr_timeout=_CACHE_SECONDS,
            entry_timeout=_CACHE_SECONDS,
            negative_timeout=_CACHE_SECONDS,
        )
    except RuntimeError as error:
        if not file_system.is_initialized:  # libfuse also reports a signal as an error.
            raise MountError(f"cannot mount {mountpoint}: libfuse returned {error}") from error


def prepare_overlay(repository: Repository, directory: Path, point_id: int | None) -> OverlayBase:
    """Create or reopen an overlay directory, and exempt its point from retention."""
    if os.geteuid() != 0:
        raise ConfigurationError(
            "--writable mounts the kernel's overlay file system; run it as root"
        )
    repository_id, base_path = repository.read_manifest().repository_id, directory / _BASE_FILE_NAME
    if not base_path.exists():
        point = repository.catalog.find_point(repository.read_manifest(), point_id)
        directory.mkdir(0o700, parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise ConfigurationError(f"--writable {directory} is neither empty nor an overlay")
        base = OverlayBase(repository_id, point.point_id, f"overlay-{secrets.token_hex(4)}")
        write_file_atomically(base_path, encode_json(base))
    base = decode_json(base_path.read_bytes(), OverlayBase, str(base_path))
    if base.repository_id != repository_id or point_id not in (None, base.point_id):
        raise ConfigurationError(
            f"--writable {directory} holds changes to point {base.point_id} of repository "
            f"{base.repository_id}; select that point, or choose an empty directory"
        )
    try:
        repository.add_hold(base.hold_label, base.point_id)
    except StoreError as error:  # A read-only or full repository must stay usable.
        logger.warning("cannot hold the point of the overlay", extra={"error": str(error)})
    return base


def serve_overlay(
    store: Store, view: View, directory: Path, mountpoint: Path, on_mounted: Callable[[], None]
) -> None:
    """Like `serve_point`, with all changes written to `directory`."""
    _create_layers(view, directory)
    # libfuse changes the working directory to the root.
    mountpoint, directory = mountpoint.resolve(), directory.resolve()
    original_device = mountpoint.stat().st_dev
    errors: list[str] = []
    serving_thread_id = threading.get_ident()

    def mount_overlay() -> None:
        run = functools.partial(subprocess.run, cwd=directory, capture_output=True, text=True)
        try:
            run(["mount", "-t", "ramfs", "none", "empty"], check=True)
            run(
                ["mount", "-t", "overlay", "-o", _OVERLAY_OPTIONS, "fidsync", mountpoint],
                check=True,
            )
            on_mounted()
        except subprocess.CalledProcessError as error:
            errors.append(" ".join(error.stderr.split()))
        except OSError as error:
            errors.append(str(error))
            signal.pthread_kill(serving_thread_id, signal.SIGTERM)  # Ends the FUSE session.
        # The overlay then has the only references, so unmounting it ends the FUSE session.
        run(["umount", "--lazy", "empty", "lower"])

    thread = threading.Thread(target=mount_overlay)
    try:
        serve_point(store, view, directory / "lower", thread.start)
    finally:
        if thread.is_alive():
            thread.join()
        if mountpoint.stat().st_dev != original_device:
            subprocess.run(["umount", "--lazy", mountpoint])
    if errors:
        raise MountError(f"cannot mount an overlay with --writable {directory}: {errors[0]}")


def _create_layers(view: View, directory: Path) -> None:
    # `work` is created last, so that an interrupted preparation is repeated.
    if not (directory / "work").exists():
        for name in ("empty", "lower", "upper"):
            (directory / name).mkdir(exist_ok=True)
        # The root of an overlay has the attributes of its upper layer.
        attributes = AttributeWriter(removes_xattrs=True)
        attributes.write_attributes(bytes(directory / "upper"), read_inode(view, ROOT_FID))
        (directory / "work").mkdir()
