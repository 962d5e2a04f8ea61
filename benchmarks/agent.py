"""Measures the Lustre agent's reader and stream parser on a stand-in for a mounted snapshot.

The files are local, each metadata call sleeps first, and the calls of liblustreapi are replaced.
Requests cross a TLS connection from other processes. No figure comes from Lustre.
"""

import functools
import gzip
import os
import re
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Annotated

import typer
from pyroaring import BitMap64

from benchmarks.testbed import print_summary
from fidsync.changelog.fid import format_fid, pack_fid
from fidsync.cluster.topology import ClusterOptions
from fidsync.memory import retain_freed_buffers
from fidsync.processes import create_process_pool
from fidsync.rpc.client import Client
from fidsync.rpc.server import Server, reduce_thread_switch_interval
from fidsync.source.lustre import messages, properties
from fidsync.source.lustre.agent import llapi, send_stream
from fidsync.source.lustre.agent.files import MountedFiles
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.reader import SnapshotReader
from tests.changelog.capture import CAPTURE_DIRECTORY
from tests.support.cluster import Cluster

DELAY_SECONDS = 0.0005
CALLER_COUNT = 6
PACK_BYTES = 12 << 20
RECORD_BYTES = 312


def convert_inode_number(inode_number):
    return pack_fid(llapi.FIRST_NORMAL_SEQUENCE, 0) + inode_number


@functools.cache
def install_stand_in():
    def add_delay(function):
        def call_delayed(*arguments, **options):
            time.sleep(DELAY_SECONDS)
            return function(*arguments, **options)

        return call_delayed

    layout, open_file = (CAPTURE_DIRECTORY / "node/lov-composite.bin").read_bytes(), os.open
    os.open = lambda path, flags, *rest, **options: open_file(
        path, flags & ~os.O_DIRECT, *rest, **options
    )
    os.getxattr = lambda _path, name, **_: layout if name.endswith(".lov") else b"0"
    for name in ("open", "close", "fstat", "listxattr", "getxattr", "lseek"):
        setattr(os, name, add_delay(getattr(os, name)))
    properties.read_flags = add_delay(lambda _: 0)
    llapi.get_data_version = add_delay(lambda _: 1)
    llapi.convert_inode_number = convert_inode_number


class StandInFiles(MountedFiles):
    def _get_path(self, fid):
        install_stand_in()  # In each worker process.
        return super()._get_path(fid)


def create_inodes(directory, count, create_inode):
    fids = []
    for _ in range(count):
        create_inode(path := directory / "new")
        fids.append(convert_inode_number(path.stat().st_ino))
        path.rename(directory / f"[{format_fid(fids[-1])}]")
    return fids


def create_directory(path):
    path.mkdir()
    for index in range(10):
        (path / str(index)).touch()


def call_agent(address, tls, requests):
    client = Client(address, tls)
    replies = map(client.call, requests)
    return sum(len(getattr(reply, "entries", reply)) for reply in replies)


def measure_stream(path, parse_stream, body, repeat_count):
    """Return the seconds for a stream with copies of the records `body`, read through a pipe."""
    with path.open("wb") as file:
        file.write(struct.pack("<IIQ296x", 0, 0, 0x2F5BACBAC))
        file.writelines([body] * repeat_count)
        file.write(struct.pack("<I308x", 5))
    start_time = time.monotonic()
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE, pipesize=1 << 20) as process:
        assert parse_stream(process.stdout, NeighborFilter()).is_complete
    return time.monotonic() - start_time


