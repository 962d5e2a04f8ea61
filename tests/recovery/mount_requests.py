"""Sends the kernel's requests to a file system in this process, without a mount."""

import os
from types import SimpleNamespace
from unittest import mock

from fidsync.recovery.mount.nodes import ROOT_NUMBER

CONTEXT = SimpleNamespace(uid=0, gid=0, pid=1)
REPLY_ENTRY_COUNT = 3


async def lookup_path(file_system, path):
    attributes = await file_system.getattr(ROOT_NUMBER, CONTEXT)
    for name in filter(None, os.fsencode(path).split(b"/")):
        attributes = await file_system.lookup(attributes.st_ino, name, CONTEXT)
    return attributes


async def read_path(file_system, path):
    attributes = await lookup_path(file_system, path)
    handle = (await file_system.open(attributes.st_ino, os.O_RDONLY, CONTEXT)).fh
    data = bytes(await file_system.read(handle, 0, attributes.st_size))
    await file_system.release(handle)
    return data


async def list_directory(file_system, path, reopens=False):
    """With `reopens`, each request has a new handle."""

    def add_entry(reply, name, _attributes, offset):
        return len(reply) < REPLY_ENTRY_COUNT and not reply.append((name, offset))

    number, entries = (await lookup_path(file_system, path)).st_ino, [(b"", 0)]
    handle = await file_system.opendir(number, CONTEXT)
    with mock.patch("pyfuse3.readdir_reply", add_entry):
        while True:
            await file_system.readdir(handle, entries[-1][1], reply := [])
            if not reply:
                return [os.fsdecode(name) for name, _ in entries[3:]]
            entries += reply
            if reopens:
                handle = await file_system.opendir(number, CONTEXT)
