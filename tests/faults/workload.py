"""Clients that perform random operations and record each with its start and end time.

All clients work in the same directories, one per shard, but each uses only the entries whose names
start with its own. The result of each client's sequence of operations is therefore exactly known.
"""

import contextlib
import itertools
import os
import posixpath
import random
import stat
import threading
import time
from unittest import mock

from pyroaring import BitMap64

from fidsync.sim.client import SimulatorClient
from tests.faults.history import OperationReturned
from tests.faults.model import (
    CHECKED_ROOT,
    MAX_EXPLICIT_TIME_NS,
    STRIPE_BYTES,
    Model,
    Operation,
    encode_path,
    generate_data,
)

IDLE_DIRECTORY = f"{CHECKED_ROOT}/idle"

# Few names, so that they are often replaced, or deleted and recreated as another file type.
NAMES = ["a", "b", "c", "d", "e", "new\nline", "\xff\xfe", " s=[0x1:0x2:0x0]"]
MAX_ENTRY_COUNT = 60
MAX_HANDLE_COUNT = 4
MAX_DEPTH = 7
LARGE_FILE_BYTES = 4 * STRIPE_BYTES + 1000  # Large enough for the detection of copies.

NAMESPACE_ACTIONS = {
    "create_file": 4,
    "create_directory": 3,
    "create_symlink": 1,
    "create_link": 1,
    "rename_entry": 6,
    "swap_directories": 1,
    "invert_directories": 1,
    "recreate_entry": 2,
    "remove_tree": 1,
}
ATTRIBUTE_ACTIONS = {"create_file": 1, "create_directory": 0.3, "set_attribute": 3, "set_time": 6}
REWRITE_ACTIONS = {"create_file": 1, "rewrite_file": 4, "truncate_file": 3, "rewrite_checkpoint": 2}
DATA_ACTIONS = {
    "create_file": 1,
    "rewrite_file": 4,
    "append_to_file": 3,
    "write_by_path": 1,
    "truncate_file": 3,
    "rewrite_checkpoint": 2,
}
OPEN_FILE_ACTIONS = {"hold_file_open": 1, "remove_tree": 0.1}

# Client name to its actions per second and their weights. A lost change stays visible only until
# its file changes again, so the slow clients are the ones that expose it.
CLIENT_PROFILES = {
    "renamer": (15, NAMESPACE_ACTIONS),
    "mixed": (15, NAMESPACE_ACTIONS | ATTRIBUTE_ACTIONS | REWRITE_ACTIONS | {"hold_file_open": 1}),
    "toucher": (10, ATTRIBUTE_ACTIONS),
    "rewriter": (5, REWRITE_ACTIONS),
    "logger": (5, {"write_open_file": 100} | OPEN_FILE_ACTIONS),
    "editor": (3, DATA_ACTIONS),
    "appender": (3, {"write_open_file": 30, "append_to_open_file": 70} | OPEN_FILE_ACTIONS),
}


def create_shared_directories(config):
    """Create the idle directory and one directory on each shard. Return the latter."""
    shard_indexes = range(len(config.source.metadata_servers))
    directories = [f"{CHECKED_ROOT}/shard{index}" for index in shard_indexes]
    with SimulatorClient(config) as client:
        client.mkdir(CHECKED_ROOT)
        client.mkdir(IDLE_DIRECTORY)
        for shard_index, directory in enumerate(directories):
            client.mkdir(directory, shard_index=shard_index)
    return directories


