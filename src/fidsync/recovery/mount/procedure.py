"""Mounting a recovery point, read-only or under a writable overlay."""

import contextlib
import fcntl
import functools
import logging
import os
import secrets
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from fidsync.encoding import encode_json
from fidsync.errors import ConfigurationError
from fidsync.files import write_file_atomically
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.index import Release
from fidsync.recovery.destination.update import resolve_local_path
from fidsync.recovery.mount.filesystem import PointFileSystem
from fidsync.recovery.mount.links import protect_index
from fidsync.recovery.mount.lower import LowerFileSystem
from fidsync.recovery.mount.overlay import (
    BASE_FILE_NAME,
    INDEX_PATH,
    MOUNT_SOURCE_PREFIX,
    OverlayBase,
    find_overlay_directory,
    read_overlay_base,
)
from fidsync.recovery.mount.session import MountError, serve_file_system
from fidsync.recovery.points.holds import hold_point
from fidsync.recovery.points.point import PointTree, is_rolled_back
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.progress import ignore_warning
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

# `redirect_dir` and `metacopy` let a rename or a chmod copy no data.
_OVERLAY_OPTIONS = "upperdir=upper,workdir=work,redirect_dir=on,metacopy=on"
# The index keeps hard links together. It names each copy by the file handle of the original.
_INDEXED_OPTIONS = f"lowerdir=lower,index=on,{_OVERLAY_OPTIONS}"
# The file handles that an overlay without an index has stored name other files in each mount. The
# kernel ignores them if two lower layers have the same UUID, so `empty` is a ramfs, whose UUID is
# null like that of FUSE.
_UNINDEXED_OPTIONS = f"lowerdir=empty:lower,index=off,{_OVERLAY_OPTIONS}"
_UNMOUNT_POLL_SECONDS = 0.1

logger = logging.getLogger(__name__)


def prepare_mountpoint(
    mountpoint: Path, repository: Repository, overlay_directory: Path | None
) -> None:
    """Create `mountpoint`. The server would deadlock on a hidden directory that it reads."""
    resolved_mountpoint, url = resolve_local_path(mountpoint), repository.store.url
    directories = {
        "repository": None if "://" in url else Path(url),
        "--writable": overlay_directory,
    }
    for description, path in directories.items():
        # A path can also pass through the mountpoint, and leave it by a symlink.
        prefixes = [path, *path.absolute().parents] if path else []
        if any(
            resolve_local_path(prefix).is_relative_to(resolved_mountpoint) for prefix in prefixes
        ):
            raise ConfigurationError(
                f"mountpoint {mountpoint} would hide {description} {path}; choose another directory"
            )
        if path and resolved_mountpoint.is_relative_to(resolve_local_path(path)):
            raise ConfigurationError(f"mountpoint {mountpoint} is inside {description} {path}")
    mountpoint.mkdir(parents=True, exist_ok=True)


def serve_point(
    repository: Repository, view: View, mountpoint: Path, on_mounted: Callable[[], None]
) -> None:
    serve_file_system(PointFileSystem(repository, view, on_mounted), mountpoint)


