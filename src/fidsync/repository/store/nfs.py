"""The NFS mount options without which one host can miss a manifest or a pin of another."""

import os
from pathlib import Path

from fidsync.repository.store.base import StoreError

MOUNT_TABLE_PATH = Path("/proc/self/mountinfo")


def check_mount_options(root: Path) -> None:
    """Raise `StoreError` if `root` is on an NFS mount that caches directories or file content."""
    device = root.stat().st_dev
    for line in os.fsdecode(MOUNT_TABLE_PATH.read_bytes()).split("\n")[:-1]:
        _, _, device_numbers, *_, file_system_type, _, option_text = line.split(" ")
        is_root_mount = device_numbers == f"{os.major(device)}:{os.minor(device)}"
        options = set(option_text.split(","))
        is_coherent = (
            "acdirmax=0" in options  # The kernel also shows `noac` and `actimeo=0` in this form.
            and "nocto" not in options
            and not options.isdisjoint(["lookupcache=none", "lookupcache=pos"])
        )
        if is_root_mount and file_system_type in ("nfs", "nfs4") and not is_coherent:
            raise StoreError(
                f"repository {root} is on an NFS mount whose caches can hide the commits and pins "
                "of other hosts; mount it with `acdirmin=0,acdirmax=0,lookupcache=positive,cto`"
            )
