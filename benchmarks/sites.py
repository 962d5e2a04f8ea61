"""Measures replication with the source, senders, receivers and S3 store on separate hosts.

Run `configure` once, and copy its directory to every host. Then run `store` and `start` on the
hosts, `populate` and `load` on the clients, and one of the measurements at the backup site.
The hosts' clocks must agree. See journal/many-machines.md for a whole sequence.
"""

import contextlib
import itertools
import operator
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

from benchmarks.testbed import (
    REPLICATOR_ROLES,
    SAMPLE_INTERVAL_SECONDS,
    Testbed,
    call_periodically,
    print_summary,
    summarize_ages,
)
from fidsync.cluster.certificates import SITES, create_certificates, get_tls_config
from fidsync.cluster.process import stop_nodes
from fidsync.config import parse_address
from fidsync.repository.repository import Repository
from fidsync.sim.disk import format_disk
from fidsync.sim.load.generator import LoadGenerator, populate_files
from fidsync.sim.load.workload import WorkloadSettings
from fidsync.source.factory import open_source

BUCKET = "fidsync"
SHARDS_PER_TREE = 8
LOAD_REPORT_SECONDS = 10

Hosts = Annotated[str, typer.Option(help="Comma-separated host names.")]
Trees = Annotated[list[int], typer.Argument(help="Each tree has its own jobs and client process.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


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

    def open_repository(self):
        self.repository = Repository.open(self.config.repository)
        return self

    def _check_exists(self):
        """A deployment has no link emulator."""


@app.command("configure")
def write_configurations(
    directory: Path,
    source: Hosts,
    senders: Hosts,
    receivers: Hosts,
    nodes: Annotated[list[int], typer.Option(help="Senders, and receivers. Repeatable.")],
    shards: Annotated[int, typer.Option(help="Metadata servers, and storage servers.")] = 32,
    first_port: int = 10_000,
):
    """Write DIRECTORY/N.toml for each --nodes N. All replicate one source, to separate backups."""
    ports = itertools.count(first_port)

    def list_nodes(prefix, hosts, node_count):
        return [
            {"name": f"{prefix}{index}", "address": f"{host}:{next(ports)}"}
            for index, host in zip(range(node_count), itertools.cycle(hosts.split(",")))
        ]

    servers = {
        key: [
            node | {"data_directory": f"nodes/{node['name']}"}
            for node in list_nodes(role, source, shards)
        ]
        for key, role in {"metadata_servers": "mds", "storage_servers": "oss"}.items()
    }
    common_settings = {
        "source": {"type": "simulator", "identity": str(uuid.uuid4()), **servers},
        **{f"{site}_tls": msgspec.to_builtins(get_tls_config(Path("tls"), site)) for site in SITES},
    }
    directory.mkdir(parents=True)
    create_certificates(directory / "tls")
    for count in nodes:
        settings = common_settings | {
            "repository": f"s3://{BUCKET}/nodes{count}",
            "replication": {"consumer": f"nodes{count}"},
            "senders": list_nodes(f"sender{count}-", senders, count),
            "receivers": list_nodes(f"receiver{count}-", receivers, count),
        }
        (directory / f"{count}.toml").write_text(tomli_w.dumps(settings))


@app.command("store")
def run_store(
    index: Annotated[int, typer.Argument(help="Of this host's drive.")],
    drives: Annotated[list[str], typer.Argument(help="HOST:PORT/DIRECTORY, a multiple of 4.")],
):
    """Run one MinIO server. Each object has three data shards and one parity shard."""
    address, _, path = drives[index].partition("/")
    Path("/", path, BUCKET).mkdir(parents=True, exist_ok=True)
    environment = os.environ | {
        "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
        "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
        "MINIO_ERASURE_SET_DRIVE_COUNT": "4",
        "MINIO_STORAGE_CLASS_STANDARD": "EC:1",
        "MINIO_CI_CD": "1",  # Permits a drive on the root file system.
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    urls = [f"http://{drive}" for drive in drives]
    os.execvpe("minio", ["minio", "server", "--address", address, *urls], environment)


@app.command("start")
def start_nodes(config: Path, host: str):
    """Start the nodes of HOST that are down."""
    deployment = Deployment(config, host)
    source = deployment.config.source
    for node in source.metadata_servers + source.storage_servers:
        if parse_address(node.address)[0] == host and not Path(node.data_directory).exists():
            format_disk(source, node)
    deployment.start()


@app.command("restart")
def restart_replicator(config: Path, host: str, unix_time: float):
    """Kill the senders and receivers of HOST now, and start them at UNIX_TIME."""
    deployment = Deployment(config, host)
    nodes = deployment.select_nodes(*REPLICATOR_ROLES)
    stop_nodes(nodes, signal.SIGKILL)
    time.sleep(unix_time - time.time())
    deployment.start(nodes)


def describe_tree(config, tree, **fields):
    shard_count = len(config.source.metadata_servers)
    indexes = {(tree * SHARDS_PER_TREE + index) % shard_count for index in range(SHARDS_PER_TREE)}
    return WorkloadSettings(
        seed=time.time_ns(),
        root_name=b"jobs-%d" % tree,
        job_count=250,
        shard_weights=tuple(float(index in indexes) for index in range(shard_count)),
        **fields,
    )


@app.command("populate")
def populate_trees(config: Path, trees: Trees, files: int = 1_000_000, file_size: int = 64):
    """Add --files files to each of TREES."""
    settings = Deployment(config).config

    def populate_tree(tree):
        populate_files(settings, describe_tree(settings, tree, mean_file_bytes=file_size), files)

    with ThreadPoolExecutor(len(trees)) as executor:
        list(executor.map(populate_tree, trees))


@app.command("load")
def generate_load(config: Path, trees: Trees, rate: float = 5000, duration: float = 600):
    """Make --rate changes per second to each of TREES, and print the total rate achieved."""
    settings = Deployment(config).config
    with contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(LoadGenerator(settings, describe_tree(settings, t), rate, duration))
            for t in trees
        ]
        previous_count = 0
        while not all(load.is_finished() for load in loads):
            time.sleep(LOAD_REPORT_SECONDS)
            count = sum(load.get_change_count() for load in loads)
            print(f"{time.time():.0f} {(count - previous_count) / LOAD_REPORT_SECONDS:.0f}")
            previous_count = count
        for load in loads:
            print(load.wait_for_report())


@app.command("first-point")
def measure_first_point(config: Path, unix_time: float):
    """Print the time from UNIX_TIME to the first point that was cut after it."""
    deployment = Deployment(config).open_repository()
    with print_summary() as summary:
        summary["first_point_s"] = deployment.wait_for_point(unix_time)
        summary["inodes"] = open_source(deployment.config).count_inodes()


@app.command("ages")
def measure_ages(config: Path, duration: float = 600):
    """Sample the point age, and check that no point is lost and no record is cleared early."""
    deployment = Deployment(config).open_repository()
    consumer, shards = deployment.config.replication.consumer, open_source(deployment.config).shards
    points, ages = [deployment.read_newest_point()], []

    def read_point():
        point = deployment.read_newest_point()
        assert point.point_id >= points[-1].point_id, (point, points[-1])
        assert point.cut_time_ns >= points[-1].cut_time_ns, (point, points[-1])
        if point.cut_time_ns > points[-1].cut_time_ns:
            print(f"{time.time():.2f} {point.cut_time_ns / 1e9:.2f} {point.stats.record_count}")
            points.append(point)

    def check_purge_safety():
        cleared_indexes = [shard.get_log_state(consumer).consumer.position for shard in shards]
        indexes = deployment.repository.read_manifest().position.cut.indexes
        assert all(map(operator.le, cleared_indexes, indexes)), (cleared_indexes, indexes)

    def take_sample():
        """Sampling continues while a read of the store hangs."""
        ages.append(time.time() - points[-1].cut_time_ns / 1e9)

    with (
        print_summary() as summary,
        call_periodically(read_point, SAMPLE_INTERVAL_SECONDS),
        call_periodically(check_purge_safety, 0.5),
        call_periodically(take_sample, SAMPLE_INTERVAL_SECONDS),
    ):
        time.sleep(duration)
        summary |= summarize_ages(ages) | {"points": len(points) - 1}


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
