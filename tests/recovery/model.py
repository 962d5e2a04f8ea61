"""A file system in dictionaries, which publishes its changes as recovery points."""

import copy
import dataclasses
import functools
import hashlib
import os
import random
import stat
import struct
from collections import Counter

import msgspec
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.ranges import split_ranges, subtract_ranges
from fidsync.patterns import Matcher, compile_patterns
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES, PARENTS, PENDING
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.repository.model import Window
from tests.support.trees import add_first_links

NAMES = [b"a", b"b", b"c", b"new\nline", b"\xff\xfe"]


def encode_acl(text):
    """Encode entries such as "u::7 u:1234:6 g::5 m::5 o::5"."""
    tags, data = {"u": 0x01, "g": 0x04, "m": 0x10, "o": 0x20}, struct.pack("<I", 2)
    for tag, name, bits in (entry.split(":") for entry in text.split()):
        data += struct.pack("<HHi", tags[tag] << bool(name), int(bits), int(name or -1))
    return data


ACL_755 = encode_acl("u::7 u:1234:6 g::5 m::5 o::5")


@dataclasses.dataclass
class Node:
    mode: int
    uid: int = dataclasses.field(default_factory=os.geteuid)
    gid: int = dataclasses.field(default_factory=os.getegid)
    link_count: int = 1
    size: int = 0
    device: int = 0
    atime_ns: int = 1
    mtime_ns: int = 1_700_000_000_123_456_789
    ctime_ns: int = 1
    data_version: int | None = 0
    symlink_target: bytes | None = None
    xattrs: dict = dataclasses.field(default_factory=dict)
    chunks: dict = dataclasses.field(default_factory=dict)  # Offset to data.

    def write_chunk(self, index, data):
        """Replace a whole block."""
        self.punch_hole(index * BLOCK_BYTES, BLOCK_BYTES)
        self.write_extent(index * BLOCK_BYTES, data)

    def write_extent(self, offset, data):
        data = data[: BLOCK_BYTES - offset % BLOCK_BYTES]  # No row crosses a block boundary.
        self.punch_hole(offset, len(data))
        self.chunks[offset] = data
        self.size = max(self.size, offset + len(data))

    def punch_hole(self, start, length):
        parts = {}
        for offset, data in sorted(self.chunks.items()):
            tail_offset = max(offset, start + length)
            head, tail = data[: max(start - offset, 0)], data[tail_offset - offset :]
            parts |= {key: part for key, part in [(offset, head), (tail_offset, tail)] if part}
        self.chunks = parts
        self.data_version += 1

    def truncate(self, size):
        chunks = self.chunks.items()
        self.chunks = {offset: data[: size - offset] for offset, data in chunks if offset < size}
        self.size = size
        self.data_version += 1