class RecordingClient:
    def __init__(self, name, config, history):
        self.name = name
        self.model = Model()
        self._client = self._connect_source(config)
        self._history = history
        self._handles = {}

    def close(self):
        self._client.close()

    def refresh_membership(self):
        self._client.run_task(self._client.fids.refresh_membership())

    def execute_operation(self, *arguments, **fields):
        operation = Operation(*arguments, **fields)
        start_ns = time.monotonic_ns()
        try:
            created_fid = self._send_operation(operation) or 0
        except Exception as error:
            error.add_note(f"client {self.name} sent {operation}")
            raise
        self._history.record_event(OperationReturned(self.name, start_ns, operation, created_fid))
        self.model.apply_operation(operation, created_fid)

    def _connect_source(self, config):
        return SimulatorClient(config, timeout_seconds=180)

    def _send_operation(self, operation):
        client, handles, handle_id = self._client, self._handles, operation.handle_id
        path, target = encode_path(operation.path), encode_path(operation.target)
        value = operation.value

        def open_file(flags):
            handles[handle_id] = client.open(path, os.O_RDWR | flags, value)
            return handles[handle_id].fid

        def write_data():
            if path:  # With a write-back cache, the data follows the CLOSE record.
                client.write_file(path, generate_data(operation), offset=operation.offset)
            else:
                client.write(handles[handle_id], operation.offset, generate_data(operation))

        calls = {
            "mkdir": lambda: client.mkdir(path, value, operation.shard_index),
            "symlink": lambda: client.symlink(target, path),
            "create": lambda: open_file(os.O_CREAT | os.O_EXCL),
            "link": lambda: client.link(path, target),
            "unlink": lambda: client.unlink(path),
            "rmdir": lambda: client.rmdir(path),
            "rename": lambda: client.rename(path, target),
            "open": lambda: open_file(0),
            "close": lambda: client.close_file(handles.pop(handle_id)),
            "write": write_data,
            "truncate": lambda: client.truncate(path, operation.length),
            "chmod": lambda: client.chmod(path, value),
            "chown": lambda: client.chown(path, value, value + 1),
            "utime": lambda: client.utime(path, value),
            "setxattr": lambda: client.setxattr(path, target, str(value).encode()),
            "removexattr": lambda: client.removexattr(path, target),
        }
        return calls[operation.name]()


