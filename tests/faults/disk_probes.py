"""Records the system calls on a directory repository that `DurabilityModel` needs."""

import contextlib
import os
import time

from tests.faults.history import PathLinked, PathSynced
from tests.faults.wrapping import patch_function


def get_key(root, path):
    """Return "." for the repository, and None for a path outside it."""
    return os.path.relpath(path, root) if f"{path}/".startswith(f"{root}/") else None


def resolve_path(name, dir_fd):
    parent_path = "" if dir_fd is None else os.readlink(f"/proc/self/fd/{dir_fd}")
    return os.path.join(parent_path, os.fsdecode(name))


def probe_disk_calls(root, record_event):
    """Install the probes, and return a context whose exit removes them."""
    top_directories = set()

    def sync_file(original, descriptor):
        # Garbage collection can unlink the temporary file of a closed plan before its fsync.
        path = os.readlink(f"/proc/self/fd/{descriptor}").removesuffix(" (deleted)")
        key, start_ns = get_key(root, path), time.monotonic_ns()
        original(descriptor)
        if key:
            record_event(PathSynced(key, start_ns))

    # These are recorded first, because another process can sync the entry as soon as it exists.
    def add_link(original, source_path, path, **options):
        if key := get_key(root, path):
            record_event(PathLinked(key, get_key(root, source_path)))
        original(source_path, path, **options)

    def create_directory(original, name, *arguments, dir_fd=None, **options):
        path = resolve_path(name, dir_fd)
        if key := get_key(root, path):
            # A command without probes can have created a directory such as `pins`.
            if not os.path.exists(path) or ("/" not in key and key not in top_directories):
                record_event(PathLinked(key, None))
            top_directories.add(key.partition("/")[0])
        original(name, *arguments, dir_fd=dir_fd, **options)

    stack = contextlib.ExitStack()
    wrappers = {"fsync": sync_file, "mkdir": create_directory}
    for name, wrapper in (
        wrappers | dict.fromkeys(["link", "rename", "replace"], add_link)
    ).items():
        stack.enter_context(patch_function(os, name, wrapper))
    return stack