def prepare_overlay(
    repository: Repository, manifest: Manifest, directory: Path, selector: PointSelector
) -> OverlayBase:
    """Create or reopen an overlay directory, and exempt its point from retention."""
    if os.geteuid() != 0:
        raise ConfigurationError(
            "--writable mounts the kernel's overlay file system; run it as root"
        )
    repository_id, base_path = manifest.repository_id, directory / BASE_FILE_NAME

    def select_point_id() -> int:
        return selector.open_view(repository, manifest, [b"/"], ignore_warning).point_id

    if not base_path.exists():
        point = repository.catalog.find_point(manifest, select_point_id())
        label = f"overlay-{secrets.token_hex(4)}"
        release = Release(manifest.last_point_id, manifest.failback_count)
        base = OverlayBase(
            repository_id, point.point_id, label, point.first_cut_time_ns, release, is_indexed=True
        )
        selector = PointSelector()
        directory.mkdir(0o700, parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise ConfigurationError(f"--writable {directory} is neither empty nor an overlay")
        write_file_atomically(base_path, encode_json(base))
    base = read_overlay_base(directory)
    is_selected = selector.point_id is not None or selector.time_text is not None
    if base.repository_id != repository_id or (is_selected and select_point_id() != base.point_id):
        raise ConfigurationError(
            f"--writable {directory} holds changes to point {base.point_id} of repository "
            f"{base.repository_id}; select that point, or choose an empty directory"
        )
    if is_rolled_back(repository.catalog, manifest, base.point_id, base.first_cut_time_ns):
        raise ConfigurationError(
            f"--writable {directory} holds changes to point {base.point_id}, but the repository "
            "was rolled back to an earlier point; choose an empty directory"
        )
    release = base.release or Release(base.point_id, 0)
    if manifest.promoted and release.is_outdated(manifest) and not is_selected:
        raise ConfigurationError(
            f"--writable {directory} holds changes to point {base.point_id}, from before the last "
            f"failback; choose an empty directory, or pass --point {base.point_id} for that tree"
        )
    hold_point(repository, manifest, base.hold_label, base.point_id, logger.warning)
    return base


def serve_overlay(
    repository: Repository,
    view: View,
    directory: Path,
    mountpoint: Path,
    on_mounted: Callable[[], None],
) -> None:
    """Like `serve_point`, with all changes written to `directory`."""
    mountpoint, directory = mountpoint.resolve(), directory.resolve()
    with _lock_directory(directory):
        _create_layers(view, directory)
        _serve_layers(repository, view, directory, mountpoint, on_mounted)


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    """The kernel refuses a second mount too, but only after this process has changed the index."""
    with (directory / BASE_FILE_NAME).open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise MountError(
                f"--writable {directory} is in use by another `fidsync mount`"
            ) from None
        yield


def _serve_layers(
    repository: Repository,
    view: View,
    directory: Path,
    mountpoint: Path,
    on_mounted: Callable[[], None],
) -> None:
    options = _INDEXED_OPTIONS if read_overlay_base(directory).is_indexed else _UNINDEXED_OPTIONS
    errors: list[str] = []
    original_device = mountpoint.stat().st_dev
    has_ended = threading.Event()
    serving_thread_id = threading.get_ident()

    def mount_overlay() -> None:
        run = functools.partial(subprocess.run, cwd=directory, capture_output=True, text=True)
        try:
            file_system.root_descriptor = os.open(directory / "lower", os.O_PATH)
            run(["mount", "-t", "ramfs", "none", "empty"], check=True)
            source = f"{MOUNT_SOURCE_PREFIX}{directory}"
            with protect_index(directory):
                run(["mount", "-t", "overlay", "-o", options, source, mountpoint], check=True)
            file_system.accepts_lookups.set()
            on_mounted()
        except subprocess.CalledProcessError as error:
            errors.append(" ".join(error.stderr.split()))
        except OSError as error:
            errors.append(str(error))
            signal.pthread_kill(serving_thread_id, signal.SIGTERM)  # Ends the FUSE session.
        file_system.accepts_lookups.set()  # After an error, too.
        run(["umount", "--lazy", "empty", "lower"])
        # The overlay then has the only other references, so its end also ends the FUSE session.
        while not errors and find_overlay_directory(mountpoint) == directory:
            if has_ended.wait(_UNMOUNT_POLL_SECONDS):
                break
        if (descriptor := file_system.root_descriptor) >= 0:
            file_system.root_descriptor = -1
            os.close(descriptor)

    thread = threading.Thread(target=mount_overlay)
    file_system = LowerFileSystem(repository, view, directory, thread.start)
    try:
        serve_file_system(file_system, directory / "lower")
    finally:
        has_ended.set()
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
        root = PointTree(view).resolve_path(b"/").get_inode()
        AttributeWriter([], removes_xattrs=True).write_attributes(bytes(directory / "upper"), root)
        (directory / "work").mkdir()
    # It names the inode of `upper`, so the kernel would refuse a copy of `directory`.
    with contextlib.suppress(OSError):
        os.removexattr(directory / INDEX_PATH, "trusted.overlay.upper")
