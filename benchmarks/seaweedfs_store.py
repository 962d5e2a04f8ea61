"""Runs the servers of a SeaweedFS store that keeps one copy. Each command stays in the foreground.

Start `master` on one host, `volume` on each storage host, and `gateway` on each host that uses the
store. A server also uses the port after its own, for gRPC. It needs `weed` 4.18 on PATH.
"""

import contextlib
import functools
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.testbed import call_periodically
from tests.support.waiting import wait_until

BUCKET = "fidsync"
MASTER_PORT, FILER_PORT, VOLUME_PORT, GATEWAY_PORT = 9330, 9332, 9334, 9336
START_TIMEOUT_SECONDS = 120
# The master's own interval is 14 minutes, in which the lab workload writes 230 GB.
VACUUM_INTERVAL_SECONDS = 10
VACUUM_GARBAGE_FRACTION = 0.5
VACUUM_TIMEOUT_SECONDS = 600
GROWTH_INTERVAL_SECONDS = 1
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Host = Annotated[str, typer.Argument(help="The name of this host.")]
Master = Annotated[str, typer.Argument(help="The host of the master and the filer.")]

app = typer.Typer(help=__doc__)


def build_command(service, host, port, *options):
    return [
        "weed",
        service,
        f"-ip.bind={host}",
        f"-port={port}",
        f"-port.grpc={port + 1}",
        *options,
    ]


def format_address(host, port):
    return f"{host}:{port}.{port + 1}"


def send_request(host, port, path, method="GET", timeout_seconds=10):
    """Return whether the server reported success."""
    request = urllib.request.Request(f"http://{host}:{port}{path}", method=method)
    with contextlib.suppress(OSError), OPENER.open(request, timeout=timeout_seconds):
        return True
    return False


def add_volumes(host, min_count):
    """The master adds volumes only when nearly all are full. One server then gets all writes."""
    url = f"http://{host}:{MASTER_PORT}/dir/status"
    with contextlib.suppress(OSError), OPENER.open(url, timeout=10) as response:
        layouts = json.load(response)["Topology"]["Layouts"] or []
        for layout in layouts:
            count = min_count - len(layout["writables"] or [])
            if layout["collection"] == BUCKET and count > 0:
                send_request(host, MASTER_PORT, f"/vol/grow?collection={BUCKET}&count={count}")


@app.command("master")
def run_master(
    host: Host,
    directory: Path,
    writable_volumes: Annotated[int, typer.Option(help="At least one per volume server.")] = 24,
    volume_mebibytes: int = 512,
):
    """Run the master and the filer, create the bucket, and keep reclaiming deleted data."""
    directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    master_options = ["-mdir=.", "-peers=none", "-telemetry=false", "-defaultReplication=000"]
    master_options += [f"-volumeSizeLimitMB={volume_mebibytes}"]
    # By default, a vacuum checks only one volume of each server in 10 s.
    master_options += ["-maxParallelVacuumPerServer=1000"]
    filer_options = [f"-master={format_address(host, MASTER_PORT)}", "-localSocket=filer.sock"]
    commands = [
        build_command("master", host, MASTER_PORT, f"-ip={host}", *master_options),
        build_command("filer", host, FILER_PORT, f"-ip={host}", *filer_options),
    ]
    environment = os.environ | {"WEED_MASTER_VOLUME_GROWTH_COPY_1": str(writable_volumes)}
    with contextlib.ExitStack() as stack:
        processes = [subprocess.Popen(each, cwd=directory, env=environment) for each in commands]
        for process in processes:
            stack.callback(process.kill)

        def ensure_bucket():
            assert all(process.poll() is None for process in processes), "a server has exited"
            arguments = host, FILER_PORT, f"/buckets/{BUCKET}/"
            return send_request(*arguments) or send_request(*arguments, "POST")

        wait_until(ensure_bucket, START_TIMEOUT_SECONDS)
        keep_volumes = functools.partial(add_volumes, host, writable_volumes)
        stack.enter_context(call_periodically(keep_volumes, GROWTH_INTERVAL_SECONDS))
        while all(process.poll() is None for process in processes):
            path = f"/vol/vacuum?garbageThreshold={VACUUM_GARBAGE_FRACTION}"
            send_request(host, MASTER_PORT, path, timeout_seconds=VACUUM_TIMEOUT_SECONDS)
            time.sleep(VACUUM_INTERVAL_SECONDS)
    sys.exit("the master or the filer has exited")


@app.command("volume")
def run_volume_server(host: Host, master: Master, directory: Path):
    """Store data in DIRECTORY, until its file system is full."""
    directory.mkdir(parents=True, exist_ok=True)
    options = [f"-ip={host}", f"-master={format_address(master, MASTER_PORT)}", f"-dir={directory}"]
    options += ["-max=0", "-preStopSeconds=0"]
    os.execvp("weed", build_command("volume", host, VOLUME_PORT, *options))


@app.command("gateway")
def run_gateway(host: Host, master: Master, directory: Path):
    """Serve S3 at http://HOST:9336, to clients that have this process's AWS_* credentials."""
    directory.mkdir(parents=True, exist_ok=True)
    os.chdir(directory)
    wait_until(
        lambda: send_request(master, FILER_PORT, f"/buckets/{BUCKET}/"), START_TIMEOUT_SECONDS
    )
    options = [f"-filer={format_address(master, FILER_PORT)}", "-port.iceberg=0"]
    os.execvp("weed", build_command("s3", host, GATEWAY_PORT, *options, "-localSocket=s3.sock"))
