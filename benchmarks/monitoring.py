"""Measures the sync estimate's error, and the accuracy and cost of mass change detection."""

import random
import time

import typer
from pyroaring import BitMap64

from benchmarks.testbed import TIMEOUT_SECONDS, create_testbed, print_summary
from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.monitoring.reader import StatusReader
from fidsync.monitoring.usage import measure_link_usage
from fidsync.repository.mass_changes.counters import COUNTERS_KEY
from fidsync.repository.mass_changes.detector import detect_mass_changes
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files, prepare_load
from fidsync.sim.load.workload import Profile, WorkloadSettings
from tests.support.waiting import wait_until

OPTIONS = ClusterOptions(shards=2, storage_nodes=1, senders=1, receivers=1)
VICTIM_FILE_COUNT = 1200

app = typer.Typer()


@app.command("sync-estimate")
def measure_sync_estimate(files: int = 300, megabytes_per_second: float = 10):
    """Sync files averaging 2 MB. Report the estimates between 10% and 90% of the duration."""
    with print_summary() as summary, create_testbed(None, OPTIONS) as testbed:
        workload = WorkloadSettings(seed=time.time_ns(), job_count=10, mean_file_bytes=2_000_000)
        populate_files(testbed.config, workload, files)
        testbed.set_link(bytes_per_second=megabytes_per_second * 1e6)
        testbed.start_replicator()
        reader, start_time, samples = StatusReader(testbed.config, 1), time.monotonic(), []
        while (status := reader.read_status()).point_id is None:
            seconds_left = status.sync_progress and status.sync_progress.estimated_seconds_left
            samples.append((time.monotonic() - start_time, seconds_left))
            time.sleep(1)
        duration = time.monotonic() - start_time
        samples = [item for item in samples if 0.1 <= item[0] / duration <= 0.9]
        errors = [left / (duration - elapsed) - 1 for elapsed, left in samples if left is not None]
        print("errors:", *(f"{error:+.0%}" for error in errors))
        summary |= {"seconds": duration, "min_error": min(errors), "max_error": max(errors)}
        summary["samples_without_estimate"] = len(samples) - len(errors)


@app.command("mass-changes")
def measure_mass_changes(
    profile: Profile, files: int = 10_000, rate: int = 1000, duration: float = 60
):
    """Run the load alone, and then overwrite 60% of the old files of one directory beside it."""
    workload = WorkloadSettings(profile=profile, job_count=max(10, rate // 40))
    with print_summary() as summary, create_testbed(None, OPTIONS) as testbed:
        repository = testbed.repository
        populate_files(testbed.config, workload, files)
        prepare_load(testbed.config, workload, rate)
        write_victims(testbed, VICTIM_FILE_COUNT, mtime_ns=10**18)
        testbed.start_replicator()
        testbed.wait_for_point(time.time())
        first_point_id = testbed.read_newest_point().point_id
        with testbed.generate_load(workload, rate) as load:
            time.sleep(duration)
            summary["false_holds"] = len(repository.read_manifest().holds)
            write_victims(testbed, VICTIM_FILE_COUNT * 6 // 10, mtime_ns=time.time_ns())
            end_time = time.monotonic()
            wait_until(lambda: repository.read_manifest().mass_changes, TIMEOUT_SECONDS)
            summary["detection_delay_s"] = time.monotonic() - end_time
        print(testbed.run("status", expected_exit_code=None).stdout)
        testbed.kill_replicator()
        manifest = repository.read_manifest()
        [change] = manifest.mass_changes
        summary["victims_in_held_and_next_point"] = [
            count_victims(repository.open_view(manifest, point_id), first_point_id)
            for point_id in (change.clean_point_id, change.clean_point_id + 1)
        ]
        summary["change_count"] = load.wait_for_report().change_count
        repository.store.delete(COUNTERS_KEY)
        summary["detection_cpu_s"] = measure_cpu_seconds(detect_mass_changes, repository)
        summary["link_usage_cpu_s"] = measure_cpu_seconds(measure_link_usage, repository, manifest)


def write_victims(testbed, file_count, mtime_ns):
    def write_file(index):
        fid = yield from client.paths.write_file(f"/victims/{index}", random.randbytes(2000))
        yield from client.fids.set_attributes(fid, mtime_ns=mtime_ns, uid=2104)

    with SimulatorClient(testbed.config) as client:
        if b"victims" not in client.listdir("/"):
            client.mkdir("/victims")
        assert not any(client.run_tasks(map(write_file, range(file_count))))


def count_victims(view, first_point_id):
    pages = view.list_entries(BitMap64([view.lookup_entry(ROOT_FID, b"victims")]))
    inodes = view.read_inodes(BitMap64(fid for page in pages for fid in page["fid"]))
    return (inodes["point_id"] > first_point_id).sum()


def measure_cpu_seconds(function, *arguments):
    start_seconds = time.process_time()
    function(*arguments)
    return time.process_time() - start_seconds


if __name__ == "__main__":
    app()
