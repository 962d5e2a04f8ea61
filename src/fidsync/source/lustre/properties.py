"""What a Lustre inode has besides `stat` and its portable extended attributes.

It is replicated as one more extended attribute, in JSON. Layouts name no object or target, so few
distinct values exist, and they are valid on another file system.
"""

import fcntl
import functools
import os
import struct

import msgspec

from fidsync.encoding import decode_json
from fidsync.source.lustre.agent.llapi import is_foreign

PROPERTIES_XATTR = b"trusted.fidsync.properties"
LAYOUT_XATTR = "lustre.lov"

IMMUTABLE_FLAG, APPEND_FLAG, PROJECT_INHERIT_FLAG = 0x10, 0x20, 0x20000000
# The others are sync, nodump, noatime and dirsync.
REPLICATED_FLAGS = IMMUTABLE_FLAG | APPEND_FLAG | PROJECT_INHERIT_FLAG | 0x8 | 0x40 | 0x80 | 0x10000

# These describe where Lustre stores the inode, and are meaningless on another file system.
_INTERNAL_NAMES = "dataver dmv hsm lfsck_ns link lma lmv lov projid som version"
_INTERNAL_XATTRS = {f"trusted.{name}" for name in _INTERNAL_NAMES.split()}

_FS_IOC_GETFLAGS, _FS_IOC_SETFLAGS = 0x80086601, 0x40086602
_FS_IOC_FSGETXATTR, _FS_IOC_FSSETXATTR = 0x801C581F, 0x401C5820
_FLAGS = struct.Struct("=I4x")
_PROJECT = struct.Struct("=12sI12s")  # `fsxattr`, around `fsx_projid`.
_LL_IOC_PROJECT, _PROJECT_SET, _PROJECT_GET = 0x411066FD, 1, 2
_NAMED_PROJECT = struct.Struct("=II8x256s")  # `lu_project`: the operation, the ID and a name.

_PLAIN_MAGIC, _POOL_MAGIC, _SPECIFIC_MAGIC = 0x0BD10BD0, 0x0BD30BD0, 0x0BD50BD0
_COMPOSITE_MAGIC = 0x0BD60BD0
_PLAIN = struct.Struct("=II16xIHH")  # `lov_user_md_v1`. A pool name can follow.
_POOL = struct.Struct("=15sx")
_COMPOSITE = struct.Struct("=II6xHH14x")  # `lov_comp_md_v1`
_ENTRY = struct.Struct("=IIqqII4xQBB2x")  # `lov_comp_md_entry_v1`
_STRIPING = struct.Struct("=IiiI4xBB26x")  # `lmv_user_md_v1`, which begins as `lmv_mds_md_v1` does.
_STRIPING_MAGIC = 0x0CD30CD0
_ANY_TARGET = 0xFFFF
_TYPE_MASK = 0xFFFF  # Of a pattern or a hash type. The other bits are states.
_COMPONENT_FLAGS = 0xC6  # Preferred, extension and parity. The others are states.
_PARITY_FLAG, _LINK_ID_FLAG = 0x80, 0x40000000
_LINK_ID_SHIFT = 48  # In `lcme_time_and_id`.
_PARITY_COUNT_MASK = 0xF  # The other bits are a version, which the server chooses.


class Component(msgspec.Struct, frozen=True, omit_defaults=True):
    stripe_count: int = 1
    stripe_size: int = 1 << 20
    pattern: int = 1
    pool: str = ""
    start: int = 0  # Each mirror starts at 0.
    end: int = -1
    flags: int = 0
    # For erasure coding. A data component and its parity component have the same `link_id`.
    data_stripe_count: int = 0
    parity_stripe_count: int = 0
    link_id: int = 0


class Striping(msgspec.Struct, frozen=True, omit_defaults=True):
    """Of a directory over metadata targets."""

    stripe_count: int
    hash_type: int
    max_inherit: int = 0
    max_inherit_round_robin: int = 0


class Properties(msgspec.Struct, frozen=True, omit_defaults=True):
    flags: int = 0  # As for `chattr`.
    project_id: int = 0
    layout: tuple[Component, ...] = ()  # For a directory, the default of its new files.
    striping: Striping | None = None
    default_striping: Striping | None = None


@functools.lru_cache(maxsize=1024)
def decode_properties(value: bytes) -> Properties:
    return decode_json(value, Properties, PROPERTIES_XATTR.decode())


def encode_properties(properties: Properties) -> bytes:
    return msgspec.json.encode(properties)


def is_portable_xattr(name: str) -> bool:
    is_internal = name in _INTERNAL_XATTRS or name.startswith("lustre.")
    return not is_internal and name != PROPERTIES_XATTR.decode()


def read_properties(descriptor: int, is_directory: bool) -> Properties:
    """Read an open regular file or directory of Lustre. Only the flags cost a call to a server."""
    names = os.listxattr(descriptor)
    # A directory without a default layout of its own reports that of the root.
    has_layout = LAYOUT_XATTR in names and (not is_directory or "trusted.lov" in names)
    striping, default_striping = (
        decode_striping(os.getxattr(descriptor, name)) if name in names else None
        for name in ("trusted.lmv", "trusted.dmv")
    )
    return Properties(
        read_flags(descriptor) & REPLICATED_FLAGS,
        _read_project(descriptor)[1],  # A foreign directory has no `trusted.projid`.
        decode_layout(os.getxattr(descriptor, LAYOUT_XATTR)) if has_layout else (),
        striping,
        default_striping,
    )