def list_object_records(stream):
    """Yield the OBJECT record of each plain file, with the FREE and SPILL records after it."""
    for match in re.finditer(re.escape(struct.pack("<II", 19, 44)), stream):
        start = end = match.start() - 16
        end += RECORD_BYTES + -(-struct.unpack_from("<I", stream, start + 28)[0] // 8) * 8
        while (record_type := stream[end]) in (4, 7):
            end += RECORD_BYTES + (record_type == 7) * struct.unpack_from("<Q", stream, end + 16)[0]
        yield stream[start:end]


def measure_parsers(path, object_count, byte_count):
    results = {}
    parsers = {"": send_stream.read_storage_changes, "mdt-": send_stream.read_data_on_mdt_changes}
    for prefix, parse_stream in parsers.items():
        attribute = b"trusted.lov" if prefix else b"trusted.fid"
        data = gzip.decompress(
            (CAPTURE_DIRECTORY / f"node/{prefix}send-stream.bin.gz").read_bytes()
        )
        body = next(record for record in list_object_records(data) if attribute in record)
        seconds = measure_stream(path, parse_stream, body, object_count)
        results[f"{prefix[:3] or 'ost'}_stream_objects_per_s"] = object_count / seconds
        if not prefix:
            header = struct.pack("<I4x8s16xQ272x", 3, body[8:16], 1 << 20)
            body += header + os.urandom(1 << 20)
            seconds = measure_stream(path, parse_stream, body, byte_count >> 20)
            results["stream_GB_per_s"] = byte_count / seconds / 1e9
    return results


def run_benchmark(
    files: int = 200_000,
    data_bytes: int = 2400 << 20,
    directory: Annotated[Path | None, typer.Option(help="Parent of the stand-in.")] = None,
):
    """The last line is JSON."""
    reduce_thread_switch_interval()
    retain_freed_buffers()
    with (
        print_summary() as summary,
        tempfile.TemporaryDirectory(dir=directory) as name,
        create_process_pool(CALLER_COUNT, retain_freed_buffers) as callers,
    ):
        root = Path(name)
        summary |= measure_parsers(root / "stream", files, data_bytes)
        (root / ".lustre/lost+found").mkdir(parents=True)
        (by_fid := root / ".lustre/fid").mkdir()
        fids = create_inodes(by_fid, files, lambda path: path.write_bytes(bytes(1024)))
        directories = create_inodes(by_fid, files // 20, create_directory)
        large_fids = create_inodes(
            by_fid, data_bytes // PACK_BYTES, lambda path: path.write_bytes(os.urandom(PACK_BYTES))
        )
        (cluster := Cluster(root / "cluster")).configure(ClusterOptions())
        tls, reader = cluster.config.primary_tls, SnapshotReader(StandInFiles(root, print, []))
        handlers = {
            messages.ReadInodes: reader.read_inodes,
            messages.ListDirectories: reader.list_directories,
            messages.ReadData: reader.read_data,
        }
        address = f"127.0.0.1:{Server('127.0.0.1:0', tls, handlers).port}"

        def measure_rate(requests, expected_count):
            parts = [requests[index::CALLER_COUNT] for index in range(CALLER_COUNT)]
            start_time = time.monotonic()
            counts = callers.map(functools.partial(call_agent, address, tls), parts)
            assert sum(counts) == expected_count
            return expected_count / (time.monotonic() - start_time)

        def split_fids(request_type, all_fids, size):
            starts = range(0, len(all_fids), size)
            return [request_type("cut", BitMap64(all_fids[i : i + size])) for i in starts]

        warm_up_fids = fids[:8192]  # Starts the processes.
        measure_rate(split_fids(messages.ReadInodes, warm_up_fids, 1024), len(warm_up_fids))
        summary["inodes_per_s"] = measure_rate(split_fids(messages.ReadInodes, fids, 4096), files)
        requests = split_fids(messages.ListDirectories, directories, 2048)
        summary["directories_per_s"] = measure_rate(requests, 10 * len(directories)) / 10
        requests = [messages.ReadData("cut", [(fid, 0, PACK_BYTES)]) for fid in large_fids * 3]
        summary["data_GB_per_s"] = measure_rate(requests, len(requests) * PACK_BYTES) / 1e9
        subprocess.run(["rm", "-r", by_fid], check=True)  # Without the delays.


if __name__ == "__main__":
    typer.run(run_benchmark)
