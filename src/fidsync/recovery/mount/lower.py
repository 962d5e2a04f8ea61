"""A point as the lower layer of an overlay.

The overlay finds the original of each copied file by its file handle. Linux can then keep a dentry
without a parent, which fails every later revalidation with `ESTALE`. It uses a named dentry if the
inode has one, so this creates one before it resolves a handle. See journal/decisions/mount.md.
"""

import asyncio
import errno
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from pyfuse3 import EntryAttributes, FUSEError, RequestContext

from fidsync.recovery.mount.filesystem import PointFileSystem, translate_errors
from fidsync.recovery.mount.nodes import Node


class LowerFileSystem(PointFileSystem):
    root_descriptor = -1  # Of this file system's own mount, while the overlay is mounted.
    _process_threads = ThreadPoolExecutor()  # Each process waits for the threads of the queries.

    @translate_errors
    async def lookup(self, parent_inode: int, name: bytes, ctx: RequestContext) -> EntryAttributes:
        if name == b".":
            node = self._nodes.get(parent_inode) or await self._find_node(parent_inode)
            # Only hard links need their original. Otherwise it supplies just the inode number.
            if not await self._create_dentry(node) and node.entry.get_inode().link_count <= 1:
                raise FUSEError(errno.ESTALE)
        return await super().lookup(parent_inode, name, ctx)

    def _expects_read(self, open_flags: int) -> bool:
        """The overlay adds `O_NOATIME` for a program. It also opens a file to copy its flags."""
        return bool(open_flags & os.O_NOATIME)

    async def _create_dentry(self, node: Node) -> bool:
        """A thread of this process that waits for the mount would keep SIGKILL from ending it."""
        names = []
        while node.links:
            (_, name), node = next(iter(node.links.items()))
            names.append(name)
        root = b"/proc/%d/fd/%d" % (os.getpid(), self.root_descriptor)
        command = [b"stat", b"--format=", b"/".join([root, *reversed(names)])]
        result = await asyncio.get_running_loop().run_in_executor(
            self._process_threads, lambda: subprocess.run(command, capture_output=True)
        )
        return result.returncode == 0
