"""The client library against the kernel, including error codes."""

import errno
import os
import random
import stat
import struct
from collections import Counter
from pathlib import Path

import pytest

from fidsync.sim.layout import STRIPE_BYTES

ACCESS_ACL = "system.posix_acl_access"
DEFAULT_ACL = "system.posix_acl_default"


def encode_acl(*entries):
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


EXTENDED_ACL = encode_acl((1, 7, -1), (2, 6, 1234), (4, 5, -1), (16, 7, -1), (32, 1, -1))
MINIMAL_ACL = encode_acl((1, 7, -1), (4, 4, -1), (32, 0, -1))


class Kernel:
    def __getattr__(self, name):
        return getattr(os, name)

    def link(self, path, new_path):
        os.link(path, new_path, follow_symlinks=False)

    def write_file(self, path, data):
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644), "wb") as file:
            file.write(data)

    def read_file(self, path):
        with open(path, "rb") as file:
            return file.read()


def describe_kernel_file(path):
    status = os.lstat(path)
    names = os.listxattr(path, follow_symlinks=False)
    xattrs = {name.encode(): os.getxattr(path, name) for name in names if "selinux" not in name}
    sizes = None if stat.S_ISDIR(status.st_mode) else (status.st_size, status.st_nlink)
    return status.st_mode, sizes, xattrs


def describe_simulated_file(client, path):
    attributes = client.stat(path, follow_symlinks=False)
    sizes = None if stat.S_ISDIR(attributes.mode) else (attributes.size, attributes.link_count)
    return attributes.mode, sizes, attributes.xattrs


def get_outcome(function, *arguments):
    try:
        result = function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return result if isinstance(result, bytes | tuple) else None


def draw_call(generator):
    def draw_path():
        path = "/".join(generator.choices("abc", k=generator.choice([1, 1, 2, 2, 3])))
        return path + generator.choice([""] * 15 + ["/"])

    path = draw_path()
    mode = generator.choice([0o700, 0o755, 0o2770, 0o4711])
    return generator.choice(
        [
            *[("mkdir", path, mode), ("rename", path, draw_path()), ("unlink", path)] * 3,
            ("rmdir", path),
            ("link", path, draw_path()),
            ("symlink", draw_path(), path),
            ("write_file", path, generator.randbytes(10)),
            ("read_file", path),
            ("truncate", path, generator.randrange(20)),
            ("chmod", path, mode),
            ("setxattr", path, generator.choice(["user.a", "user.", "other.a"]), b"value"),
            ("setxattr", path, ACCESS_ACL, generator.choice([EXTENDED_ACL, MINIMAL_ACL])),
            ("setxattr", path, DEFAULT_ACL, generator.choice([EXTENDED_ACL, MINIMAL_ACL])),
            ("removexattr", path, generator.choice(["user.a", DEFAULT_ACL])),
        ]
    )


@pytest.mark.skipif(os.geteuid() != 0, reason="the simulator has the semantics of root")
@pytest.mark.parametrize("seed", range(2))
def test_random_calls_match_kernel(file_system, tmp_path, monkeypatch, request, seed):
    monkeypatch.chdir(tmp_path)
    previous_umask = os.umask(0)
    request.addfinalizer(lambda: os.umask(previous_umask))
    client, generator, outcomes = file_system.client, random.Random(seed), Counter()
    for _ in range(600):
        name, *arguments = call = draw_call(generator)
        expected = get_outcome(getattr(Kernel(), name), *arguments)
        assert get_outcome(getattr(client, name), *arguments) == expected, call
        outcomes[expected] += 1
        if expected is None:
            expected = get_outcome(describe_kernel_file, arguments[0])
            assert get_outcome(describe_simulated_file, client, arguments[0]) == expected, call
    assert outcomes.keys() >= {None, "ENOENT", "EEXIST", "ENOTDIR", "EISDIR", "ENOTEMPTY", "EINVAL"}

    file_system.restart_servers()
    for path in map(str, Path().rglob("*")):
        assert describe_simulated_file(client, path) == describe_kernel_file(path)


def test_unlinked_file_is_usable_until_closed(file_system):
    client = file_system.client
    handle = client.open("/file", os.O_RDWR | os.O_CREAT)
    client.unlink("/file")
    file_system.restart_servers()
    client.write(handle, STRIPE_BYTES - 1, b"data")
    assert client.read(handle.fid, STRIPE_BYTES - 2) == b"\0data"
    assert client.run_task(client.fids.stat(handle.fid)).link_count == 0
    client.close_file(handle)
    assert get_outcome(client.run_task, client.fids.stat(handle.fid)) == "ENOENT"
    assert get_outcome(client.write, handle, 0, b"data") == "EBADF"


def test_owners_and_times(file_system):
    client = file_system.client
    client.mkdir("/shared", shard_index=1)
    client.chown("/shared", -1, 50)
    client.chmod("/shared", 0o2775)
    client.mkdir("/shared/remote", shard_index=2)
    client.mknod("/shared/remote/program", 0o6755)
    assert client.stat("/shared/remote/../remote/program").gid == 50
    assert client.stat("/shared").link_count == 3
    client.chown("/shared/remote/program", 7, -1)
    assert stat.S_IMODE(client.stat("/shared/remote/program").mode) == 0o755

    client.write_file("/file", b"old")
    client.utime("/file", -123)
    assert client.stat("/file").mtime_ns == -123
    client.write_file("/file", b"new", offset=STRIPE_BYTES)
    attributes = client.stat("/file")
    assert attributes.mtime_ns == attributes.ctime_ns > attributes.atime_ns


def test_utime_and_writes_keep_their_order_if_the_clock_steps_back(file_system, monkeypatch):
    client = file_system.client
    client.write_file("/file", b"old")
    monkeypatch.setattr("time.time_ns", lambda: 10**18)
    client.utime("/file", 123)
    assert client.stat("/file").mtime_ns == 123
    client.write_file("/file", b"new")
    assert client.stat("/file").mtime_ns >= 10**18


def test_out_of_range_arguments_are_refused(file_system):
    client = file_system.client
    client.mknod("/file")
    client.symlink("loop", "/loop")
    assert get_outcome(client.stat, "/loop") == "ELOOP"
    assert get_outcome(client.mknod, "x" * 256) == "ENAMETOOLONG"
    assert get_outcome(client.mknod, "a\0b") == "EINVAL"
    assert get_outcome(client.mkdir, "/..") == "EEXIST"
    assert get_outcome(client.chown, "/file", 1 << 32, 0) == "EINVAL"
    assert get_outcome(client.utime, "/file", 1 << 63) == "EINVAL"
    assert get_outcome(client.truncate, "/file", 1 << 63) == "EFBIG"
    assert get_outcome(client.write_file, "/file", b"x", -1) == "EINVAL"
    assert get_outcome(client.setxattr, "/file", "user.a", bytes(65537)) == "E2BIG"
    assert not file_system.source.list_open_files()
