"""A point as the lower layer of an overlay.

The overlay finds the original of each copied file by its file handle. Linux can then keep a dentry
without a parent, which fails every later revalidation with `ESTALE`. It uses a named dentry if the
inode has one, so this creates one before it resolves a handle. See journal/decisions/mount.md.
"""

import asyncio
import errno
import logging
import os
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pyfuse3 import EntryAttributes, FUSEError, RequestContext

from fidsync.changelog.fid import format_fid
from fidsync.recovery.mount.filesystem import PointFileSystem, translate_errors
from fidsync.recovery.mount.links import list_indexed_fids
from fidsync.recovery.mount.nodes import Node, swap_root_number
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

_MAX_PATH_NAME_COUNT = 16  # With a short first name, the path is within `PATH_MAX`.

logger = logging.getLogger(__name__)


class LowerFileSystem(PointFileSystem):
    root_descriptor = -1  # Of this file system's own mount, while the overlay is mounted.
    _process_threads = ThreadPoolExecutor()  # Each process waits for the threads of the queries.

    def __init__(
        self, repository: Repository, view: View, directory: Path, on_mounted: Callable[[], None]
    ) -> None:
        super().__init__(repository, view, on_mounted)
        self._overlay_directory = directory
        self.accepts_lookups = threading.Event()  # Set after `protect_index` has ended.

    async def opendir(self, inode: int, ctx: RequestContext) -> int:
        await self._wait_for_overlay()  # A listing also looks up its entries.
        return await super().opendir(inode, ctx)

    async def lookup(self, parent_inode: int, name: bytes, ctx: RequestContext) -> EntryAttributes:
        await self._wait_for_overlay()
        if name != b".":
            return await super().lookup(parent_inode, name, ctx)
        try:
            return await self._resolve_handle(parent_inode, ctx)
        except FUSEError:
            # After any error but `ENOMEM`, the overlay continues without the original. Two links
            # would then be two inodes, and the second could copy the original data over a write.
            if await self._may_be_indexed(fid := swap_root_number(parent_inode)):
                logger.error(
                    "cannot find the original of a changed hard link; replying with ENOMEM",
                    extra={"fid": format_fid(fid)},
                )
                raise FUSEError(errno.ENOMEM) from None
            raise

    async def _wait_for_overlay(self) -> None:
        if not self.accepts_lookups.is_set():
            await asyncio.to_thread(self.accepts_lookups.wait)

    @translate_errors
    async def _resolve_handle(self, number: int, context: RequestContext) -> EntryAttributes:
        node = self._nodes.get(number) or await self._find_node(number)
        if not await self._create_dentry(node):
            raise FUSEError(errno.ESTALE)
        return await super().lookup(number, b".", context)

    async def _may_be_indexed(self, fid: int) -> bool:
        """A copy-up can lock the index while it waits for this server, so a thread lists it."""
        try:
            return fid in await asyncio.get_running_loop().run_in_executor(
                self._process_threads, list_indexed_fids, self._overlay_directory
            )
        except (OSError, RuntimeError):  # The process can lack descriptors or threads.
            return True

    def _expects_read(self, open_flags: int) -> bool:
        """The overlay adds `O_NOATIME` for a program. It also opens a file to copy its flags."""
        return bool(open_flags & os.O_NOATIME)

    async def _create_dentry(self, node: Node) -> bool:
        """A thread of this process that waits for the mount would keep SIGKILL from ending it."""
        names = []
        while node.links:
            (_, name), node = next(iter(node.links.items()))
            names.append(name)
        names = [b"/proc/%d/fd/%d" % (os.getpid(), self.root_descriptor), *reversed(names)]
        command = []
        while len(names) > _MAX_PATH_NAME_COUNT:
            command += [b"env", b"-C", b"/".join(names[:_MAX_PATH_NAME_COUNT])]
            names = [b".", *names[_MAX_PATH_NAME_COUNT:]]
        command += [b"stat", b"--format=", b"/".join(names)]
        result = await asyncio.get_running_loop().run_in_executor(
            self._process_threads, lambda: subprocess.run(command, capture_output=True)
        )
        return result.returncode == 0