class Model:
    def __init__(self, repository, seed=0):
        self.repository = repository
        self.random = random.Random(seed)
        self.nodes = {ROOT_FID: Node(stat.S_IFDIR | 0o755)}
        self.entries = {}  # (parent FID, name) to FID.
        self.exclude_patterns = []
        self.pending = {}  # FID to length. A length of 0 means that the inode is pending too.
        self.unavailable_servers = []
        self._published_pending = {}
        self._last_fid = ROOT_FID
        self._published_nodes, self._published_entries = {}, {}

    def __getitem__(self, path):
        return self.nodes[self.resolve_path(path)]

    def resolve_path(self, path):
        return self.entries[self.get_key(path)] if path else ROOT_FID

    def get_key(self, path):
        parent, _, name = os.fsencode(path).rpartition(b"/")
        return self.resolve_path(parent), name

    def add_node(self, key, node):
        self._last_fid += 1
        self.entries[key], self.nodes[self._last_fid] = self._last_fid, node
        return self._last_fid

    def add_directory(self, path, mode=0o755, **fields):
        return self.add_node(self.get_key(path), Node(stat.S_IFDIR | mode, **fields))

    def add_file(self, path, data=b"", mode=0o644, **fields):
        node = Node(stat.S_IFREG | mode, **fields)
        for offset in range(0, len(data), BLOCK_BYTES):
            node.write_chunk(offset // BLOCK_BYTES, data[offset : offset + BLOCK_BYTES])
        return self.add_node(self.get_key(path), node)

    def link(self, path, new_path):
        self.entries[self.get_key(new_path)] = self.resolve_path(path)

    def unlink(self, path):
        del self.entries[self.get_key(path)]

    def rename(self, path, new_path):
        self.link(path, new_path)
        self.unlink(path)

    def add_sample_tree(self):
        self.add_directory("run", xattrs={b"system.posix_acl_default": ACL_755})
        self.add_directory("run/read-only", 0o555, xattrs={b"user.\xfe": b"\x00\xff"})
        self.add_file("run/read-only/data", b"frozen", 0o444, xattrs={b"user.model": b"v1"})
        self.add_file("run/output", self.random.randbytes(2 * BLOCK_BYTES + 5))
        self.add_file(
            "run/tool", b"#!/bin/sh", 0o4755, xattrs={b"system.posix_acl_access": ACL_755}
        )
        self["run/output"].write_extent(1000, b"header")
        self["run/output"].punch_hole(BLOCK_BYTES + 7, 9000)
        self["run/output"].write_extent(self["run/output"].size, b"appended")
        self.add_file(b"\xff new\nline \x1b[31m")
        self.add_file("sparse", size=5 * BLOCK_BYTES)
        self["sparse"].write_chunk(3, bytes(500_000) + b"data" + bytes(500_000))
        self.add_node((ROOT_FID, b"symlink"), Node(stat.S_IFLNK | 0o777, symlink_target=b"../\xff"))
        self.add_node((ROOT_FID, b"fifo"), Node(stat.S_IFIFO | 0o620))
        self.link("run/output", "hard-link")
        self.link("symlink", "run/symlink")
        if os.geteuid() == 0:
            self.add_node((ROOT_FID, b"null"), Node(stat.S_IFCHR | 0o666, device=os.makedev(1, 3)))
            self["run/tool"].uid = self["symlink"].uid = self["run"].gid = 1234

    def mutate_randomly(self, count):
        for _ in range(count):
            self._mutate_once()

    def publish(self, time_ns=0):
        """Drop unlinked inodes, publish the changes, and return the point ID."""
        link_counts = Counter([ROOT_FID, *self.entries.values()])
        self.nodes = {fid: node for fid, node in self.nodes.items() if link_counts[fid]}
        for fid, node in self.nodes.items():
            node.link_count = link_counts[fid]
        return self.publish_verbatim(time_ns)

    def publish_verbatim(self, time_ns=0):
        excluded = BitMap64(fid for fid, node in self.nodes.items() if node.data_version is None)
        window = Window(self.repository, time_ns=time_ns, excluded_fids=excluded)
        if self.unavailable_servers:
            cut = replace(window.plan.cut, unavailable_servers=self.unavailable_servers)
            window = Window(self.repository, cut=cut, excluded_fids=excluded)
        window.rows |= {PARENTS: {}, PENDING: {}}
        for fid in self._published_pending.keys() - self.pending.keys():
            window.add_row(PENDING, (fid, 0, 0), deleted=True, resets_file=False)
        for fid, length in self.pending.items() - self._published_pending.items():
            window.add_row(PENDING, (fid, 0, 0), length=length, deleted=False, resets_file=False)
        for key, fid in self._published_entries.items() - self.entries.items():
            window.add_row(ENTRIES, key, fid=fid, deleted=True)
        for key, fid in self.entries.items() - self._published_entries.items():
            window.add_row(ENTRIES, key, fid=fid, deleted=False)
            window.add_row(PARENTS, (fid, *key), deleted=False)
        for fid in self._published_nodes.keys() - self.nodes.keys():
            window.add_row(INODES, (fid,), deleted=True)
            window.set_chunk(fid, 0, None, resets_file=True)
        for fid, node in self.nodes.items():
            if node != (old := self._published_nodes.get(fid, Node(0))):
                fields = {name: value for name, value in vars(node).items() if name != "chunks"}
                fields["xattrs"] = msgspec.msgpack.encode(node.xattrs) if node.xattrs else None
                window.add_row(INODES, (fid,), deleted=False, **fields)
                _add_chunk_rows(window, fid, old.chunks, node.chunks)
        window.publish(unread_fids=BitMap64(self.pending), exclude_patterns=self.exclude_patterns)
        self._published_pending = dict(self.pending)
        self._published_nodes, self._published_entries = copy.deepcopy(self.nodes), {**self.entries}
        return window.point_id

    def begin_epoch(self):
        """Return an empty model whose FIDs collide with this one's."""
        epoch = self.repository.promote_backup().epoch
        self.repository.begin_epoch(f"source{epoch + 1}", "fidsync")
        return Model(self.repository, self.random.random())

    def prune_points(self, *point_ids):
        remove_points = self.repository.catalog.remove_points
        self.repository.chain.commit(lambda manifest: remove_points(manifest, BitMap64(point_ids)))

    def list_paths(self, root_fid=ROOT_FID):
        """Return a dict from relative path to FID."""
        paths, stack = {b".": root_fid}, [(b"", root_fid)]
        while stack:
            prefix, directory_fid = stack.pop()
            for (parent_fid, name), fid in self.entries.items():
                if parent_fid == directory_fid:
                    paths[prefix + name] = fid
                    if stat.S_ISDIR(self.nodes[fid].mode):
                        stack.append((prefix + name + b"/", fid))
        return paths

    def describe_tree(self, path=""):
        """Return the subtree in the format of `read_tree`."""
        paths = self.list_paths(self.resolve_path(path))
        paths = {
            name: fid
            for name, fid in paths.items()
            if not self._is_excluded(os.path.join(os.fsencode(path), name), self.nodes[fid])
        }
        tree = {path: _describe_node(self.nodes[fid]) for path, fid in paths.items()}
        return add_first_links(tree, paths)

    def _is_excluded(self, path, node):
        *directories, name = path.split(b"/")
        matcher = compile_patterns(self.exclude_patterns)
        matcher = functools.reduce(Matcher.enter_directory, directories, matcher)
        return name != b"." and matcher.matches_name(name, stat.S_ISDIR(node.mode))

    def _mutate_once(self):
        choose = self.random.choice
        fids = list(self.list_paths().values())
        directory_fids = [fid for fid in fids if stat.S_ISDIR(self.nodes[fid].mode)]
        new_key = choose(directory_fids), choose(NAMES)
        key, fid = choose(list(self.entries.items()) or [(None, ROOT_FID)])
        node = self.nodes[fid]
        actions = {"create": 6, "rename": 5, "link": 2, "remove": 1, "write": 5, "setattr": 2}
        actions["patch"] = 5
        match self.random.choices(list(actions), actions.values())[0]:
            case "create" if new_key not in self.entries:
                file = Node(stat.S_IFREG | 0o644, size=8, chunks={0: self.random.randbytes(8)})
                symlink = Node(stat.S_IFLNK | 0o777, symlink_target=choose(NAMES))
                self.add_node(new_key, choose([symlink, *2 * [Node(stat.S_IFDIR | 0o755), file]]))
            case "rename" if key:
                self._exchange_entries(key, new_key)
            case "link" if {fid, self.entries.get(new_key)}.isdisjoint(directory_fids):
                self.entries[new_key] = fid
            case "remove" if key:
                del self.entries[key]
                removed = set(self.list_paths(fid).values())
                self.entries = {
                    key: fid for key, fid in self.entries.items() if key[0] not in removed
                }
            case "write" if stat.S_ISREG(node.mode):
                data = self.random.randbytes(choose([1, 5000])).ljust(choose([0, 8192]), b"\0")
                node.write_chunk(choose([0, 1, 70]), data)
                node.truncate(choose([node.size] * 4 + [0, BLOCK_BYTES + 100, 80 * BLOCK_BYTES]))
            case "patch" if stat.S_ISREG(node.mode):
                for _ in range(3):
                    offset = choose([0, *node.chunks]) + choose([0, 3, 4090])
                    node.write_extent(choose([offset, node.size]), self.random.randbytes(9))
                    node.punch_hole(choose(list(node.chunks)) + choose([0, 2]), choose([0, 3, 9]))
                node.truncate(max(node.size - choose([0, 4]), 0))
            case "setattr" if not stat.S_ISLNK(node.mode):
                node.mode = stat.S_IFMT(node.mode) | choose([0o500, 0o755, 0o1777])
                node.mtime_ns = self.random.randrange(10**18)
                node.xattrs = choose([{}, {b"user.a": b"1"}, {b"user.b": b""}])

    def _exchange_entries(self, *keys):
        """Rename, or swap if both keys exist, unless that forms a cycle."""
        previous = dict(self.entries)
        fids = [self.entries.pop(key, None) for key in keys]
        self.entries |= {key: fid for key, fid in zip(reversed(keys), fids, strict=True) if fid}
        if len(self.list_paths()) != len(self.entries) + 1:
            self.entries = previous


def _add_chunk_rows(window, fid, old_chunks, chunks):
    """The remains of a stored chunk need no row. Overwrites and holes are patches."""
    stored_size = max((offset + len(data) for offset, data in old_chunks.items()), default=0)
    for offset, data in sorted(chunks.items() - old_chunks.items()):
        old_items = (item for item in old_chunks.items() if item[0] <= offset)
        if not any(old_data.startswith(data, offset - start) for start, old_data in old_items):
            window.set_chunk(fid, offset, data)
            window.rows[CHUNKS][fid, offset]["is_patch"] = offset < stored_size
    if old_chunks:
        rows = ([(fid, o, len(data)) for o, data in item.items()] for item in (old_chunks, chunks))
        holes = subtract_ranges(*(pl.DataFrame(item, RANGE_SCHEMA, orient="row") for item in rows))
        flags = {"deleted": True, "is_patch": True, "resets_file": False}
        for _, offset, length in split_ranges(holes, BLOCK_BYTES).rows():
            window.add_row(CHUNKS, (fid, offset), length=length, **flags)


def _describe_node(node):
    is_file = stat.S_ISREG(node.mode)
    digest = hashlib.sha256()
    blocks = {}
    for offset, data in sorted(node.chunks.items()):
        start = offset - offset % BLOCK_BYTES
        blocks[start] = blocks.get(start, b"").ljust(offset - start, b"\0") + data
    for offset, data in blocks.items():
        if data.strip(b"\0"):
            length = min(BLOCK_BYTES, node.size - offset)
            digest.update(offset.to_bytes(8) + data.ljust(length, b"\0"))
    copied_fields = ["mode", "uid", "gid", "mtime_ns", "device", "symlink_target", "xattrs"]
    return {name: getattr(node, name) for name in copied_fields} | {
        "size": node.size if is_file else None,
        "content": digest.hexdigest() if is_file else None,
    }


def corrupt_packs(directory, data):
    """Overwrite the incompressible `data` in the packs below `directory`."""
    paths = [path for path in directory.rglob("*.pack") if data in path.read_bytes()]
    assert paths
    for path in paths:
        path.write_bytes(path.read_bytes().replace(data, bytes(len(data))))


def drop_file_data(repository, fid):
    """Delete the first chunk of a file from the newest point on, as a bug in a sender could."""

    def add_tombstone(manifest):
        row = {"fid": fid, "offset": 0, "point_id": manifest.last_point_id, "deleted": True}
        key = generate_key(manifest.sequence + 1, "parquet")
        run, data = encode_run(CHUNKS, pl.DataFrame([row]), key)
        put_redundant(repository.store, key, data)
        return repository.catalog.add_runs(manifest, [replace(run, epoch=1)], manifest.sequence + 1)

    repository.chain.commit(add_tombstone)


def delete_run(repository, table, point_id):
    """Delete both copies of the run that a point wrote."""
    runs = repository.catalog.list_runs(repository.read_manifest())
    [run] = [run for run in runs if (run.table, run.min_point_id) == (table.name, point_id)]
    for key in (run.object_key, get_copy_key(run.object_key)):
        repository.store.delete(key)
    return run.object_key


def create_failure(error_number):
    """Return a replacement for a system call that the destination rejects."""

    def raise_error(*_arguments, **_options):
        raise OSError(error_number, os.strerror(error_number))

    return raise_error
