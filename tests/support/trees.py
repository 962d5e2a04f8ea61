"""Reads trees through the kernel or the simulator's client, and compares them."""

import errno
import hashlib
import os
import stat
from unittest import mock

from fidsync.recovery.access import limit_mode_for_other_group
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.tree import read_all_files

_BLOCK_BYTES = 1 << 20


def read_tree(root):
    """Return a dict from relative path (bytes; b"." is `root`) to a dict of fields.

    `first_link` is the lowest path of the same inode, so that hard links compare equal.
    """
    root = os.fsencode(root)
    tree, inode_numbers = {}, {}
    for directory, directory_names, file_names, descriptor in os.fwalk(root, onerror=_raise_error):
        prefix = directory[len(root) :].lstrip(b"/")
        for name in directory_names + file_names + ([] if prefix else [b"."]):
            path = os.path.join(prefix, name)
            # The descriptor keeps the path below PATH_MAX at any depth.
            short_path = b"/proc/self/fd/%d/%s" % (descriptor, name)
            status = os.lstat(short_path)
            tree[path] = _read_fields(short_path, status)
            inode_numbers[path] = status.st_ino
    return add_first_links(tree, inode_numbers)


def read_source_tree(config, skipped_names=()):
    """Like `read_tree`, for a simulated file system whose files fit in memory."""
    tree, fids = {}, {}
    with SimulatorClient(config) as client:
        for path, attributes, data in read_source_files(client, skipped_names):
            is_file = stat.S_ISREG(attributes.mode)
            offsets = range(0, len(data), _BLOCK_BYTES)
            blocks = ((offset, data[offset : offset + _BLOCK_BYTES]) for offset in offsets)
            fields = ["mode", "uid", "gid", "mtime_ns", "device", "symlink_target", "xattrs"]
            tree[path or b"."] = {
                **{field: getattr(attributes, field) for field in fields},
                "size": attributes.size if is_file else None,
                "content": _hash_blocks(blocks) if is_file else None,
            }
            fids[path or b"."] = attributes.fid
    return add_first_links(tree, fids)


def read_source_files(client, skipped_names):
    """Like `read_all_files`, which fails for a name without an inode unless that is skipped."""

    def list_directory(fid, list_entries=client.fids.listdir):
        entries = yield from list_entries(fid)
        return {name: entries[name] for name in entries if name not in skipped_names}

    with mock.patch.object(client.fids, "listdir", list_directory):
        yield from read_all_files(client)


def omit_paths(tree, paths):
    """Return a copy of `tree` without `paths` and everything below them."""
    prefixes = tuple(path + b"/" for path in paths)
    tree = {path: dict(tree[path]) for path in tree if not (path + b"/").startswith(prefixes)}
    return add_first_links(tree, {path: tree[path]["first_link"] for path in tree})


def add_first_links(tree, inode_numbers):
    first_links = {}
    for path in sorted(tree):
        tree[path]["first_link"] = first_links.setdefault(inode_numbers[path], path)
    return tree


def assert_trees_equal(actual, expected, ignored_fields=()):
    """Compare two trees, each a directory or a result of `read_tree`."""
    actual, expected = (
        tree if isinstance(tree, dict) else read_tree(tree) for tree in (actual, expected)
    )
    if "gid" in ignored_fields and os.geteuid() != 0:  # A restore then reduces the permissions.
        expected = expected | {
            path: expected[path] | {"mode": limit_mode_for_other_group(expected[path]["mode"])}
            for path in expected.keys() & actual.keys()
            if expected[path]["gid"] != actual[path]["gid"]
        }
    differences = [
        *(f"missing: {path!r}" for path in sorted(expected.keys() - actual.keys())),
        *(f"unexpected: {path!r}" for path in sorted(actual.keys() - expected.keys())),
        *(
            f"{path!r}: {field} is {actual[path][field]!r}, expected {value!r}"
            for path in sorted(expected.keys() & actual.keys())
            for field, value in expected[path].items()
            if field not in ignored_fields and actual[path][field] != value
        ),
    ]
    assert not differences, "\n".join([f"{len(differences)} differences:", *differences[:20]])


def assert_restored_tree_equal(restored, expected):
    """Compare a restored tree with one of other owners, which only root can restore."""
    assert_trees_equal(restored, expected, () if os.geteuid() == 0 else ("uid", "gid"))


def _raise_error(error):
    raise error


def _read_fields(path, status):
    is_file = stat.S_ISREG(status.st_mode)
    return {
        "mode": status.st_mode,
        "uid": status.st_uid,
        "gid": status.st_gid,
        "mtime_ns": status.st_mtime_ns,
        "device": status.st_rdev,
        "size": status.st_size if is_file else None,
        "content": _hash_blocks(_read_data_blocks(path)) if is_file else None,
        "symlink_target": os.readlink(path) if stat.S_ISLNK(status.st_mode) else None,
        "xattrs": {
            os.fsencode(name): os.getxattr(path, name, follow_symlinks=False)
            for name in os.listxattr(path, follow_symlinks=False)
        },
    }


def _hash_blocks(blocks):
    """Hash the blocks that are not all zeros, so that holes cost no time and equal zeros."""
    digest = hashlib.sha256()
    for offset, block in blocks:
        if block != bytes(len(block)):
            digest.update(offset.to_bytes(8) + block)
    return digest.hexdigest()


def _read_data_blocks(path):
    offset = 0
    with open(path, "rb", buffering=0) as file:
        while True:
            try:
                offset = file.seek(offset, os.SEEK_DATA) // _BLOCK_BYTES * _BLOCK_BYTES
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                return
            yield offset, os.pread(file.fileno(), _BLOCK_BYTES, offset)
            offset += _BLOCK_BYTES