class RandomClient(RecordingClient):
    """Chooses only operations that must succeed."""

    max_entry_count = MAX_ENTRY_COUNT

    def __init__(self, name, config, history, shared_directories, seed):
        super().__init__(name, config, history)
        self.random = random.Random(f"{seed}/{name}")
        self.action_lock = threading.Lock()
        self._shared_directories = shared_directories
        self._handle_ids = itertools.count(1)

    def perform_action(self, weights):
        [action] = self.random.choices(list(weights), weights.values())
        if len(self.model.inodes) > self.max_entry_count:
            action = "remove_tree"
        with self.action_lock, contextlib.suppress(NoCandidateError):
            getattr(self, action)()

    def create_idle_subtree(self, entry_count):
        """Return its FIDs. Its times are old: recent files are read after a server's failure."""
        directories = [f"{IDLE_DIRECTORY}/idle-root"]
        with mock.patch("time.time_ns", return_value=time.time_ns() - 86400 * 10**9):
            self.create_directory(directories[0])
            for index in range(entry_count):
                path = f"{self.random.choice(directories)}/{index}"
                if index % 4:
                    self.create_file(path)
                else:
                    self.create_directory(path)
                    directories.append(path)
        return BitMap64(inode.fid for inode in self.model.inodes.values())

    def create_file(self, path=None):
        path = path or self._choose_free_path()
        self._write_and_close(self._open_file("create", path))
        return path

    def create_directory(self, path=None):
        self.execute_operation("mkdir", path or self._choose_free_path(), value=self._choose_mode())

    def create_symlink(self, path=None):
        self.execute_operation(
            "symlink", path or self._choose_free_path(), self._choose_item(NAMES)
        )

    def create_link(self):
        self.execute_operation("link", self._choose_path(stat.S_IFREG), self._choose_free_path())

    def rename_entry(self):
        path = self._choose_path(stat.S_IFREG, stat.S_IFLNK, stat.S_IFDIR)
        if self.random.random() < 0.8:
            target = self._choose_free_path(outside=path)
        elif stat.S_ISDIR(self.model.inodes[path].mode):
            target = self._choose_path(stat.S_IFDIR)
            if target.startswith(path + "/") or len(self._list_subtree(target)) > 1:
                return
        else:
            target = self._choose_path(stat.S_IFREG, stat.S_IFLNK)
        self.execute_operation("rename", path, target)

    def swap_directories(self):
        first, second = sorted(self._choose_path(stat.S_IFDIR) for _ in range(2))
        if second not in self._list_subtree(first):
            temporary = self._choose_top_path("temporary")
            for path, target in [(first, temporary), (second, first), (temporary, second)]:
                self.execute_operation("rename", path, target)

    def invert_directories(self):
        child = self._choose_path(stat.S_IFDIR)
        parent, name = posixpath.split(child)
        if parent in self.model.inodes and f"{child}/{name}" not in self.model.inodes:
            temporary = self._choose_top_path("temporary")
            self.execute_operation("rename", child, temporary)
            self.execute_operation("rename", parent, f"{temporary}/{name}")
            self.execute_operation("rename", temporary, parent)

    def recreate_entry(self):
        create = self._choose_item([self.create_file, self.create_directory, self.create_symlink])
        create(self.remove_tree(max_entry_count=3))

    def remove_tree(self, max_entry_count=MAX_ENTRY_COUNT // 4):
        root = self._choose_item(list(self.model.inodes))
        if len(self._list_subtree(root)) > max_entry_count:
            raise NoCandidateError
        self.remove_subtree(root)
        return root

    def remove_subtree(self, root):
        for path in sorted(self._list_subtree(root), reverse=True):
            is_directory = stat.S_ISDIR(self.model.inodes[path].mode)
            self.execute_operation("rmdir" if is_directory else "unlink", path)

    def set_attribute(self):
        path = self._choose_path(stat.S_IFREG, stat.S_IFDIR)
        name = self._choose_item(["chmod", "chown", "setxattr", "removexattr"])
        xattr_name = ""
        if name == "setxattr":
            xattr_name = self._choose_item(["user.first", "user.second"])
        elif name == "removexattr":
            xattr_name = self._choose_item(list(self.model.inodes[path].xattrs))
        self.execute_operation(name, path, xattr_name, value=self._choose_mode())

    def set_time(self):
        path = self._choose_path(stat.S_IFREG, stat.S_IFDIR)
        self.execute_operation("utime", path, value=self.random.randrange(MAX_EXPLICIT_TIME_NS))

    def rewrite_file(self, path=None):
        self._write_and_close(self._open_file("open", path or self._choose_path(stat.S_IFREG)))

    def append_to_file(self):
        handle_id = self._open_file("open", self._choose_path(stat.S_IFREG))
        self._append_data(handle_id)
        self.execute_operation("close", handle_id=handle_id)

    def write_by_path(self):
        path, offset = self._choose_path(stat.S_IFREG), self._choose_offset()
        self.execute_operation("write", path, offset=offset, length=4096, value=offset)

    def write_large_file(self):
        """Rewrite or recreate one of two files, often with the data of the other."""
        path = f"{self._shared_directories[-1]}/{self.name}-{self._choose_item('xy')}"
        if path in self.model.inodes and self.random.random() < 0.5:
            self.execute_operation("unlink", path)
        handle_id = self._open_file("open" if path in self.model.inodes else "create", path)
        seed = self.random.randrange(3)
        self.execute_operation("write", handle_id=handle_id, length=LARGE_FILE_BYTES, value=seed)
        self.execute_operation("close", handle_id=handle_id)

    def truncate_file(self):
        path, size = self._choose_path(stat.S_IFREG), self._choose_offset()
        if size != len(self.model.inodes[path].data):
            self.execute_operation("truncate", path, length=size)

    def rewrite_checkpoint(self):
        path = f"{self._shared_directories[0]}/{self.name}-checkpoint"
        inode = self.model.inodes.get(path)
        method = self._choose_item(["in_place", "rename", "recreate"])
        if inode is None:
            self.create_file(path)
        elif not stat.S_ISREG(inode.mode):
            return
        elif method == "in_place":
            self.rewrite_file(path)
        elif method == "rename":
            temporary = self.create_file(self._choose_top_path("temporary"))
            self.execute_operation("rename", temporary, path)
        else:
            self.execute_operation("unlink", path)
            self.create_file(path)

    def hold_file_open(self):
        if len(self.model.open_inodes) >= MAX_HANDLE_COUNT:
            self.execute_operation(
                "close", handle_id=self._choose_item(list(self.model.open_inodes))
            )
        self._open_file("open", self.create_file())

    def write_open_file(self):
        if len(self.model.open_inodes) < MAX_HANDLE_COUNT:
            self.hold_file_open()
        self._write_data(self._choose_item(list(self.model.open_inodes)))

    def append_to_open_file(self):
        self._append_data(self._choose_item(list(self.model.open_inodes)))

    def _append_data(self, handle_id):
        self.execute_operation(
            "write",
            handle_id=handle_id,
            offset=len(self.model.open_inodes[handle_id].data),
            length=self.random.randint(100, 300),
            value=self.random.randrange(1000),
        )

    def _open_file(self, operation_name, path):
        handle_id = next(self._handle_ids)
        self.execute_operation(operation_name, path, handle_id=handle_id, value=self._choose_mode())
        return handle_id

    def _write_and_close(self, handle_id):
        for _ in range(self._choose_item([0, 1, 1, 1, 2])):
            self._write_data(handle_id)
        self.execute_operation("close", handle_id=handle_id)

    def _write_data(self, handle_id):
        length = self.random.randint(1, self._choose_item([100] * 6 + [4096] * 12 + [200_000]))
        # Few seeds, so that files share chunks with their earlier versions and their predecessors.
        offset, seed = self._choose_offset(), self.random.randrange(4)
        if self.random.random() < 0.01:
            offset, length = 0, STRIPE_BYTES + length
        self.execute_operation(
            "write", handle_id=handle_id, offset=offset, length=length, value=seed
        )

    def _choose_offset(self):
        limits = [1] * 12 + [8192] * 12 + [100_000] * 4 + [3 * STRIPE_BYTES]
        offset = self.random.randrange(self._choose_item(limits))
        return self._choose_item([offset] * 50 + [STRIPE_BYTES, STRIPE_BYTES - 1, 64 << 10])

    def _choose_mode(self):
        return 0o700 | self.random.randrange(0o100)

    def _choose_path(self, *file_types):
        return self._choose_item(self._list_paths(*file_types))

    def _choose_top_path(self, name):
        return f"{self._choose_item(self._shared_directories)}/{self.name}-{name}"

    def _choose_free_path(self, outside=None):
        name = self._choose_item(NAMES)
        paths = [f"{directory}/{name}" for directory in self._list_paths(stat.S_IFDIR)]
        return self._choose_item(
            [
                path
                for path in [*paths, self._choose_top_path(name), self._choose_top_path(name)]
                if path not in self.model.inodes and path.count("/") <= MAX_DEPTH
                if outside is None or not path.startswith(outside + "/")
            ]
        )

    def _choose_item(self, candidates):
        if not candidates:
            raise NoCandidateError
        return self.random.choice(candidates)

    def _list_paths(self, *file_types):
        inodes = self.model.inodes
        return [path for path, inode in inodes.items() if stat.S_IFMT(inode.mode) in file_types]

    def _list_subtree(self, root):
        return [path for path in self.model.inodes if f"{path}/".startswith(f"{root}/")]


class NoCandidateError(Exception):
    """The tree has no entry to which the action applies."""
