"""Checks the result of a failback. Trees are those of `tests.support.trees`."""

import contextlib
import json
import os
import re
import socket
import stat
import subprocess

import msgspec

from fidsync.cluster.link import LinkEmulator, LinkSettings
from fidsync.cluster.topology import find_free_addresses
from fidsync.config import read_settings
from fidsync.sim.client import SimulatorClient
from tests.support.cli import start_fidsync
from tests.support.trees import assert_trees_equal, read_source_tree

UNREPLICATED_PATTERN = re.compile(rb"fidsync-unreplicated-\d+(?:/files/(.*))?", re.S)


def check_failback(config, live_tree, unreplicated_files, source_tree=None):
    """`unreplicated_files` has the path and the fields of each file that only the source had."""
    source_tree = source_tree or read_source_tree(config)
    matches = {path: UNREPLICATED_PATTERN.match(path) for path in source_tree}
    assert_trees_equal(
        {path: source_tree[path] for path in matches if not matches[path]}, live_tree
    )
    moved_files = [(old, source_tree[path]) for path, old in map_moved_paths(source_tree).items()]
    for path in filter(matches.get, matches):
        assert re.sub(rb"\.~\d+~\Z", b"", path) in source_tree, f"{path} needs no suffix"
    moved, expected = map(_describe_files, (moved_files, unreplicated_files))
    assert moved == expected, f"lost: {expected - moved}; wrongly moved aside: {moved - expected}"
    with SimulatorClient(config) as client:
        list_paths = [
            path
            for path, match in matches.items()
            if match and not match[1] and path.endswith(b".jsonl")
        ]
        lines = b"".join(client.read_file(b"/" + path) for path in list_paths).splitlines()
    listed_paths = {os.fsencode(json.loads(line)["path"])[1:] for line in lines}
    assert {path for path, _ in unreplicated_files} <= listed_paths


def map_moved_paths(source_tree):
    """Return the former path of each file that was moved aside."""
    return {
        path: old_path
        for path, fields in source_tree.items()
        if (old_path := get_former_path(path)) and not stat.S_ISDIR(fields["mode"])
    }


def get_former_path(path):
    """Return None unless `path` was moved aside."""
    match = UNREPLICATED_PATTERN.match(path)
    return re.sub(rb"\.~\d+~(?=/|\Z)", b"", match[1]) if match and match[1] else None


def _describe_files(files):
    return {(path, fields["content"], fields["size"], fields["mode"]) for path, fields in files}


def route_through_link(cluster, writer_address, tls_directory=None):
    """Put the source and the writer behind a new link, as the backup site sees them.

    Return the link emulator, and the configuration file and the writer's address that use it.
    That file takes its certificates and keys from `tls_directory`, if there is one.
    """
    emulator, settings = LinkEmulator(LinkSettings()), read_settings(cluster.config_path)
    writer = {"address": writer_address}
    for node in [
        writer,
        *settings["source"]["metadata_servers"],
        *settings["source"]["storage_servers"],
    ]:
        listener = socket.create_server(("127.0.0.1", 0))
        emulator.add_route(listener, node["address"])
        node["address"] = f"127.0.0.1:{listener.getsockname()[1]}"
    if tls_directory:
        for section in (settings["primary_tls"], settings["backup_tls"]):
            section |= {key: str(tls_directory / os.path.basename(section[key])) for key in section}
    config_path = cluster.config_path.with_name("backup-site.toml")
    config_path.write_bytes(msgspec.toml.encode(settings))
    return emulator, config_path, writer["address"]


@contextlib.contextmanager
def start_writer(cluster, *arguments, address=None):
    """Yield the address of a running `failback-writer`, and its process."""
    address = address or next(find_free_addresses(set()))
    arguments = "failback-writer", "-c", cluster.config_path, "--listen", address, *arguments
    with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline().startswith("Listening")
        yield address, process
