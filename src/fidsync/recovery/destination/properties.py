"""Restores layouts, directory striping, project IDs and inode flags.

A layout or a striping can only be given to a new inode. Flags come last, because `immutable` and
`append` forbid the other steps.
"""

import ctypes
import errno
import fcntl
import os
import stat
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fidsync.source.lustre import properties as lustre
from fidsync.source.lustre.agent.llapi import load_library
from fidsync.source.lustre.properties import Properties, Striping

POOL_MAP_VARIABLE = "FIDSYNC_POOL_MAP"  # OLD=NEW pairs with spaces between. Workers inherit it.
LOCKING_FLAGS = lustre.IMMUTABLE_FLAG | lustre.APPEND_FLAG

_LL_IOC_GETOBDCOUNT = 0x800866A8
_LL_IOC_LMV_SET_DEFAULT_STRIPE = 0xC03066F6
_STRIPE_PARAMETERS = struct.Struct("=16xiii4x")  # `llapi_stripe_param`: offset, hash type, count.
_OVERSTRIPING_PATTERN = 0x200
_MIN_RELATIVE_STRIPE_COUNT = 0xFFE0  # Such as "all targets".

T = TypeVar("T")


class TargetCounts(NamedTuple):
    storage: int
    metadata: int


_target_counts: dict[int, TargetCounts | None] = {}  # By device number.


def count_targets(target: int) -> TargetCounts | None:
    """Return None unless the open directory `target` is on Lustre."""
    if (device := os.fstat(target).st_dev) not in _target_counts:
        try:
            replies = [
                fcntl.ioctl(target, _LL_IOC_GETOBDCOUNT, struct.pack("=I4x", k)) for k in (0, 1)
            ]
            _target_counts[device] = TargetCounts(*(struct.unpack("=I4x", r)[0] for r in replies))
        except OSError as error:
            if error.errno not in (errno.ENOTTY, errno.ENOSYS, errno.EINVAL, errno.ENOTSUP):
                raise
            _target_counts[device] = None
    return _target_counts[device]


def map_layout(properties: Properties, counts: TargetCounts) -> bytes:
    """Return the layout for a file system with other pools, and possibly fewer targets."""
    pools = dict(pair.partition("=")[::2] for pair in os.environ.get(POOL_MAP_VARIABLE, "").split())
    components = []
    for item in properties.layout:
        if (
            item.stripe_count < _MIN_RELATIVE_STRIPE_COUNT
            and not item.pattern & _OVERSTRIPING_PATTERN
        ):
            item = replace(item, stripe_count=min(item.stripe_count, counts.storage))
        components.append(replace(item, pool=pools.get(item.pool, item.pool)))
    return lustre.encode_layout(components) if components else b""


def create_file(
    parent: int,
    name: bytes,
    mode: int,
    properties: Properties | None,
    report_refusal: Callable[[str, OSError], None],
) -> int:
    """Create a regular file exclusively, and return a writable descriptor."""
    if not (properties and properties.layout and (counts := count_targets(parent))):
        return os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode, dir_fd=parent)
    os.mknod(name, stat.S_IFREG | mode, dir_fd=parent)  # `open` would give it the default layout.
    try:
        path, layout = get_short_path(parent, name), map_layout(properties, counts)
        os.setxattr(path, lustre.LAYOUT_XATTR, layout, follow_symlinks=False)
    except OSError as error:
        report_refusal("set the layout", error)
    return os.open(name, os.O_WRONLY | os.O_NOFOLLOW, dir_fd=parent)


