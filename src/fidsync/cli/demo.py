import contextlib
import os
import shutil
import signal
import stat
import tempfile
import time
from collections import deque
from pathlib import Path
from typing import Annotated

import typer
from blake3 import blake3
from rich.live import Live
from rich.text import Text

from fidsync.cli.output import print_warning
from fidsync.cli.recovery_options import show_progress
from fidsync.cluster.launcher import LocalCluster
from fidsync.cluster.process import stop_nodes
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import Config
from fidsync.control.client import request_sync
from fidsync.errors import FidsyncError
from fidsync.monitoring.reader import DEFAULT_FLAG_TIMEOUT_SECONDS, StatusReader
from fidsync.recovery.access import limit_mode_for_other_group
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.tree import read_all_files
from fidsync.sim.connections import get_simulator_config
from fidsync.sim.load.generator import LoadGenerator
from fidsync.sim.load.workload import WorkloadSettings

_SYNC_TIMEOUT_SECONDS = 180.0
_SAMPLE_INTERVAL_SECONDS = 0.5
_RATE_SAMPLE_COUNT = 5
_CHART_WIDTH = 60
_CHART_BARS = "▁▂▃▄▅▆▇█"
_CHART_SECONDS_PER_BAR = 1.5

Fingerprints = dict[bytes, tuple[int, int, bytes]]  # Path to mode, mtime and content hash.


def run_command(
    rate: Annotated[int, typer.Option(min=1, max=100_000, help="Changes per second.")] = 2000,
    duration: Annotated[int, typer.Option(min=3, max=600, help="Seconds of load.")] = 30,
) -> None:
    """Replicate a simulated file system under load, kill a sender, destroy the primary site,
    restore the backup and compare the result. Uses a temporary directory and needs no root.
    """
    for signal_number in (signal.SIGTERM, signal.SIGHUP):  # The nodes would outlive this process.
        signal.signal(signal_number, signal.default_int_handler)
    cluster = LocalCluster(Path(tempfile.mkdtemp(prefix="fidsync-demo-")))
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, cluster.directory)
        cluster.configure(ClusterOptions())
        try:
            _run_steps(cluster, rate, duration)
        except FidsyncError:
            cleanup.pop_all()
            print_warning(f"the data and the logs are kept in {cluster.directory}")
            raise
        finally:
            stop_nodes(cluster.list_nodes(), signal.SIGKILL)


def _run_steps(cluster: LocalCluster, rate: int, duration_seconds: int) -> None:
    config = cluster.load_config()
    source = get_simulator_config(config)
    typer.secho("1. Start both sites", bold=True)
    cluster.start()
    request_sync(config, _SYNC_TIMEOUT_SECONDS)
    _print_result(
        f"{len(source.metadata_servers)} metadata servers, {len(source.storage_servers)} storage "
        f"servers, {len(config.senders)} senders and {len(config.receivers)} receivers are up."
    )

    typer.secho(f"2. Replicate {rate:,} changes/s for {duration_seconds} s", bold=True)
    _run_load(cluster, rate, duration_seconds)

    typer.secho("3. Wait for the last changes, and read every file of the primary", bold=True)
    request_sync(config, _SYNC_TIMEOUT_SECONDS)
    expected = _fingerprint_source(config)
    _print_result(f"It has {len(expected):,} files and directories.")

    typer.secho("4. Destroy the primary site", bold=True)
    stop_nodes(cluster.list_nodes(), signal.SIGKILL)
    for server in source.metadata_servers + source.storage_servers:
        shutil.rmtree(server.data_directory)
    _print_result("All nodes are killed and their disks deleted. Only the repository remains.")

    typer.secho("5. Restore the newest recovery point, and compare it", bold=True)
    destination = cluster.directory / "restored"
    with show_progress() as report_progress:
        repository = Repository.open(config.repository)
        restore_point(repository, destination, report_progress=report_progress)
    if differences := expected.items() ^ _fingerprint_directory(destination).items():
        raise FidsyncError(f"the restored tree differs from the primary at {min(differences)[0]!r}")
    _print_result(f"All {len(expected):,} match in name, mode, time and content.", color="green")


def _run_load(cluster: LocalCluster, rate: int, duration_seconds: int) -> None:
    """Display the rate and the point age, and kill the coordinator after a third of the load."""
    config = cluster.load_config()
    reader = StatusReader(config, DEFAULT_FLAG_TIMEOUT_SECONDS)
    samples = deque([(time.monotonic(), 0)], maxlen=_RATE_SAMPLE_COUNT)
    kill_time = time.monotonic() + duration_seconds / 3
    killed_names: list[str] = []
    ages: list[float] = []
    with (
        LoadGenerator(config, WorkloadSettings(), rate, duration_seconds) as load,
        Live(transient=True) as display,
    ):
        while not (load.is_finished() and ages):
            time.sleep(_SAMPLE_INTERVAL_SECONDS)
            status = reader.read_status()
            now, change_count = time.monotonic(), load.get_change_count()
            if not killed_names and now >= kill_time:
                killed_names = [node.name for node in status.nodes if node.is_coordinator][:1]
                for name in killed_names:
                    cluster.get_node(name).send_signal(signal.SIGKILL)
                    print(f"   Killed the coordinating sender, {name}.", flush=True)
            ages.append(status.point_age_seconds or 0.0)
            current_rate = (change_count - samples[0][1]) / (now - samples[0][0])
            samples.append((now, change_count))
            display.update(
                Text(
                    f"   Changes/s       {current_rate:,.0f}\n"
                    f"   Recovery point  {status.point_id}\n"
                    f"   Point age       {ages[-1]:.1f} s\n"
                    f"                   {_draw_chart(ages)}"
                )
            )
        report = load.wait_for_report()
    _print_result(
        f"{report.change_count:,} changes at {report.changes_per_second:,.0f}/s. Point age: "
        f"median {sorted(ages)[len(ages) // 2]:.1f} s, maximum {max(ages):.1f} s."
    )


def _draw_chart(ages: list[float]) -> str:
    levels = (int(age / _CHART_SECONDS_PER_BAR) for age in ages[-_CHART_WIDTH:])
    return "".join(_CHART_BARS[min(level, len(_CHART_BARS) - 1)] for level in levels)


def _print_result(text: str, color: str | None = None) -> None:
    typer.secho(f"   {text}", fg=color)


def _predict_restored_mode(mode: int, gid: int) -> int:
    """A restore reduces the permissions of a file whose group it cannot set."""
    if os.geteuid() == 0 or gid in (os.getegid(), *os.getgroups()):
        return mode
    return limit_mode_for_other_group(mode)


def _fingerprint_source(config: Config) -> Fingerprints:
    with SimulatorClient(config) as client:
        return {
            path or b".": (
                _predict_restored_mode(attributes.mode, attributes.gid),
                attributes.mtime_ns,
                blake3(data).digest(),
            )
            for path, attributes, data in read_all_files(client)
        }


def _fingerprint_directory(root: Path) -> Fingerprints:
    fingerprints = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        digest = blake3(path.read_bytes() if stat.S_ISREG(status.st_mode) else b"").digest()
        fingerprints[bytes(path.relative_to(root))] = status.st_mode, status.st_mtime_ns, digest
    return fingerprints
