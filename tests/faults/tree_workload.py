"""Seeded modifications of a mounted tree, and of a source through its client."""

import contextlib
import errno
import os
import shutil
import time

from fidsync.sim.client import SimulatorClient
from tests.faults.source_faults import FAULT_DIRECTORY

# The first pattern of each list matches many names.
TREE_PATTERNS = ["[fg]", "/e", "new?line"]
SOURCE_PATTERNS = ["[st]", "/a/b", "/b/*/[uv]", "d"]
_NAMES = ["a", "b", "c", "d", "e", "f", "g", "new\nline", "\udcff"]
_SIZES = [0, 10, 10, 10, 5000, 70_000, 300_000, 1_500_000]
_SOURCE_SIZES = [0, 100, 5000, 70_000, 1_200_000, 4_500_000]
_EXPECTED_ERRORS = {errno.EEXIST, errno.EINVAL, errno.EISDIR, errno.ENOTDIR, errno.ENOTEMPTY}
_OPERATION_WEIGHTS = {
    "create": 8,
    "mkdir": 4,
    "append": 2,
    "overwrite": 2,
    "truncate": 1,
    "rename": 4,
    "swap": 1,
    "link": 1,
    "symlink": 1,
    "chmod": 1,
    "setxattr": 1,
    "unlink": 1,
    "rmtree": 0.3,
}


def modify_source(cluster, generator, operation_count, interval_seconds=0):
    def choose_path(names):
        directories = generator.choices("abc", k=generator.randrange(3))
        return "/" + "/".join([*directories, generator.choice(names)])

    with SimulatorClient(cluster.config) as client:
        for _ in range(operation_count):
            path, size = choose_path("stuvwxyz"), generator.choice(_SOURCE_SIZES)
            function, *arguments = generator.choice(
                [
                    *3 * [(client.write_file, path, generator.randbytes(size))],
                    *2 * [(client.write_file, path, generator.randbytes(7), size)],
                    *2 * [(client.mkdir, choose_path("abc"))],
                    (client.truncate, path, size),
                    (client.chmod, path, generator.choice([0o600, 0o644])),
                    (client.unlink, path),
                    (client.link, path, choose_path("stuvwxyz")),
                    (client.rename, path, choose_path("stuvwxyz")),
                    (client.rename, choose_path("abc"), choose_path("abcd")),
                    (client.rmdir, choose_path("abc")),
                ]
            )
            with contextlib.suppress(OSError):
                function(*arguments)
            time.sleep(interval_seconds)


def modify_tree(root, random, operation_count):
    for _ in range(operation_count):
        directories, files, symlinks = [root], [], []
        for directory in directories:
            for path in sorted(set(directory.iterdir()) - {root / os.fsdecode(FAULT_DIRECTORY)}):
                (symlinks if path.is_symlink() else directories if path.is_dir() else files).append(
                    path
                )
        [operation] = random.choices(list(_OPERATION_WEIGHTS), _OPERATION_WEIGHTS.values())
        try:
            with contextlib.suppress(IndexError):  # The tree has no entry of the required type.
                _apply_operation(operation, random, directories, files, symlinks)
        except OSError as error:
            if error.errno not in _EXPECTED_ERRORS:
                raise


def _apply_operation(operation, random, directories, files, symlinks):
    new_path = random.choice(directories) / random.choice(_NAMES)
    data = random.randbytes(random.choice(_SIZES))
    match operation:
        case "create":
            with new_path.open("xb") as file:
                file.write(data)
        case "mkdir":
            new_path.mkdir()
        case "append":
            with random.choice(files).open("ab") as file:
                file.write(data)
        case "overwrite":  # It keeps the size and the modification time.
            status = (path := random.choice(files)).stat()
            with path.open("r+b") as file:
                offset = file.seek(random.randint(0, status.st_size))
                file.write(random.choice([data, bytes(len(data))])[: status.st_size - offset])
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        case "truncate":
            os.truncate(random.choice(files), len(data))
        case "rename":
            random.choice(directories[1:] + files + symlinks).rename(new_path)
        case "swap":
            first, second = (random.choice(directories[1:] + files) for _ in range(2))
            if not (first.is_relative_to(second) or second.is_relative_to(first)):
                temporary_path = first.rename(directories[0] / "swapped")
                second.rename(first)
                temporary_path.rename(second)
        case "link":
            os.link(random.choice(files), new_path)
        case "symlink":
            new_path.symlink_to(f"absent{random.random()}")
        case "chmod":
            random.choice(directories + files).chmod(random.choice([0o700, 0o755, 0o2750]))
        case "setxattr":
            os.setxattr(random.choice(directories + files), "user.run", data[:20])
        case "unlink":
            random.choice(files + symlinks).unlink()
        case "rmtree":
            shutil.rmtree(random.choice(directories[1:]))
