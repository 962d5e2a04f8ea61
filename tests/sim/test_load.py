import contextlib
import json
import signal
import subprocess
import time

import polars as pl
import pytest

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.records import RecordType
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import LoadGenerator, populate_files
from fidsync.sim.load.workload import CHECKPOINT_BYTES, CHECKPOINT_PATH, WorkloadSettings
from fidsync.source.factory import open_source
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(shards=3, storage_nodes=1, senders=0, receivers=0)


@pytest.fixture
def source(cluster):
    with contextlib.closing(open_source(cluster.config)) as source:
        for shard in source.shards:
            shard.register_consumer("test")
        yield source


def read_log(shard):
    return decode_records(shard.read_records(0, shard.get_log_state("test").current_index))


def list_job_files(cluster):
    with SimulatorClient(cluster.config) as client:
        return {
            name
            for job in client.listdir("/jobs")
            if job.startswith(b"job-")
            for step in client.listdir(b"/jobs/" + job)
            if step.startswith(b"step-")
            for name in client.listdir(b"/jobs/%s/%s" % (job, step))
        }


def test_load_has_the_documented_mix_and_shard_weights(cluster, source):
    arguments = ["--rate", 1000, "--duration", 3, "--jobs", 5, "--initial-files", 5000]
    report = cluster.run_json("sim", "load", *arguments, "--shard-weights", "1,1,0")

    logs = [read_log(shard) for shard in source.shards]
    moves = pl.concat(logs).filter(
        pl.col("type") == RecordType.RENAME, pl.col("source_parent_fid") != pl.col("parent_fid")
    )
    assert 0 < report["change_count"] <= 3010
    assert report["failed_change_count"] == 0
    assert report["record_count"] > report["change_count"]
    assert len(moves) == pytest.approx(report["change_count"] / 8, abs=30)
    assert logs[2].is_empty()
    assert not source.list_open_files()
    with SimulatorClient(cluster.config) as client:
        assert client.stat(CHECKPOINT_PATH).size == CHECKPOINT_BYTES


def test_load_changes_the_files_of_earlier_runs(cluster):
    populate_files(cluster.config, WorkloadSettings(job_count=3), 100)
    populated_names = list_job_files(cluster)
    assert len(populated_names) == 100
    for _ in range(2):
        report = cluster.run_json("sim", "load", "--rate", 500, "--duration", 0.5, "--jobs", 3)
        assert report["failed_change_count"] == 0
    assert populated_names - list_job_files(cluster)


def test_latency_includes_a_server_stall(cluster):
    with LoadGenerator(cluster.config, WorkloadSettings(job_count=3), 500, 60) as load:
        wait_until(load.get_change_count)
        cluster.get_node("oss0").send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.get_node("oss0").send_signal(signal.SIGCONT)
    # A closed loop would record the stall for one change only.
    assert load.wait_for_report().latency_seconds["p99"] > 0.5


def test_sigterm_closes_the_logs_and_prints_the_report(cluster, source):
    arguments = ["-c", cluster.config_path, "--rate", 10, "--duration", 600, "--jobs", 3, "--json"]
    with start_fidsync("sim", "load", *arguments, stdout=subprocess.PIPE) as process:
        wait_until(source.list_open_files)
        process.terminate()
        assert json.load(process.stdout)["duration_seconds"] < 600
    assert not source.list_open_files()


def test_invalid_shard_weights_are_refused(create_cluster):
    cluster = create_cluster(start=False)
    for weights in ["1", "0,0", "2,-1", "1,nan", "a,b"]:
        arguments = ["--rate", 1, "--duration", 1, "--shard-weights", weights]
        assert "weights" in cluster.run("sim", "load", *arguments, expected_exit_code=2).stderr
