"""Compares the OST access log with an incremental ZFS stream as the list of changed files.

Run as root on a test node that has both an OST and a client mount of its file system:

    python experiments/ost_access_log.py MOUNT FILE_SYSTEM

It restarts OST0000. See journal/decisions/lustre-unlogged-writes.md for the results.
"""

import fcntl
import os
import struct
import sys
import tempfile
import time
from pathlib import Path

from fidsync.changelog.fid import pack_fid
from fidsync.source.lustre.agent.llapi import convert_inode_number
from fidsync.source.lustre.agent.node import CommandError, Node, find_parameter, run_tool
from fidsync.source.lustre.agent.snapshots import SnapshotService
from fidsync.source.lustre.messages import (
    CreateBookmark,
    CreateSnapshot,
    DestroyBookmarks,
    DestroySnapshot,
    ListChangedFiles,
)

TARGET = "OST0000"
CONSUMER = "experiment"
LOG_BYTES = 4096  # 63 entries, so that an overflow is quick to produce.

ENTRY = struct.Struct("<QI52x")
INFO = struct.Struct("<160xII")  # Drop count, whether the log is closed.
IOCTL_INFO = 2 << 30 | INFO.size << 16 | ord("O") << 8 | 0x84
IOCTL_FILTER = 1 << 30 | 4 << 16 | ord("O") << 8 | 0x85


class AccessLog:
    def __init__(self, device_name):
        find_parameter(f"obdfilter/{device_name}/access_log_size").write_text(str(LOG_BYTES))
        find_parameter(f"obdfilter/{device_name}/access_log_mask").write_text("w")
        path = f"/dev/lustre-access-log/{device_name}"
        self.descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        fcntl.ioctl(self.descriptor, IOCTL_FILTER, -1)  # The default passes only files of MDT0000.

    def read_fids(self):
        try:
            data = os.read(self.descriptor, LOG_BYTES)
        except BlockingIOError:
            data = b""
        return {pack_fid(*fields) for fields in ENTRY.iter_unpack(data)}

    def read_status(self):
        drop_count, is_closed = INFO.unpack(
            fcntl.ioctl(self.descriptor, IOCTL_INFO, bytes(INFO.size))
        )
        return f"drop_count={drop_count} is_closed={is_closed}"


def overwrite_file(path):
    with path.open("r+b", buffering=0) as file:
        file.write(os.urandom(100))
        os.fsync(file.fileno())


def compare_methods(mount_path, file_system):
    node = Node(file_system, Path(tempfile.mkdtemp()))
    snapshots, device_name = SnapshotService(node), node.get_device_name(TARGET)
    directory = Path(tempfile.mkdtemp(dir=mount_path))
    run_tool("lfs", "setstripe", "-c", "1", "-i", "0", directory)
    paths = [directory / str(number) for number in range(100)]
    for path in paths:
        path.write_bytes(os.urandom(20_000))
    os.sync()
    log = AccessLog(device_name)

    def list_stream_fids(base_name, name):
        snapshots.create_snapshot(CreateSnapshot(TARGET, name))
        snapshots.create_bookmark(CreateBookmark(TARGET, CONSUMER, name))
        start_time = time.monotonic()
        fids = snapshots.list_changed_files(ListChangedFiles(TARGET, CONSUMER, base_name, name))
        seconds = time.monotonic() - start_time
        snapshots.destroy_snapshot(DestroySnapshot(TARGET, name))
        return set(fids), seconds

    def restart_and_overwrite(path):
        mount = node.list_targets()[TARGET]
        run_tool("umount", mount.path)
        run_tool("mount", "-t", "lustre", mount.device, mount.path)
        try:
            overwrite_file(path)
        except OSError as error:  # A client on a server node is evicted, and loses its cache.
            print(f"first write after the restart: {error}")
            time.sleep(5)
            overwrite_file(path)

    cases = {
        "write": (paths[:1], overwrite_file),
        "50 writes": (paths[:50], overwrite_file),
        "truncate": (paths[1:2], lambda path: os.truncate(path, 0)),
        "punch": (paths[2:3], lambda path: run_tool("fallocate", "-p", "-l", "4096", path)),
        "utime": (paths[3:4], lambda path: os.utime(path, (1, 1))),
        "overflow": (paths, overwrite_file),
        "restart": (paths[:1], restart_and_overwrite),
    }
    list_stream_fids(None, "case0")
    for number, (name, (changed_paths, change_file)) in enumerate(cases.items()):
        try:
            for path in changed_paths:
                change_file(path)
        except CommandError as error:
            print(f"{name}: {error}")
        os.sync()
        expected = {convert_inode_number(path.stat().st_ino) for path in changed_paths}
        stream_fids, seconds = list_stream_fids(f"case{number}", f"case{number + 1}")
        print(
            f"{name}: {len(expected)} changed; access log found {len(log.read_fids() & expected)} "
            f"({log.read_status()}); stream found {len(stream_fids & expected)} "
            f"and {len(stream_fids - expected)} others in {seconds:.2f} s"
        )
    size = find_parameter(f"obdfilter/{device_name}/access_log_size").read_text()
    print(f"access_log_size after the restart: {size}", end="")
    snapshots.destroy_bookmarks(DestroyBookmarks(TARGET, CONSUMER, None))
    run_tool("rm", "-r", directory)


if __name__ == "__main__":
    compare_methods(*sys.argv[1:])
