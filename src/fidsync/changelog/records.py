"""Layout of Lustre's `changelog_rec`, and its encoder.

A record is a 64-byte header, the extensions that its flags announce, and the name. Records are
concatenated without padding. A rename's name is `new_name NUL old_name`.
"""

import enum
import struct

from fidsync.changelog.fid import OBJECT_ID_BITS


class RecordType(enum.IntEnum):
    MARK = 0
    CREATE = 1
    MKDIR = 2
    HARDLINK = 3
    SOFTLINK = 4
    MKNOD = 5
    UNLINK = 6
    RMDIR = 7
    RENAME = 8
    OPEN = 10
    CLOSE = 11
    LAYOUT = 12
    TRUNC = 13
    SETATTR = 14
    SETXATTR = 15
    HSM = 16
    MTIME = 17
    CTIME = 18
    ATIME = 19
    MIGRATE = 20
    FLRW = 21
    RESYNC = 22
    GETXATTR = 23
    DN_OPEN = 24


HEADER_BYTES = 64

# The low 12 bits of cr_flags depend on the type.
CLF_TYPE_MASK = 0xFFF
CLF_LAST_LINK = 0x1  # UNLINK, RMDIR, RENAME: the target lost its last link.
CLF_OPEN_WRITE = 0x2  # OPEN, CLOSE
CLF_OPEN_TRUNCATE = 0x200
CLF_OPEN_APPEND = 0x400

CLF_VERSION = 0x1000
CLF_RENAME = 0x2000
CLF_JOBID = 0x4000
CLF_EXTRA_FLAGS = 0x8000
EXTENSION_BYTES = {CLF_RENAME: 32, CLF_JOBID: 32, CLF_EXTRA_FLAGS: 8}

CLFE_UIDGID = 0x1
CLFE_NID = 0x2
CLFE_OPEN = 0x4
CLFE_XATTR = 0x8
EXTRA_EXTENSION_BYTES = {CLFE_UIDGID: 16, CLFE_NID: 24, CLFE_OPEN: 4, CLFE_XATTR: 256}

_OBJECT_ID_MASK = (1 << OBJECT_ID_BITS) - 1
_HEADER = struct.Struct("<HHIQ8xQQQQQ")
_RENAME_EXTENSION = struct.Struct("<QQQQ")
_CALLER_EXTENSIONS = struct.Struct("<QQQ24x")


def encode_record(
    record_type: int,
    index: int,
    time_ns: int,
    fid: int,
    parent_fid: int = 0,
    name: bytes = b"",
    flags: int = 0,
    source: tuple[int, int, bytes] | None = None,
    xattr_name: bytes | None = None,
    uid: int = 0,
    gid: int = 0,
) -> bytes:
    """Encode one record with the extensions that Lustre writes by default.

    `source` is the FID, the old parent FID and the old name of a renamed object. `fid` is then
    the overwritten object, or 0.
    """
    extra_flags = CLFE_UIDGID | CLFE_NID
    if xattr_name is None:
        extensions = _CALLER_EXTENSIONS.pack(extra_flags, uid, gid)
    else:
        extensions = _CALLER_EXTENSIONS.pack(extra_flags | CLFE_XATTR, uid, gid)
        extensions += xattr_name.ljust(EXTRA_EXTENSION_BYTES[CLFE_XATTR], b"\0")
    if source is None:
        flags |= CLF_EXTRA_FLAGS | CLF_VERSION
    else:
        source_fid, source_parent_fid, source_name = source
        flags |= CLF_EXTRA_FLAGS | CLF_RENAME
        name += b"\0" + source_name
        source_fids = _RENAME_EXTENSION.pack(
            source_fid >> OBJECT_ID_BITS,
            source_fid & _OBJECT_ID_MASK,
            source_parent_fid >> OBJECT_ID_BITS,
            source_parent_fid & _OBJECT_ID_MASK,
        )
        extensions = source_fids + extensions
    seconds, nanoseconds = divmod(time_ns, 1_000_000_000)
    header = _HEADER.pack(
        len(name),
        flags,
        record_type,
        index,
        seconds << 30 | nanoseconds,
        fid >> OBJECT_ID_BITS,
        fid & _OBJECT_ID_MASK,
        parent_fid >> OBJECT_ID_BITS,
        parent_fid & _OBJECT_ID_MASK,
    )
    return header + extensions + name
