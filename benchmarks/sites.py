"""Measures replication with the source, senders, receivers and S3 store on separate hosts.

Run `configure` once, and copy its directory to every host. Then run `store`, `capacity` and
`start` on the hosts, `populate` and `load` on the clients, and the measurements on a host that
reaches both sites even during an outage. End with `verify`. `benchmarks.host_resources` reports on
each host, and `benchmarks.time_table` shows where the time went. The hosts' clocks must agree.
Each host that uses the store needs its AWS_* variables.
"""

import contextlib
import itertools
import math
import os
import signal
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import tomli_w
import typer

from benchmarks import capacity, seaweedfs_store, slow_cuts
from benchmarks.age_log import record_samples, summarize_samples
from benchmarks.lab import summarize_load
from benchmarks.seaweedfs_store import BUCKET
from benchmarks.testbed import REPLICATOR_ROLES, Testbed, print_summary
from fidsync.cluster.certificates import SITES, create_certificates, get_tls_config
from fidsync.cluster.process import stop_nodes
from fidsync.config import BaseConfig, ReplicationConfig, parse_address
from fidsync.repository.repository import Repository
from fidsync.sim.disk import format_disk
from fidsync.sim.load import generator
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source

SHARDS_PER_TREE = 8
TREE_RATE = 5000
LOAD_REPORT_SECONDS = 10

