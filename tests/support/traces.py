"""Traces executed by the Linux kernel, which is the reference for the simulator."""

import os
import random

from fidsync.sim.replay import trace

NAMES = ["a", "b", "c", "d", "e", "f", "two words", "한빛", "\udcff\udc80", "new\nline", "n" * 255]
XATTR_NAMES = ["user.model", "user.\udcfe", "user.checksum"]
LENGTHS = [0, 1, 100, 4096, 70_000, (1 << 20) + 1]
OFFSETS = [0, 0, 0, 7, 4096, (1 << 20) - 1, 1 << 20, 5 << 20]


def write_trace(path, lines):
    with path.open("wb") as file:
        file.writelines(map(trace.encode_line, lines))
    return path


def apply_line(root, line):
    """Execute one line of a trace below the directory `root`."""
    if isinstance(line, trace.Barrier):
        return
    path = f"{root}/{line.path}"
    match line:
        case trace.Mkdir():
            os.mkdir(path)
            os.chmod(path, line.mode)  # Traces assume umask 0.
        case trace.Create():
            os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))
            os.chmod(path, line.mode)
        case trace.Write():
            descriptor = os.open(path, os.O_WRONLY)
            for offset, data in line.generate_blocks():
                os.pwrite(descriptor, data, offset)
            os.close(descriptor)
        case trace.Truncate():
            os.truncate(path, line.size)
            os.utime(path)  # Unlike ext4, tmpfs keeps the times if the size is unchanged.
        case trace.Rename():
            os.rename(path, f"{root}/{line.target}")
        case trace.Link():
            os.link(path, f"{root}/{line.target}", follow_symlinks=False)
        case trace.Symlink():
            os.symlink(line.target, path)
        case trace.Unlink():
            os.unlink(path)
        case trace.Rmdir():
            os.rmdir(path)
        case trace.Chmod():
            os.chmod(path, line.mode)
        case trace.Chown():
            os.chown(path, line.uid, line.gid)
        case trace.Utime():
            os.utime(path, ns=(line.mtime_ns, line.mtime_ns))
        case trace.Setxattr():
            os.setxattr(path, line.name, os.fsencode(line.value))
        case trace.Removexattr():
            os.removexattr(path, line.name)


def apply_random_operations(root, stream, generator: random.Random, count):
    """Execute `count` random operations below the directory `root`/`stream`.

    Yield each operation with its error number, or with None if it succeeded.
    """
    for _ in range(count):
        operation = _draw_operation(root, stream, generator)
        operation.stream = stream
        try:
            apply_line(root, operation)
        except OSError as error:
            yield operation, error.errno
        else:
            yield operation, None


def _draw_operation(root, stream, generator):
    choose = generator.choice
    top = str(stream)
    paths = sorted(str(path.relative_to(root)) for path in (root / top).rglob("*"))
    directories = [top, *(path for path in paths if (root / path).is_dir())]

    def draw_path(existing_probability):
        if paths and generator.random() < existing_probability:
            return choose(paths)
        parents = directories if generator.random() < 0.9 else [top, *paths]
        return f"{choose(parents)}/{choose(NAMES)}"

    path, new_path = draw_path(0.9), draw_path(0.1)
    mode = generator.randrange(0o100) | 0o700  # The owner keeps access, so root is not required.
    owners = [0, 1000, -1] if os.geteuid() == 0 else [-1]
    # Link texts have no "..", so that no path leads out of the stream's directory.
    link_text = "/".join(generator.choices([".", *NAMES], k=choose([1, 1, 2])))
    weighted_operations = [
        (3, trace.Mkdir(new_path, mode)),
        (5, trace.Create(new_path, mode)),
        (6, trace.Write(path, choose(OFFSETS), choose(LENGTHS), generator.randrange(1000))),
        (3, trace.Truncate(path, choose(OFFSETS))),
        (7, trace.Rename(path, draw_path(0.4))),
        (3, trace.Link(path, new_path)),
        (2, trace.Symlink(new_path, link_text)),
        (4, trace.Unlink(path)),
        (3, trace.Rmdir(path)),
        (1, trace.Chmod(path, mode | choose([0, 0o1000]))),
        (1, trace.Chown(path, choose(owners), choose(owners))),
        (1, trace.Utime(path, generator.randrange(10**18))),
        (3, trace.Setxattr(path, choose(XATTR_NAMES), choose(["", *NAMES]))),
        (2, trace.Removexattr(path, choose(XATTR_NAMES))),
    ]
    weights, operations = zip(*weighted_operations, strict=True)
    return generator.choices(operations, weights)[0]