def create_directory(parent: int, name: bytes, mode: int, properties: Properties | None) -> None:
    """`write_directory_layouts` reports a striping that was refused."""
    if not (properties and (counts := count_targets(parent))):
        os.mkdir(name, mode, dir_fd=parent)
        return
    status, striping = -1, _map_striping(properties.striping, counts)
    if striping.stripe_count > 1:
        parameters = _STRIPE_PARAMETERS.pack(-1, striping.hash_type, striping.stripe_count)
        buffer = ctypes.create_string_buffer(parameters)
        status = load_library().llapi_dir_create(get_short_path(parent, name), mode, buffer)
    if status:
        os.mkdir(name, mode, dir_fd=parent)
    if properties.flags & lustre.PROJECT_INHERIT_FLAG:  # For symlinks without properties.
        # The last step repeats this, and reports a refusal.
        with suppress(OSError), open_inode(get_short_path(parent, name)) as descriptor:
            lustre.write_project_id(descriptor, properties.project_id)
            set_flags(descriptor, lustre.PROJECT_INHERIT_FLAG)


def write_directory_layouts(descriptor: int, properties: Properties) -> None:
    """Set the defaults for new children. Existing ones were created without them."""
    if not (counts := count_targets(descriptor)):
        return
    current = lustre.read_properties(descriptor, is_directory=True)
    if properties.layout or current.layout:
        os.setxattr(descriptor, lustre.LAYOUT_XATTR, map_layout(properties, counts))
    if properties.default_striping != current.default_striping:
        value = lustre.encode_striping(_map_striping(properties.default_striping, counts))
        fcntl.ioctl(descriptor, _LL_IOC_LMV_SET_DEFAULT_STRIPE, value)
    if _map_striping(properties.striping, counts).stripe_count > 1 and not current.striping:
        raise OSError(errno.EINVAL, "the directory is not striped; use `lfs migrate -m`")


def set_flags(descriptor: int, flags: int) -> None:
    current_flags = lustre.read_flags(descriptor)
    if changed_flags := (current_flags ^ flags) & lustre.REPLICATED_FLAGS:
        lustre.write_flags(descriptor, current_flags ^ changed_flags)


def clear_flags(descriptor: int, flags: int = LOCKING_FLAGS) -> int | None:
    """Return the previous flags, or None if nothing was changed."""
    with suppress(OSError):  # The operation that they forbid reports the error.
        if (current_flags := lustre.read_flags(descriptor)) & flags:
            lustre.write_flags(descriptor, current_flags & ~flags)
            return current_flags
    return None


def call_despite_flags(
    call: Callable[[], T], targets: Iterable[int | bytes], *, restores_flags: bool = False
) -> T:
    """If flags of `targets` forbid `call`, clear them and repeat it.

    A directory whose project ID is inherited refuses a link to an inode of another project.
    """
    try:
        return call()
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.EACCES, errno.EXDEV):
            raise
    with ExitStack() as stack:
        for target in targets:
            with suppress(OSError):
                descriptor = stack.enter_context(open_inode(target))
                flags = clear_flags(descriptor, LOCKING_FLAGS | lustre.PROJECT_INHERIT_FLAG)
                if flags and restores_flags:
                    stack.callback(lustre.write_flags, descriptor, flags)
        return call()


@contextmanager
def open_inode(target: int | bytes) -> Iterator[int]:
    """Yield a descriptor for ioctls. Opening a special file would have side effects."""
    with ExitStack() as stack:
        if isinstance(target, bytes):
            stack.callback(os.close, handle := os.open(target, os.O_PATH | os.O_NOFOLLOW))
            if stat.S_IFMT(os.fstat(handle).st_mode) not in (stat.S_IFREG, stat.S_IFDIR):
                raise OSError(errno.ENOTSUP, os.strerror(errno.ENOTSUP))
            stack.callback(os.close, target := os.open(f"/proc/self/fd/{handle}", os.O_RDONLY))
        yield target


def _map_striping(striping: Striping | None, counts: TargetCounts) -> Striping:
    """A count of 0 removes a default striping."""
    striping = striping or Striping(0, 0)
    return replace(striping, stripe_count=min(striping.stripe_count, counts.metadata))


def get_short_path(directory: int, name: bytes) -> bytes:
    """Return a path for the calls that take no directory descriptor."""
    return b"/proc/self/fd/%d/%s" % (directory, name or b".")
