"""Random operations across the MDTs of a Lustre mount. Runs on the client; see client_node.py."""

import contextlib
import os
import random
import subprocess
import threading
import time
from collections import Counter

from tests.source.client_node import make_directory, punch_hole, run_command, write_file

_THREAD_COUNT = 4
_INTERVAL_SECONDS = 0.5
_NAMES = [*map(str, range(6)), os.fsdecode(b"line\nbreak\xff")]

_stop_event = threading.Event()
_threads = []
_operation_counts = Counter()


def start_load(root, shard_count, seed):
    directories = [f"{root}/mdt{index}" for index in range(shard_count)]
    for shard_index, directory in enumerate(directories):
        make_directory(directory, shard_index)
    directories.append(f"{root}/striped")
    run_command("lfs", "mkdir", "-c", shard_count, directories[-1])
    run_command("lfs", "setstripe", "-c", -1, directories[-1])
    _stop_event.clear()
    _threads[:] = [threading.Thread(target=_append_to_log, args=[f"{root}/log"], daemon=True)]
    for index in range(_THREAD_COUNT):
        arguments = [random.Random(f"{seed}-{index}"), directories, shard_count]
        _threads.append(threading.Thread(target=_run_operations, args=arguments, daemon=True))
    for thread in _threads:
        thread.start()


def stop_load():
    """Return the number of successful operations of each type, once all data is on the OSTs."""
    _stop_event.set()
    for thread in _threads:
        thread.join()
    os.sync()
    return _operation_counts


def interrupt_migration(directory, shard_index):
    """Leave `directory` partly migrated: it has its new FID, and most entries have not moved."""
    for number in range(20):
        write_file(f"{directory}/static{number}", b"static", should_sync=False)
    inode_number = os.stat(directory).st_ino
    with subprocess.Popen(["lfs", "migrate", "-m", str(shard_index), directory]) as process:
        with contextlib.suppress(PermissionError):  # The old FID became a stripe during the call.
            while process.poll() is None and os.stat(directory).st_ino == inode_number:
                time.sleep(0.01)
        process.kill()
    assert "migrating" in run_command("lfs", "getdirstripe", directory)


def complete_migration(directory, shard_index):
    """Repeat the command, because a concurrent operation can make it fail."""
    for _ in range(20):
        with contextlib.suppress(OSError):
            run_command("lfs", "migrate", "-m", shard_index, "-d", directory)
        if "migrating" not in run_command("lfs", "getdirstripe", directory):
            return
    raise AssertionError(f"the migration of {directory} did not complete")


def _append_to_log(path):
    with open(path, "ab", buffering=0) as log:
        while not _stop_event.wait(1):
            log.write(os.urandom(100))


def _run_operations(rng, directories, shard_count):
    def choose_path():
        path = f"{rng.choice(directories)}/{rng.choice(_NAMES)}"
        return (
            f"{path}/{rng.choice(_NAMES)}" if os.path.isdir(path) and rng.random() < 0.7 else path
        )

    def write_buffered(path, offset):
        data = rng.randbytes(rng.choice([10, 5000, 100_000]))
        write_file(path, data, offset, should_sync=False)

    def migrate_directory(path):
        arguments = ["-m", rng.randrange(shard_count), "-c", rng.choice([1, 2])]
        run_command("lfs", "migrate", *arguments, path)

    operations = {
        "rewrite": (20, lambda path: write_buffered(path, None)),
        "overwrite": (15, lambda path: write_buffered(path, rng.choice([0, 3, 3 << 20]))),
        "truncate": (5, lambda path: os.truncate(path, rng.randrange(10_000))),
        "punch": (3, lambda path: punch_hole(path, 0, 4096)),
        "rename": (25, lambda path: os.rename(path, choose_path())),
        "link": (15, lambda path: os.link(path, choose_path(), follow_symlinks=False)),
        "symlink": (5, lambda path: os.symlink("absent/target", path)),
        "unlink": (20, os.unlink),
        "mkdir": (3, os.mkdir),
        "rmdir": (5, os.rmdir),
        "chmod": (5, lambda path: os.chmod(path, 0o700 | rng.randrange(0o100))),
        "utime": (5, lambda path: os.utime(path, (0, rng.randrange(10**9)))),
        "setxattr": (5, lambda path: os.setxattr(path, "user.tag", rng.randbytes(8))),
        "migrate": (1, migrate_directory),
    }
    weights = [weight for weight, _ in operations.values()]
    while not _stop_event.wait(_INTERVAL_SECONDS):
        [name] = rng.choices(list(operations), weights)
        try:
            operations[name][1](choose_path())
        except OSError:
            continue  # A random path often has the wrong type or does not exist.
        _operation_counts[name] += 1
