import contextlib
import signal

import pytest

from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import LoadGenerator
from fidsync.sim.load.workload import Profile, WorkloadSettings
from fidsync.source.factory import open_source
from tests.support.waiting import wait_until


def list_sizes(client, directory_name):
    paths = (b"/lab/%s/%s" % (project, directory_name) for project in client.listdir("/lab"))
    listings = client.run_tasks(map(client.paths.listdir, paths))
    fids = [fid for entries in listings for fid in entries.values()]
    return [attributes.size for attributes in client.run_tasks(map(client.fids.stat, fids))]


def test_lab_profile_scales_with_the_rate_and_survives_a_paused_server(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=2, senders=0, receivers=0)
    cluster.run("sim", "load", "--profile", "lab", "--rate", 200, "--duration", 0, "--jobs", 3)
    settings = WorkloadSettings(profile=Profile.LAB, job_count=3, seed=1)
    with (
        SimulatorClient(cluster.config) as client,
        contextlib.closing(open_source(cluster.config)) as source,
    ):
        log_sizes = list_sizes(client, b"logs")
        with LoadGenerator(cluster.config, settings, 200, 60) as load:
            wait_until(lambda: load.get_change_count() >= 800)
            assert 1025 <= len(source.list_open_files()) < 1500
        report = load.wait_for_report()
        assert report.failed_change_count == 0
        assert report.written_bytes / report.change_count == pytest.approx(275e6 / 40_000, rel=0.25)
        assert len(log_sizes) == 25
        appended_bytes = sum(list_sizes(client, b"logs")) - sum(log_sizes)
        assert appended_bytes == pytest.approx(200 * report.change_count / 8, rel=0.1)
        archive_sizes = list_sizes(client, b"archive")
        assert (len(archive_sizes), min(archive_sizes) > 65536) == (500, True)

    with LoadGenerator(cluster.config, settings, 200, 60) as load:
        wait_until(load.get_change_count)
        cluster.get_node("oss0").send_signal(signal.SIGSTOP)
        wait_until(lambda: load.get_change_count() >= 800 or load.is_finished())
    assert load.wait_for_report().failed_change_count > 0