def read_flags(descriptor: int) -> int:
    return int(_FLAGS.unpack(fcntl.ioctl(descriptor, _FS_IOC_GETFLAGS, bytes(_FLAGS.size)))[0])


def write_flags(descriptor: int, flags: int) -> None:
    fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, _FLAGS.pack(flags))


def _read_project(descriptor: int) -> tuple[bytes, int, bytes]:
    return _PROJECT.unpack(fcntl.ioctl(descriptor, _FS_IOC_FSGETXATTR, bytes(_PROJECT.size)))


def write_project_id(descriptor: int, project_id: int) -> None:
    prefix, current_id, suffix = _read_project(descriptor)
    if current_id != project_id:
        fcntl.ioctl(descriptor, _FS_IOC_FSSETXATTR, _PROJECT.pack(prefix, project_id, suffix))


def read_special_properties(path: bytes) -> Properties:
    """Read a symlink or special file of Lustre, which cannot be opened for an ioctl."""
    return Properties(project_id=_call_project_ioctl(path, _PROJECT_GET, 0))


def write_special_project_id(path: bytes, project_id: int) -> None:
    if read_special_properties(path).project_id != project_id:
        _call_project_ioctl(path, _PROJECT_SET, project_id)


def _call_project_ioctl(path: bytes, operation: int, project_id: int) -> int:
    parent_path, name = os.path.split(path)
    descriptor = os.open(parent_path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        request = _NAMED_PROJECT.pack(operation, project_id, name)
        return int(_NAMED_PROJECT.unpack(fcntl.ioctl(descriptor, _LL_IOC_PROJECT, request))[1])
    finally:
        os.close(descriptor)


def decode_layout(value: bytes) -> tuple[Component, ...]:
    """Return no components for a foreign layout."""
    entries = [(0, 0, 0, -1, 0, 0, 0, 0, 0)]
    if struct.unpack_from("=I", value)[0] == _COMPOSITE_MAGIC:
        *_, entry_count, _ = _COMPOSITE.unpack_from(value)
        entries = list(_ENTRY.iter_unpack(value[_COMPOSITE.size :][: entry_count * _ENTRY.size]))
    components = []
    for component_id, flags, start, end, offset, _, link, data_count, parity_count in entries:
        [magic] = struct.unpack_from("=I", value, offset)
        if magic not in (_PLAIN_MAGIC, _POOL_MAGIC, _SPECIFIC_MAGIC):
            continue
        _, pattern, stripe_size, stripe_count, _ = _PLAIN.unpack_from(value, offset)
        [pool] = [b""] if magic == _PLAIN_MAGIC else _POOL.unpack_from(value, offset + _PLAIN.size)
        link_id = link >> _LINK_ID_SHIFT
        if link_id and not flags & (_PARITY_FLAG | _LINK_ID_FLAG):
            link_id = component_id >> 16  # In a file, each of the two names the other's mirror.
        component = Component(
            stripe_count,
            stripe_size,
            pattern & _TYPE_MASK,
            pool.partition(b"\0")[0].decode("latin-1"),
            start,
            end,
            flags & _COMPONENT_FLAGS,
            data_count,
            parity_count & _PARITY_COUNT_MASK,
            link_id,
        )
        components.append(component)
    return tuple(components)


def encode_layout(components: list[Component]) -> bytes:
    """Return a value for `LAYOUT_XATTR` that lets the server choose the targets."""
    parts = [
        _PLAIN.pack(_POOL_MAGIC, item.pattern, item.stripe_size, item.stripe_count, _ANY_TARGET)
        + _POOL.pack(item.pool.encode("latin-1", "replace"))
        for item in components
    ]
    if len(components) == 1 and components[0].end == -1:
        return parts[0]
    offset, entries = _COMPOSITE.size + len(components) * _ENTRY.size, []
    for item, part in zip(components, parts, strict=True):
        flags = item.flags | (_LINK_ID_FLAG if item.link_id else 0)
        coding = item.link_id << _LINK_ID_SHIFT, item.data_stripe_count, item.parity_stripe_count
        entries.append(_ENTRY.pack(0, flags, item.start, item.end, offset, len(part), *coding))
        offset += len(part)
    ends = [item.end for item in components]
    # A self-extending mirror can begin with an empty component.
    added_mirror_count = sum(
        b.start == 0 != end for b, end in zip(components[1:], ends, strict=False)
    )
    header = _COMPOSITE.pack(_COMPOSITE_MAGIC, offset, len(components), added_mirror_count)
    return b"".join([header, *entries, *parts])


def encode_target_layout(index: int) -> bytes:
    """Return a layout with one stripe, on the OST `index` if that accepts new objects."""
    return _PLAIN.pack(_PLAIN_MAGIC, 1, 1 << 20, 1, index)


def decode_striping(value: bytes) -> Striping | None:
    if is_foreign(value):
        return None
    magic, stripe_count, _, hash_type, *depths = _STRIPING.unpack_from(value.ljust(_STRIPING.size))
    return Striping(
        stripe_count, hash_type & _TYPE_MASK, *depths if magic == _STRIPING_MAGIC else ()
    )


def encode_striping(striping: Striping) -> bytes:
    stripe_count, *fields = msgspec.structs.astuple(striping)
    return _STRIPING.pack(_STRIPING_MAGIC, stripe_count, -1, *fields)
