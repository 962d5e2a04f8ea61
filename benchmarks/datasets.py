"""Times `status` with 50 datasets while one of them bursts, and the search behind it."""

import contextlib
import json
import os
import random
import time
from pathlib import Path

import polars as pl
import typer
from msgspec.structs import replace

from benchmarks.remote_store import create_remote_testbed
from benchmarks.search import copy_to_remote_store
from benchmarks.search_repository import Shape, build_repository, generate_project, write_run
from fidsync.cluster.topology import ClusterOptions
from fidsync.monitoring.datasets.search import search_paths
from fidsync.repository.format.tables import PENDING
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.support.waiting import wait_until

DATASET_COUNT = 50
TIMEOUT_SECONDS = 600

app = typer.Typer()


def time_status(testbed, label, check_status, *arguments, repeats):
    durations = []
    for _ in range(repeats):
        start_time = time.monotonic()
        status = testbed.run_json("status", *arguments, expected_exit_code=None)
        durations.append(time.monotonic() - start_time)
        assert check_status(status), status
        time.sleep(1)
    print(f"{label}: {', '.join(f'{value:.2f}' for value in durations)} s", flush=True)


@app.command("status")
def measure_status(
    delay: float = 0.1,
    burst_files: int = 2000,
    objective: float = 30,
    repeats: int = 5,
    directory: Path | None = None,
):
    """The first dataset writes far more than the bandwidth limit. The others keep writing too."""
    paths = [f"/projects/group{index % 5}/dataset{index}" for index in range(DATASET_COUNT)]
    options, generator = ClusterOptions(shards=2, storage_nodes=2), random.Random(1)
    with create_remote_testbed(directory, options, True) as (testbed, proxy):
        datasets = [{"name": path, "path": path, "max_age_seconds": objective} for path in paths]
        testbed.update_settings({"datasets": datasets})
        with SimulatorClient(testbed.config) as client:
            directories = {Path(*Path(p).parts[:depth]) for p in paths for depth in (2, 3, 4)}
            for path in sorted(map(str, directories)):
                client.mkdir(path)
            testbed.start_replicator()
            testbed.run("sync")
            proxy.delay_seconds.value = delay

            def has_states(status, first_state):
                for path in generator.sample(paths[1:], 10):
                    client.write_file(f"{path}/log", generator.randbytes(100))
                states = [dataset["state"] for dataset in status["datasets"]]
                return states == [first_state] + ["ok"] * (DATASET_COUNT - 1)

            wait_until(lambda: has_states(testbed.get_status(), "ok"), TIMEOUT_SECONDS)
            time_status(testbed, "status", lambda s: has_states(s, "ok"), repeats=repeats)
            testbed.run("limit", "200kB")
            for index in range(burst_files):
                client.write_file(f"{paths[0]}/{index}", generator.randbytes(100_000))
            wait_until(lambda: has_states(testbed.get_status(), "stale"), TIMEOUT_SECONDS)
            time_status(testbed, "in the burst", lambda s: has_states(s, "stale"), repeats=repeats)
        for path, state in (paths[0], "stale"), (paths[1], "ok"):

            def has_state(status, state=state):
                return status["state"] == state

            time_status(testbed, f"--path, {state}", has_state, "--path", path, repeats=repeats)


@app.command("search")
def measure_search(
    directory: Path,
    files: int = 10_000_000,
    pending_files: int = 1_000_000,
    delay_seconds: float | None = None,
):
    """Builds the repository of `benchmarks.search`, unless `directory` has it."""
    if not (directory / "answers.json").exists():
        build_repository(directory, Shape(files, 280, files // 80), len(os.sched_getaffinity(0)))
    shape = Shape(*json.loads((directory / "answers.json").read_text())["shape"])
    frames, paths = [], []
    for index in range(shape.project_count):
        directories, project_files = generate_project(shape, index)
        children = directories.filter(parent_fid=directories["fid"][0])["name"]
        paths += [(order, b"/project%d/%s" % (index, n)) for order, n in enumerate(children)]
        paths.append((-1, b"/project%d" % index))
        if sum(map(len, frames)) <= pending_files:
            frames.append(project_files.filter(event_id=1).select("fid", "project"))
    pending, paths = pl.concat(frames).head(pending_files), [p for _, p in sorted(paths)]
    rows = pending.with_columns(
        offset=0, batch_id=1, length=100, has_data=True, file_size=100, reason=pl.lit("deferred")
    )
    url = str(directory / "repository")
    with contextlib.ExitStack() as stack:
        if delay_seconds is not None:
            url = stack.enter_context(copy_to_remote_store(directory, delay_seconds))
        rows = PENDING.conform_rows(rows.with_columns(point_id=shape.point_count))
        runs = [write_run(url, PENDING, 0, part) for part in rows.iter_slices(100_000)]
        repository = Repository.open(url)
        stack.callback(repository.store.delete_objects, [run.object_key for run in runs])
        manifest = repository.read_manifest()
        manifest = replace(
            manifest,
            inline_runs=manifest.inline_runs + runs,
            last_point=replace(manifest.last_point, pending_file_count=pending.height),
            newest_point=repository.catalog.find_point(manifest, shape.point_count - 1),
        )
        durations = []
        for _ in range(3):
            start_time = time.monotonic()
            findings = search_paths(repository, manifest, paths[:DATASET_COUNT])
            durations.append(time.monotonic() - start_time)
            for index in range(min(shape.project_count, DATASET_COUNT)):
                report, count = (
                    findings[b"/project%d" % index].report,
                    pending.filter(project=index),
                )
                assert report.pending_file_count == count.height, report
                assert report.exact_point_id == shape.point_count - bool(count.height), report
    times = ", ".join(f"{value:.2f}" for value in durations)
    print(f"{pending.height:,} pending among {shape.file_count:,} files: {times} s")


if __name__ == "__main__":
    app()
