"""The tree that a failback copies: a point, and optionally the local changes to it.

Unchanged entries come from the repository, in batches. Only the others are read from DIR.
"""

import errno
import itertools
import os
import stat
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, RANGE_SCHEMA
from fidsync.changelog.fid import ROOT_FID
from fidsync.encoding import encode_msgpack
from fidsync.failback import local
from fidsync.failback.changes import (
    DirectoryChanges,
    Identity,
    MirrorChanges,
    get_base_identity,
)
from fidsync.failback.index import FailbackError
from fidsync.recovery.destination.content import read_nonzero_data
from fidsync.recovery.destination.index import compute_signature
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_directory
from fidsync.recovery.destination.properties import (
    get_short_path,
)
from fidsync.recovery.points.paths import find_paths
from fidsync.recovery.points.point import PointTree
from fidsync.recovery.points.reader import Extent, read_extents
from fidsync.recovery.points.tree import Inode, iterate_inodes
from fidsync.recovery.syscalls import read_birth_time
from fidsync.repository.query.view import View
from fidsync.repository.store.base import Store
from fidsync.source.lustre.properties import (
    PROPERTIES_XATTR,
    encode_properties,
)
from fidsync.text import escape_text

Extents = Iterator[tuple[int, bytes]]  # Ascending offsets and data. Other bytes are zeros.

# Signatures and digests without it were recorded by a release that did not flush the tree.
_FLUSHED_PREFIX = b"flushed "


class Node(NamedTuple):
    inode: Inode  # The attributes are None if `omission` covers them too.
    identity: Identity
    signature: bytes | None  # Equal signatures imply equal data.
    local_path: bytes | None  # None if the node and all below it are those of the base.
    omission: str | None = None
    birth_time_ns: int = 0  # Of a local directory, if known. A later one can reuse its key.


class NameSelection(NamedTuple):
    directory: Node
    names: set[bytes] | None  # To read besides the changed names. None selects all.


class Children(NamedTuple):
    nodes: dict[bytes, Node | None]  # None for a name that is absent.
    is_complete: bool  # The directory has no other names.


