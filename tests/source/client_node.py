"""Functions that the tests call on a Lustre client, which need not be the machine that runs pytest.

As a program, this module executes the pickled calls on its standard input.
"""

import contextlib
import ctypes
import fcntl
import os
import pickle
import struct
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, errors="replace")
    if result.returncode:
        raise OSError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def run_fidsync(*arguments):
    return run_command(sys.executable, "-m", "fidsync", *arguments)


def start_fidsync(*arguments):
    """Return the process ID once the command has printed a line."""
    command = [sys.executable, "-m", "fidsync", *map(str, arguments)]
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    assert process.stdout.readline(), f"{arguments} exited with {process.wait()}"
    return process.pid


def start_command(*arguments):
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
    return subprocess.Popen(arguments, **streams).pid


def list_agent_pids():
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):  # The process has exited.
            if b"fidsync\0agent\0" in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids


def make_directory(path, shard_index=0):
    run_command("lfs", "mkdir", "-i", shard_index, os.fsdecode(path))


def write_file(path, data, offset=None, should_sync=True):
    flags = os.O_WRONLY | os.O_CREAT | (os.O_TRUNC if offset is None else 0)
    descriptor = os.open(path, flags, 0o644)
    try:
        os.pwrite(descriptor, data, offset or 0)
        if should_sync:
            os.fsync(descriptor)
    finally:
        os.close(descriptor)


def overwrite_data(path, data):
    """Write to the OST without any request that a barrier would block."""
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, data)
    os.close(descriptor)
    run_command("lfs", "data_version", "-r", path)  # Flushes the client's cache.


def punch_hole(path, offset, length):
    """Unlike the fallocate command, this does not call fsync, which a barrier would block."""
    keep_size_and_punch_hole = 0x3
    with open(path, "r+b") as file:
        bounds = ctypes.c_int64(offset), ctypes.c_int64(length)
        if ctypes.CDLL(None, use_errno=True).fallocate(
            file.fileno(), keep_size_and_punch_hole, *bounds
        ):
            raise OSError(ctypes.get_errno(), "fallocate failed", path)


def encrypt_directory(path):
    """Give the empty directory an fscrypt policy, with a key that only this mount has."""
    add_encryption_key, set_encryption_policy = 0xC0506617, 0x800C6613
    descriptor = os.open(path, os.O_DIRECTORY)
    try:
        key = struct.pack("=I36xI36x64s", 2, 64, os.urandom(64))
        identifier = fcntl.ioctl(descriptor, add_encryption_key, key)[8:24]
        fcntl.ioctl(
            descriptor, set_encryption_policy, struct.pack("4B4x16s", 2, 1, 4, 3, identifier)
        )
    finally:
        os.close(descriptor)


def create_deep_symlink(path):
    """Return the inode number of a new symlink in a striped directory beyond PATH_MAX."""
    with contextlib.chdir(path):
        for _ in range(17):
            os.mkdir(name := "d" * 255)
            os.chdir(name)
        run_command("lfs", "mkdir", "-c", 2, "./striped")
        os.symlink("target", "striped/symlink")
        return os.lstat("striped/symlink").st_ino


def execute_without_paths(mount_path, operation):
    """Execute an operation of a failback whose FIDs have no path, and return its FID."""
    from fidsync.failback.posix import MountExecutor

    root = os.open(mount_path, os.O_DIRECTORY)
    try:
        executor = MountExecutor(SimpleNamespace(resolve_fids=lambda _fids: {}), root)
        return executor.execute_operations([operation]).fids[0]
    finally:
        os.close(root)


def serve_calls():
    while sys.stdin.buffer.peek(1):
        function, arguments, options = pickle.load(sys.stdin.buffer)
        try:
            result = function(*arguments, **options)
        except Exception as error:
            result = error
        pickle.dump(result, sys.stdout.buffer)
        sys.stdout.flush()


if __name__ == "__main__":
    serve_calls()
