"""Executes a trace. The operations of a stream run one at a time, and streams run concurrently."""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial

from fidsync.changelog.fid import ROOT_FID
from fidsync.config import Config
from fidsync.sim.client.driver import Task
from fidsync.sim.client.fid_api import FidApi
from fidsync.sim.client.path_api import PathApi
from fidsync.sim.client.pool import ClientPool, Worker, partition_by_weight
from fidsync.sim.layout import is_directory
from fidsync.sim.replay import trace
from fidsync.sim.replay.trace import TraceError, TraceOperation

# Bounds memory. An additional barrier after this many operations violates no ordering.
_MAX_SEGMENT_OPERATIONS = 1_000_000

_Stream = list[tuple[int, TraceOperation]]  # Line numbers and operations.


def replay_trace(config: Config, lines: Iterable[bytes], process_count: int) -> int:
    """Return the number of operations once all are durable. Raise `TraceError` if one fails."""
    operation_count = 0
    with ClientPool(config, process_count) as pool:
        for streams in _read_segments(lines):
            lengths = {stream_id: float(len(stream)) for stream_id, stream in streams.items()}
            futures = [
                pool.submit(partial(_run_streams, [streams[stream_id] for stream_id in stream_ids]))
                for stream_ids in partition_by_weight(lengths, process_count)
            ]
            for future in futures:
                future.result()
            operation_count += sum(map(len, streams.values()))
    return operation_count


def execute_operation(paths: PathApi, operation: TraceOperation) -> Task[object]:
    path = _encode_text(operation.path)
    match operation:
        case trace.Create():
            return paths.mknod(path, operation.mode & 0o7777)
        case trace.Write():
            return _write_blocks(paths, operation)
        case trace.Rename():
            return paths.rename(path, _encode_text(operation.target))
        case trace.Unlink():
            return paths.unlink(path)
        case trace.Mkdir():
            return paths.mkdir(path, operation.mode)
        case trace.Rmdir():
            return paths.rmdir(path)
        case trace.Truncate():
            return paths.truncate(path, operation.size)
        case trace.Link():
            return paths.link(path, _encode_text(operation.target))
        case trace.Symlink():
            return paths.symlink(_encode_text(operation.target), path)
        case trace.Chmod():
            return paths.chmod(path, operation.mode)
        case trace.Chown():
            return paths.chown(path, operation.uid, operation.gid)
        case trace.Utime():
            return paths.utime(path, operation.mtime_ns, atime_ns=operation.mtime_ns)
        case trace.Setxattr():
            return paths.setxattr(path, _encode_text(operation.name), _encode_text(operation.value))
        case trace.Removexattr():
            return paths.removexattr(path, _encode_text(operation.name))


def _encode_text(text: str) -> bytes:
    """Unlike `os.fsencode`, this gives the same bytes in every locale."""
    return text.encode(errors="surrogateescape")


def _write_blocks(paths: PathApi, operation: trace.Write) -> Task[None]:
    handle = yield from paths.open(_encode_text(operation.path), os.O_WRONLY)

    def write_all() -> Task[None]:
        for offset, data in operation.generate_blocks():
            yield from paths.fids.write(handle, offset, data)

    yield from paths.fids.write_and_close(write_all(), handle)


def _read_segments(lines: Iterable[bytes]) -> Iterator[dict[int, _Stream]]:
    """Yield the operations between consecutive barriers, by stream."""
    streams: dict[int, _Stream] = defaultdict(list)
    operation_count = 0
    try:
        for line_number, line in trace.read_trace(lines):
            if isinstance(line, trace.Barrier) or operation_count == _MAX_SEGMENT_OPERATIONS:
                yield streams
                streams, operation_count = defaultdict(list), 0
            if not isinstance(line, trace.Barrier):
                streams[line.stream].append((line_number, line))
                operation_count += 1
    except TraceError:
        yield streams  # The lines before a malformed line still run.
        raise
    yield streams


def _run_streams(streams: list[_Stream], worker: Worker) -> None:
    failures: list[str] = []

    def run_stream(stream: _Stream) -> Task[None]:
        paths = _CachingPathApi(worker.client.fids)
        for line_number, operation in stream:
            if failures or worker.is_stopping:
                return
            try:
                yield from execute_operation(paths, operation)
            except (OSError, UnicodeEncodeError) as error:
                name = type(operation).__name__.lower()
                failures.append(f"line {line_number}: {name} {operation.path!r} failed: {error}")

    worker.client.run_tasks(map(run_stream, streams))
    if failures:
        raise TraceError(failures[0])


class _CachingPathApi(PathApi):
    """Caches the directories of one stream until the next barrier.

    Only a barrier orders a stream's lookups after another stream's renames.
    """

    def __init__(self, fids: FidApi) -> None:
        super().__init__(fids)
        self._directories: dict[tuple[int, bytes], int] = {}

    def resolve_parent(self, path: str | bytes) -> Task[tuple[int, bytes]]:
        entry = yield from super().resolve_parent(path)
        self._directories.pop(entry, None)  # The caller may rename, replace or remove the entry.
        return entry

    def rename(self, path: str | bytes, new_path: str | bytes) -> Task[None]:
        entry = yield from self.resolve_parent(path)
        yield from super().rename(path, new_path)
        self._directories.pop(entry, None)  # `new_path` can lead through it.

    def resolve_directory(self, path: bytes) -> Task[int]:
        fid = ROOT_FID
        for name in filter(None, path.split(b"/")):
            entry = fid, name
            fid = self._directories.get(entry) or (yield from self.fids.find_entry(*entry))
            if not is_directory(fid) or name == b"..":
                return (yield from super().resolve_directory(path))
            self._directories[entry] = fid
        return fid