class BackupTree:
    def __init__(
        self, store: Store, view: View, root: int = -1, changes: DirectoryChanges | None = None
    ) -> None:
        self.base = PointTree(view)
        self.changes = changes
        roots = iterate_inodes(view.read_inodes(BitMap64([ROOT_FID])))  # Its row can be lost.
        self._has_properties = any(root.decode_properties() for root in roots)
        self.store = store
        self._root = root
        self.key = f"{view.point_id} {changes.root_key if changes else None}"
        # A checkpoint from before a loss relies on rows that the base no longer has.
        self.key += "".join(f" {damage.object_key}" for damage in self.base.damage)

    def get_base_signature(self, fid: int) -> bytes:
        return b"%d:%d" % (self.base.point.point_id, fid)

    def get_digest(self, directory: Node) -> bytes | None:
        """Return a value that differs after any change below `directory`, or None if unknown."""
        digest = (
            self.changes.get_digest(directory.local_path)
            if self.changes and directory.local_path is not None
            else 0
        )
        if digest is None:
            return None
        return _FLUSHED_PREFIX + b"%d %d" % (directory.identity.base_fid, digest)

    def read_root(self) -> Node:
        identity = get_base_identity(ROOT_FID)
        if not self.changes:
            return Node(self.base.resolve_path(b"/").get_inode(), identity, None, None)
        inode = local.read_local_inode(get_short_path(self._root, b""), os.fstat(self._root))
        return Node(self._add_base_properties(inode, ROOT_FID), identity, None, b"")

    def is_skipped(self, node: Node) -> bool:
        """Return whether `node` is a file whose data no snapshot could provide."""
        lacks_data = node.inode.is_excluded and not node.omission
        return lacks_data and node.inode.fid not in self.base.point.excluded_fids

    def read_children(
        self, selections: Iterable[NameSelection], *, includes_unrestored: bool
    ) -> list[Children | None]:
        """The result is None for a directory that a job has just removed or renamed.

        `includes_unrestored` adds the entries that a local listing lacks because a restore omits
        them, so that they do not count as deleted.
        """
        results: list[Children | None] = []
        # By base FID: the result, its local names, which hide those of the base, and the selection.
        merges: dict[int, list[tuple[Children, set[bytes], set[bytes] | None]]] = {}
        local_listings: dict[int, list[Children]] = {}
        listed_fids, keys = BitMap64(), set[tuple[int, bytes]]()
        for directory, names in selections:
            try:
                nodes, is_local = self._read_local_children(directory)
            except ABSENCE_ERRORS:
                results.append(None)
                continue
            results.append(children := Children(nodes, is_local or names is None))
            if (fid := directory.identity.base_fid) and not is_local:
                merges.setdefault(fid, []).append((children, set(nodes), names))
                if names is None:
                    listed_fids.add(fid)
                for name in (names or set()) - nodes.keys():
                    keys.add((fid, name))
                    nodes[name] = None
            elif fid and includes_unrestored:
                local_listings.setdefault(fid, []).append(children)
                listed_fids.add(fid)
        view = self.base.view
        for entries in itertools.chain(view.list_entries(listed_fids), [lookup_keys(view, keys)]):
            for parent_fid, name, node in self._read_base_nodes(entries):
                for children, local_names, names in merges.get(parent_fid, ()):
                    if name not in local_names and (names is None or name in names):
                        children.nodes[name] = node
                if node.omission or self.is_skipped(node):
                    for children in local_listings.get(parent_fid, ()):
                        children.nodes.setdefault(name, node)
        return results

    def read_files(self, nodes: list[Node]) -> Iterator[Extents | None]:
        """Yield the data of each regular file, or None if a job has just removed or renamed it.

        Files of the base must have distinct, ascending FIDs, which is the order of their data.
        """
        ranges = [(node.inode.fid, 0, node.inode.size) for node in nodes if node.local_path is None]
        rows = self.base.view.read_chunks(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row"))
        unread_fids = set(rows["fid"].unique())
        files = itertools.groupby(read_extents(self.store, rows), lambda extent: extent.fid)
        for node in nodes:
            if node.local_path is not None:
                yield from self._read_local_file(node.local_path, node)
            else:
                extents = next(files)[1] if node.inode.fid in unread_fids else iter(())
                yield map(self._get_intact_data, extents)

    def _get_intact_data(self, extent: Extent) -> tuple[int, bytes]:
        if extent.data is None and self.changes:
            paths = find_paths(self.base.view, BitMap64([extent.fid])).get(extent.fid, {})
            remedy = "replace or remove it in the tree"
            if isinstance(self.changes, MirrorChanges):
                remedy = (
                    "keep the mirror's copy, which is used once `fidsync verify --repository "
                    f"{self.store.url} --repair` has recorded the loss; run that"
                )
            raise FailbackError(
                f"the backup has lost data of {escape_text(min(paths.values(), default=b'a file'))}"
                f"; {remedy}, and repeat the command"
            )
        return extent.offset, extent.get_intact_data()

    def _read_local_file(self, path: bytes, node: Node) -> Iterator[Extents | None]:
        """Yield once, and close the file afterwards."""
        with (
            _name_read_errors(path),
            local.open_regular_file(self._root, path, node.inode.fid) as descriptor,
        ):
            yield None if descriptor is None else _read_data(descriptor, path, node.inode.size)

    def _read_local_children(self, directory: Node) -> Children:
        if directory.local_path is None or not self.changes:
            return Children({}, is_complete=False)
        names = self.changes.list_changed_names(directory.local_path)
        with (
            _name_read_errors(directory.local_path),
            open_directory(self._root, directory.local_path) as descriptor,
        ):
            nodes: dict[bytes, Node | None] = dict.fromkeys(
                os.listdir(get_short_path(descriptor, b"")) if names is None else names
            )
            for name in nodes:
                path = os.path.join(directory.local_path, name)
                with suppress(*ABSENCE_ERRORS), _name_read_errors(path):
                    nodes[name] = self._read_local_node(directory, descriptor, name)
        return Children(nodes, names is None)

    def _read_local_node(self, directory: Node, descriptor: int, name: bytes) -> Node:
        assert self.changes and directory.local_path is not None
        path = os.path.join(directory.local_path, name)
        status = os.lstat(name, dir_fd=descriptor)
        identity = self.changes.identify_inode(directory.identity.base_fid, path, status)
        is_placeholder = (status.st_mode, status.st_size) == (stat.S_IFREG, 0)
        if identity.has_base_data or (
            is_placeholder and identity.base_fid in self.base.point.excluded_fids
        ):
            [node] = self._convert_rows(self.base.read_inodes(BitMap64([identity.base_fid])))
            if node.omission or node.inode.is_excluded:
                return node
        signature = None
        if identity.has_base_data:
            signature = self.get_base_signature(identity.base_fid)
        elif self.changes.change_times.is_settled(status):
            signature = _FLUSHED_PREFIX + b"%d" % compute_signature(status)
        inode = local.read_local_inode(get_short_path(descriptor, name), status)
        node = Node(self._add_base_properties(inode, identity.base_fid), identity, signature, path)
        if identity.has_base_data or not stat.S_ISDIR(status.st_mode):
            return node
        with open_directory(descriptor, name) as subdirectory:
            return node._replace(birth_time_ns=read_birth_time(subdirectory))

    def _add_base_properties(self, inode: Inode, base_fid: int) -> Inode:
        """The backup site's layouts were mapped to it, and it may support no properties at all."""
        if not (base_fid and self._has_properties):
            return inode
        for base in iterate_inodes(self.base.view.read_inodes(BitMap64([base_fid]))):
            is_same_type = stat.S_IFMT(base.mode) == stat.S_IFMT(inode.mode)
            if is_same_type and (properties := base.decode_properties()):
                if current := inode.decode_properties():
                    properties = replace(
                        properties, flags=current.flags, project_id=current.project_id
                    )
                xattrs = inode.decode_xattrs() | {PROPERTIES_XATTR: encode_properties(properties)}
                return inode._replace(xattrs=encode_msgpack(xattrs))
        return inode

    def _read_base_nodes(self, entries: pl.DataFrame) -> Iterator[tuple[int, bytes, Node]]:
        rows = self.base.read_entries(entries)
        return zip(rows["parent_fid"], rows["name"], self._convert_rows(rows), strict=True)

    def _convert_rows(self, rows: pl.DataFrame) -> Iterator[Node]:
        for omission, inode in zip(rows["omission"], iterate_inodes(rows), strict=True):
            if inode.is_excluded and not omission:  # As in a restore.
                inode = inode._replace(mode=stat.S_IFMT(inode.mode), size=0)
            signature = self.get_base_signature(inode.fid)
            yield Node(inode, get_base_identity(inode.fid), signature, None, omission)


def _read_data(descriptor: int, path: bytes, size: int) -> Extents:
    with _name_read_errors(path):
        yield from read_nonzero_data(descriptor, 0, size)


@contextmanager
def _name_read_errors(path: bytes) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        raise FailbackError(
            f"cannot read /{escape_text(path)} in the tree: {error.strerror}; replace or remove "
            "it there, and repeat the command"
        ) from error


def lookup_keys(view: View, keys: set[tuple[int, bytes]]) -> pl.DataFrame:
    """Return the entries that have one of the parent FIDs and names `keys`."""
    rows = [(parent_fid, name, 0) for parent_fid, name in keys]
    return view.lookup_entries(pl.DataFrame(rows, ENTRY_SCHEMA, orient="row"))
