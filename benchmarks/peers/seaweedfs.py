"""`weed filer.sync` between two SeaweedFS servers on the loopback interface.

Version 4.09 replicates renames, and 4.18 drops them. See journal/measurements/peers.md.
"""

import base64
import contextlib
import http.client
import itertools
import json
import time
from functools import partial

from benchmarks.peers.workload import FILE_BYTES, TIMEOUT_SECONDS, map_jobs, run_daemon, time_drain
from fidsync.cluster.topology import find_free_addresses
from fidsync.sim.replay import trace
from tests.support.waiting import wait_until

SERVER_COMMAND = [
    *["weed", "server", "-dir=.", "-filer", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"],
    *["-master.telemetry=false", "-volume.max=100", "-volume.minFreeSpace=0"],
    f"-filer.saveToFilerLimit={2 * FILE_BYTES}",  # Small files travel within their events.
]


class Filer(http.client.HTTPConnection):
    def __init__(self, address):
        """`address` has the form HOST:HTTP_PORT.GRPC_PORT."""
        super().__init__(address.rpartition(".")[0])

    def call(self, method, path, body=None):
        """Return the body of the reply, or None if `path` does not exist."""
        self.request(method, f"/data/{path}", body, {"Accept": "application/json"})
        response = self.getresponse()
        content = response.read()
        if method == "GET" and response.status == 404:
            return None
        assert response.status < 300, (method, path, response.status, content)
        return content

    def read_files(self, directory):
        listing = json.loads(self.call("GET", f"{directory}/?limit=100000"))
        for entry in listing["Entries"] or []:
            path = entry["FullPath"].removeprefix("/data/")
            if entry["Mode"] >> 31:  # Go's os.ModeDir.
                yield from self.read_files(path)
            else:
                yield path, base64.b64decode(entry.get("Content") or "") or self.call("GET", path)


def run_seaweedfs(workload, directory):
    addresses = find_free_addresses(set())
    with (
        _run_server(directory / "source", addresses) as source,
        _run_server(directory / "backup", addresses) as backup,
    ):
        map_jobs(partial(_populate_servers, [source, backup], workload))
        time.sleep(0.01)
        start_time_ms = time.time_ns() // 10**6
        map_jobs(partial(_apply_lines, source, workload.generate_changes))
        Filer(source).call("PUT", "drained", b"marker")
        command = ["weed", "filer.sync", f"-a={source}", f"-b={backup}", "-isActivePassive"]
        command += ["-concurrency=128", *(f"-{side}.fromTsMs={start_time_ms}" for side in "ab")]
        with contextlib.ExitStack() as stack:
            with time_drain("seaweedfs", workload):
                stack.enter_context(run_daemon(command, directory))
                wait_until(partial(Filer(backup).call, "GET", "drained"), TIMEOUT_SECONDS)
            time.sleep(2)  # The marker can overtake the events that are in progress.
            return sum(map_jobs(partial(_count_differences, backup, workload)))


@contextlib.contextmanager
def _run_server(directory, addresses):
    def is_ready():
        with contextlib.suppress(OSError, AssertionError):  # Status 500 until a volume exists.
            return Filer(address).call("PUT", "started", bytes(4 * FILE_BYTES))

    ports = {
        f"{service}.{option}": next(addresses).rpartition(":")[2]
        for service in ["master", "volume", "filer"]
        for option in ["port", "port.grpc"]
    }
    address = f"127.0.0.1:{ports['filer.port']}.{ports['filer.port.grpc']}"
    directory.mkdir()
    with run_daemon([*SERVER_COMMAND, *(f"-{key}={ports[key]}" for key in ports)], directory):
        wait_until(is_ready)
        yield address


def _populate_servers(addresses, workload, job):
    """Odd jobs reverse the order of `addresses`, so that both servers are busy."""
    for address in reversed(addresses) if job % 2 else addresses:
        _apply_lines(address, workload.generate_files, job)


def _apply_lines(address, generate_lines, job):
    """Every write replaces a whole file, and an upload creates the file and its directories."""
    filer = Filer(address)
    for line in generate_lines(job):
        match line:
            case trace.Write():
                filer.call("PUT", line.path, _generate_content(line))
            case trace.Rename():
                filer.call("POST", f"{line.target}?mv.from=/data/{line.path}")
            case trace.Unlink():
                filer.call("DELETE", line.path)


def _count_differences(address, workload, job):
    last_writes = {}
    for line in itertools.chain(workload.generate_files(job), workload.generate_changes(job)):
        match line:
            case trace.Write():
                last_writes[line.path] = line
            case trace.Rename():
                last_writes[line.target] = last_writes.pop(line.path)
            case trace.Unlink():
                del last_writes[line.path]
    expected = {(path, _generate_content(line)) for path, line in last_writes.items()}
    return len(dict(expected.symmetric_difference(Filer(address).read_files(job))))


def _generate_content(write):
    return b"".join(block for _, block in write.generate_blocks())