Hosts = Annotated[str, typer.Option(help="Comma-separated host names.")]
Trees = Annotated[list[int], typer.Argument(help="Each tree has its own jobs and client process.")]
Rate = Annotated[int | None, typer.Option(help="Of each tree. 5,000, or 40,000 with --lab.")]
Lab = Annotated[bool, typer.Option(help="The lab profile, scaled by --rate.")]
Skew = Annotated[float, typer.Option(help="A tree's shard of rank N has the weight 1 / N^SKEW.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)
app.add_typer(seaweedfs_store.app, name="store")
app.add_typer(capacity.app, name="capacity")


class Deployment(Testbed):
    """The nodes of one configuration file that run on `host`."""

    def __init__(self, config_path, host=None):
        super().__init__(config_path.parent)
        self.config_path, self.host = self.directory / config_path.name, host

    def list_nodes(self):
        config = self.config
        roles = {
            "mds": config.source.metadata_servers,
            "oss": config.source.storage_servers,
            "receiver": config.receivers,
            "sender": config.senders,
        }
        return [
            self._describe_node(role, node)
            for role, nodes in roles.items()
            for node in nodes
            if parse_address(node.address)[0] == self.host
        ]

    def start(self, nodes=None):
        """Receivers cache in DIRECTORY/cache/HOST. `cache` can be a symbolic link."""
        os.environ["XDG_CACHE_HOME"] = str(self.directory / "cache" / self.host)
        super().start(nodes)

    def open_repository(self):
        self.repository = Repository.open(self.config.repository)
        return self

    def _check_exists(self):
        """A deployment has no link emulator."""


@app.command("configure")
def write_configurations(
    directory: Path,
    metadata: Hosts,
    storage: Hosts,
    senders: Hosts,
    receivers: Hosts,
    nodes: Annotated[list[int], typer.Option(help="Senders, and receivers. Repeatable.")],
    shards: Annotated[int, typer.Option(help="Metadata servers, on the --metadata hosts.")] = 8,
    storage_nodes: Annotated[int, typer.Option(help="Servers on the --storage hosts.")] = 400,
    base_files: Annotated[int, typer.Option(help="Computed files below /base.")] = 0,
    retention: Annotated[float, typer.Option(help="Seconds for which points are kept.")] = 60,
    backlog_cap: int = ReplicationConfig().backlog_cap_records,
    first_port: int = 10_000,
    lustre: Annotated[
        tuple[float, float] | None,
        typer.Option(help="The Lustre profile, with these seconds per barrier and per mount."),
    ] = None,
):
    """Write DIRECTORY/N.toml for each --nodes N. All replicate one source, to separate backups."""
    ports = itertools.count(first_port)

    def list_nodes(prefix, hosts, node_count, address_keys=("address", "metrics_address")):
        return [
            {"name": f"{prefix}{index}", **{key: f"{host}:{next(ports)}" for key in address_keys}}
            for index, host in zip(range(node_count), itertools.cycle(hosts.split(",")))
        ]

    servers = {
        key: [
            node | {"data_directory": f"nodes/{node['name']}"}
            for node in list_nodes(role, hosts, count, ["address"])
        ]
        for key, role, hosts, count in [
            ("metadata_servers", "mds", metadata, shards),
            ("storage_servers", "oss", storage, storage_nodes),
        ]
    }
    common_settings = {
        "source": {"type": "simulator", "identity": str(uuid.uuid4()), **servers},
        **{f"{site}_tls": msgspec.to_builtins(get_tls_config(Path("tls"), site)) for site in SITES},
    }
    if base_files:
        base = BaseConfig(base_files, shards, storage_nodes)
        common_settings["source"]["base"] = msgspec.to_builtins(base)
    if lustre:
        common_settings["source"] |= slow_cuts.describe_source(*lustre, costs={})
    directory.mkdir(parents=True)
    create_certificates(directory / "tls")
    for count in nodes:
        settings = common_settings | {
            "repository": f"s3://{BUCKET}/nodes{count}",
            "replication": {"consumer": f"nodes{count}", "backlog_cap_records": backlog_cap},
            "senders": list_nodes(f"sender{count}-", senders, count),
            "receivers": list_nodes(f"receiver{count}-", receivers, count),
        }
        (path := directory / f"{count}.toml").write_text(tomli_w.dumps(settings))
        Deployment(path).set_retention(retention)
        if lustre:
            Deployment(path).update_settings({"replication": slow_cuts.REPLICATION_SETTINGS})


@app.command("start")
def start_nodes(config: Path, host: str):
    """Start the nodes of HOST that are down."""
    deployment = Deployment(config, host)
    source = deployment.config.source
    for node in source.metadata_servers + source.storage_servers:
        if parse_address(node.address)[0] == host and not Path(node.data_directory).exists():
            format_disk(source, node)
    deployment.start()


@app.command("stop")
def stop_host(config: Path, host: str):
    """Stop the nodes of HOST."""
    Deployment(config, host).stop()


@app.command("restart")
def restart_replicator(config: Path, host: str, unix_time: float):
    """Kill the senders and receivers of HOST now, and start them at UNIX_TIME."""
    deployment = Deployment(config, host)
    nodes = deployment.select_nodes(*REPLICATOR_ROLES)
    stop_nodes(nodes, signal.SIGKILL)
    sleep_until(unix_time)
    deployment.start(nodes)


def sleep_until(unix_time):
    time.sleep(max(unix_time - time.time(), 0))


def describe_trees(config, trees, is_lab, rate, skew):
    """Return a workload for each tree, and its rate. The trees share all cores of this host."""
    generator.DEFAULT_PROCESS_LIMIT = max(1, len(os.sched_getaffinity(0)) // len(trees))
    rate = rate or (LAB_RATE if is_lab else TREE_RATE)
    shard_count, workloads = len(config.source.metadata_servers), []
    for tree in trees:
        weights = [0.0] * shard_count
        for index in range(min(SHARDS_PER_TREE, shard_count)):
            weights[(tree * SHARDS_PER_TREE + index) % shard_count] = (index + 1) ** -skew
        workload = WorkloadSettings(
            seed=time.time_ns(),
            root_name=b"jobs-%d" % tree,
            lab_root_name=b"lab-%d" % tree if tree else b"lab",
            job_count=max(10, rate // 40) if is_lab else 250,
            shard_weights=tuple(weights),
            profile=Profile.LAB if is_lab else Profile.SMALL_FILES,
        )
        workloads.append(workload)
    return workloads, rate


@app.command("populate")
def populate_trees(
    config: Path,
    trees: Trees,
    files: int = 1_000_000,
    file_size: int = 64,
    lab: Lab = False,
    rate: Rate = None,
    skew: Skew = 0,
):
    """Add --files files to each of TREES. Pass the same --lab, --rate and --skew as to `load`."""
    settings, start_time = Deployment(config).config, time.monotonic()
    workloads, rate = describe_trees(settings, trees, lab, rate, skew)

    def populate_tree(workload):
        small_files = msgspec.structs.replace(workload, mean_file_bytes=file_size)
        generator.populate_files(settings, small_files, files)
        if lab:
            generator.prepare_load(settings, workload, rate)

    with print_summary() as summary, ThreadPoolExecutor(len(trees)) as executor:
        list(executor.map(populate_tree, workloads))
        summary["populate_s"] = time.monotonic() - start_time


@app.command("load")
def generate_load(
    config: Path,
    trees: Trees,
    duration: float = 600,
    lab: Lab = False,
    rate: Rate = None,
    skew: Skew = 0,
):
    """Change TREES until --duration or SIGTERM. Print the total rate every 10 seconds."""
    settings = Deployment(config).config
    workloads, rate = describe_trees(settings, trees, lab, rate, skew)
    with print_summary() as summary, contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(generator.LoadGenerator(settings, workload, rate, duration))
            for workload in workloads
        ]
        signal.signal(signal.SIGTERM, lambda *_: [load.request_stop() for load in loads])
        previous_count = 0
        while not all(load.is_finished() for load in loads):
            time.sleep(LOAD_REPORT_SECONDS)
            count = sum(load.get_change_count() for load in loads)
            print(f"{time.time():.0f} {(count - previous_count) / LOAD_REPORT_SECONDS:.0f}")
            previous_count = count
        reports = [load.wait_for_report() for load in loads]
        figures = list(map(summarize_load, reports))
        for key in figures[0]:
            summary[key] = (max if "latency" in key else sum)(each[key] for each in figures)
        summary["failed_changes"] = sum(report.failed_change_count for report in reports)


@app.command("first-point")
def measure_first_point(config: Path, unix_time: Annotated[float, typer.Argument()] = 0):
    """Print the time from UNIX_TIME, by default now, to the first point that was cut after it.

    A rescan would raise `inodes_read` to `inodes`.
    """
    deployment = Deployment(config).open_repository()
    if 0 < unix_time < time.time():
        raise typer.BadParameter(f"UNIX_TIME {unix_time} has passed; use `summarize --start`")
    with print_summary() as summary:
        sleep_until(unix_time := unix_time or time.time())
        start_stats = read_stats(deployment.config)
        summary["first_point_s"] = deployment.wait_for_point(unix_time)
        summary["inodes_read"] = read_stats(deployment.config).inodes_read - start_stats.inodes_read
        summary["inodes"] = open_source(deployment.config).count_inodes()


@app.command("ages")
def measure_ages(config: Path, samples: Path, duration: float = 600):
    """Append the point age, the backlog and any violation to SAMPLES, and summarize them."""
    start_time = time.time()
    with record_samples(Deployment(config).open_repository(), samples):
        time.sleep(duration)
    print_samples(samples, start_time)


@app.command("summarize")
def print_samples(samples: Path, start: float = 0, end: float = math.inf):
    """Summarize SAMPLES between two Unix times, even while `ages` runs. Fail on a violation."""
    with print_summary() as summary:
        summary |= summarize_samples(samples, start, end)


@app.command("roles")
def print_roles(config: Path):
    """Print the hosts of the coordinator and the leader."""
    deployment = Deployment(config)
    hosts = {node.name: parse_address(node.address)[0] for node in deployment.config.list_nodes()}
    with print_summary() as summary:
        for node in deployment.get_status()["nodes"]:
            summary |= {
                role: hosts[node["name"]]
                for role in ("coordinator", "leader")
                if node[f"is_{role}"]
            }


@app.command("timings")
def print_timings(config: Path, duration: float = 10):
    """Print the slowest steps, calls and store requests of all nodes, which must be up."""
    with Deployment(config).report_timings():
        time.sleep(duration)


@app.command("verify")
def verify_backups(configs: list[Path]):
    """Run `verify --against-source` for each of CONFIGS."""
    with print_summary() as summary:
        for config in configs:
            summary[f"verify_{config.stem}_s"] = Deployment(config).verify_backup()


@app.command("catch-up")
def measure_catch_up(configs: list[Path], backlog: int = 20_000_000, rounds: int = 3):
    """Pause all CONFIGS. Resume each in turn, once a running load has left it --backlog records."""
    deployments = [Deployment(config).open_repository() for config in configs]
    for deployment in deployments:
        deployment.wait_for_point(time.time())
        deployment.run("pause")
    for deployment in deployments * rounds:
        while deployment.count_backlog_records() < backlog:
            time.sleep(1)
        with print_summary() as summary:
            record_count, start_time = deployment.count_backlog_records(), time.time()
            deployment.run("resume")
            seconds = deployment.wait_for_point(start_time)
            summary["nodes"] = len(deployment.config.senders)
            summary |= {"start": start_time, "records": record_count, "seconds": seconds}
            summary["records_per_s"] = round(record_count / seconds)
        deployment.run("pause")
    for deployment in deployments:
        deployment.run("resume")


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    app()
