"""The reference model: the tree that a sequence of client operations must produce.

It shares no code with the simulator or the replicator. Paths are bytes decoded as Latin-1, which
keeps any name readable in JSON.
"""

import dataclasses
import enum
import fnmatch
import hashlib
import posixpath
import random
import stat

import msgspec

CHECKED_ROOT = "/checked"
STRIPE_BYTES = 1 << 20  # Writes and truncations are atomic only within one stripe.
# `utime` sets times below this. A larger time came from a clock, and is represented as None.
MAX_EXPLICIT_TIME_NS = 1 << 50
ZERO_PAGE = bytes(16 << 10)


class Operation(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    path: str = ""
    target: str = ""  # New path, symlink target or xattr name.
    handle_id: int = 0
    offset: int = 0
    length: int = 0
    value: int = 0  # Mode, owner, time, xattr value or data seed.
    shard_index: int | None = None  # Of a new directory.


class Omission(enum.StrEnum):
    """What a point does not report as exact. An inode includes everything below it."""

    PENDING_DATA = enum.auto()
    PENDING_INODE = enum.auto()
    EXCLUDED_DATA = enum.auto()
    DAMAGED_DATA = enum.auto()
    DAMAGED_INODE = enum.auto()


PENDING_OMISSIONS = {Omission.PENDING_DATA, Omission.PENDING_INODE}
DAMAGE_OMISSIONS = {Omission.DAMAGED_DATA, Omission.DAMAGED_INODE}
INODE_OMISSIONS = {Omission.PENDING_INODE, Omission.DAMAGED_INODE}


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """What is compared at each path."""

    fid: int
    mode: int = 0
    owner: tuple[int, int] = (0, 0)
    link_count: int = 0  # 0 for a directory.
    mtime_ns: int | None = None
    size: int = 0  # 0 unless a regular file.
    stripe_hashes: tuple[str, ...] = ()
    symlink_target: str = ""
    xattrs: dict[str, str] = {}
    omission: Omission | None = None

    def omit_fields(self, omission):
        if omission in INODE_OMISSIONS:
            return Entry(self.fid, omission=omission)
        return msgspec.structs.replace(self, stripe_hashes=(), omission=omission)


def apply_omissions(tree, point_tree, omissions=frozenset(Omission)):
    """Return `tree` without what `point_tree` omits for one of the reasons in `omissions`."""
    omitted = {path: e.omission for path, e in point_tree.items() if e.omission in omissions}
    prefixes = tuple(f"{path}/" for path in omitted if omitted[path] in INODE_OMISSIONS)
    return {
        path: entry.omit_fields(omitted[path]) if path in omitted else entry
        for path, entry in tree.items()
        if not path.startswith(prefixes)
    }


def is_excluded(path, patterns):
    """Implement the subset of gitignore syntax without negation and trailing slashes."""

    def match_prefix(globs, names):
        if not globs or not names:
            return not globs
        if globs[0] == "**":
            return match_prefix(globs[1:], names) or match_prefix(globs, names[1:])
        return fnmatch.fnmatchcase(names[0], globs[0]) and match_prefix(globs[1:], names[1:])

    anchored = (pattern if "/" in pattern else f"/**/{pattern}" for pattern in patterns)
    return any(match_prefix(pattern.split("/"), path.split("/")) for pattern in anchored)


def list_excluded_fids(tree, patterns):
    """A file is included if any of its links is."""
    included_fids = {entry.fid for path, entry in tree.items() if not is_excluded(path, patterns)}
    return {entry.fid for entry in tree.values()} - included_fids


def get_client_name(path):
    """Return the owner of `path`, or None for a directory that the clients share."""
    components = path.split("/")
    return components[3].partition("-")[0] if len(components) > 3 else None


def encode_path(path):
    return path.encode("latin-1")


def decode_path(path):
    return path.decode("latin-1")


def generate_data(operation):
    return random.Random(operation.value).randbytes(operation.length)


def hash_stripe(data):
    """Ignore trailing zeros, so that a hole equals zeros. The size is compared separately."""
    while len(data) > len(ZERO_PAGE) and data.endswith(ZERO_PAGE):  # `rstrip` is much slower.
        del data[-len(ZERO_PAGE) :]
    data = data.rstrip(b"\0")
    return hashlib.sha1(data).hexdigest()[:16] if data else ""


def hash_stripes(data):
    offsets = range(0, len(data), STRIPE_BYTES)
    return tuple(hash_stripe(bytearray(data[offset : offset + STRIPE_BYTES])) for offset in offsets)


def normalize_time(time_ns):
    return time_ns if time_ns < MAX_EXPLICIT_TIME_NS else None


@dataclasses.dataclass
class Inode:
    fid: int
    mode: int
    symlink_target: str = ""
    owner: tuple[int, int] = (0, 0)
    link_count: int = 0
    mtime_ns: int | None = None
    data: bytearray = dataclasses.field(default_factory=bytearray)
    stripe_hashes: tuple[str, ...] | None = None  # Computed on demand.
    xattrs: dict[str, str] = dataclasses.field(default_factory=dict)

    def create_entry(self):
        if self.stripe_hashes is None:
            self.stripe_hashes = hash_stripes(self.data)
        return Entry(
            fid=self.fid,
            mode=self.mode,
            owner=self.owner,
            link_count=0 if stat.S_ISDIR(self.mode) else self.link_count,
            mtime_ns=self.mtime_ns,
            size=len(self.data),
            stripe_hashes=self.stripe_hashes,
            symlink_target=self.symlink_target,
            xattrs=dict(self.xattrs),
        )

    def resize_data(self, size):
        del self.data[size:]
        self.data.extend(bytes(size - len(self.data)))
        self.mtime_ns = self.stripe_hashes = None


class Model:
    """The files of one client."""

    def __init__(self):
        self.inodes = {}  # By path.
        self.open_inodes = {}  # By handle ID.

    def create_tree(self):
        return {path: inode.create_entry() for path, inode in self.inodes.items()}

    def apply_operation(self, operation, created_fid):
        path, target, value = operation.path, operation.target, operation.value
        inode = self.inodes.get(path) or self.open_inodes.get(operation.handle_id)
        match operation.name:
            case "mkdir":
                self._add_link(path, Inode(created_fid, stat.S_IFDIR | value))
            case "symlink":
                self._add_link(path, Inode(created_fid, stat.S_IFLNK | 0o777, target))
            case "create":
                self._add_link(path, Inode(created_fid, stat.S_IFREG | value))
                self.open_inodes[operation.handle_id] = self.inodes[path]
            case "link":
                self._add_link(target, inode)
            case "unlink" | "rmdir":
                self._remove_link(path)
            case "rename":
                self._rename_path(path, target)
            case "open":
                self.open_inodes[operation.handle_id] = inode
            case "close":
                del self.open_inodes[operation.handle_id]
            case "write":
                end_offset = operation.offset + operation.length
                inode.resize_data(max(end_offset, len(inode.data)))
                inode.data[operation.offset : end_offset] = generate_data(operation)
            case "truncate":
                inode.resize_data(operation.length)
            case "chmod":
                inode.mode = stat.S_IFMT(inode.mode) | value
            case "chown":
                inode.owner = (value, value + 1)
            case "utime":
                inode.mtime_ns = value
            case "setxattr":
                inode.xattrs[target] = str(value)
            case "removexattr":
                del inode.xattrs[target]
            case _:
                raise ValueError(f"unknown operation {operation}")

    def _add_link(self, path, inode):
        self.inodes[path] = inode
        inode.link_count += 1
        self._update_parent_time(path)

    def _remove_link(self, path):
        self.inodes.pop(path).link_count -= 1
        self._update_parent_time(path)

    def _update_parent_time(self, path):
        if parent := self.inodes.get(posixpath.dirname(path)):
            parent.mtime_ns = None

    def _rename_path(self, path, target):
        inode = self.inodes[path]
        if self.inodes.get(target) is inode:
            return
        if target in self.inodes:
            self._remove_link(target)
        self._remove_link(path)
        self._add_link(target, inode)
        for descendant in [other for other in self.inodes if other.startswith(path + "/")]:
            self.inodes[target + descendant.removeprefix(path)] = self.inodes.pop(descendant)
