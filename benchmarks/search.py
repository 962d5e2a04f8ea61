"""Times `find`, `usage`, `diff --path` and the restore of a deleted file. Checks each answer."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.search_repository import (
    DELETED_DATA,
    DELETED_NAME,
    FIRST_WINDOW_ID,
    NAME_PATTERNS,
    POINT_INTERVAL_NS,
    Shape,
    build_repository,
)
from fidsync.recovery.points.times import format_time
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_backend
from tests.repository.s3_server import run_s3_server
from tests.support.s3_proxy import S3Proxy

PROGRAM_PATH = Path(sys.executable).with_name("fidsync")

app = typer.Typer()


@app.command("build")
def build(
    directory: Path,
    files: int = 50_000_000,
    points: int = 280,
    changes: int = 645_000,
    processes: int = len(os.sched_getaffinity(0)),
):
    """`changes` is the number of files that change after the sorted levels."""
    build_repository(directory, Shape(files, points, changes), processes)


def list_cases(directory, destination):
    """Return the arguments of each case, and a function that checks its output."""
    answers = json.loads((directory / "answers.json").read_text())
    shape, projects = Shape(*answers["shape"]), answers["projects"]
    subtree, last_id = projects[0]["subtree"], shape.point_count // 2
    deleted_path = f"{subtree['path']}/{DELETED_NAME}"
    base = Repository.open(str(directory / "repository")).list_points()[FIRST_WINDOW_ID - 2]
    since = ["--deleted-since", format_time(base.cut_time_ns + POINT_INTERVAL_NS // 2)]

    def count_lines(expected):
        return lambda output: sum(1 for _ in output) == expected

    def check_usage(output):
        actual = {row["key"]: (row["files"], row["bytes"]) for row in json.load(output)["rows"]}
        return actual == {f"/project{i}": (p["files"], p["bytes"]) for i, p in enumerate(projects)}

    def check_file_count(expected):
        return lambda output: sum(row["files"] for row in json.load(output)["rows"]) == expected

    def check_restore(_output):
        paths = [path for path in destination.rglob("*") if path.is_file()]
        return paths == [destination / deleted_path[1:]] and paths[0].read_bytes() == DELETED_DATA

    def sum_answers(name):
        return sum(project[name] for project in projects)

    deleted_line = f"{deleted_path}\t(deleted, last in point {last_id})\n".encode()
    return {
        "name-none": (["find", "--name", DELETED_NAME], count_lines(0)),
        **{
            f"name-{name}": (["find", "--name", pattern], count_lines(sum_answers(name)))
            for name, pattern in NAME_PATTERNS.items()
        },
        "all-files": (["find", "--type", "f"], count_lines(sum_answers("files"))),
        "size": (["find", "--min-size", "2MiB"], count_lines(0)),
        "subtree": (["find", subtree["path"], "--type", "f"], count_lines(subtree["files"])),
        "deleted-name": (
            ["find", "--name", DELETED_NAME, *since],
            lambda output: output.read() == deleted_line,
        ),
        "deleted-all": (["find", *since], count_lines(sum_answers("deleted") + 1)),
        "restore-point": (
            ["restore", destination, "--include", DELETED_NAME, "--point", last_id],
            check_restore,
        ),
        "restore-deleted": (
            ["restore", destination, "--include", DELETED_NAME, *since],
            check_restore,
        ),
        "diff": (
            ["diff", base.point_id, "--path", subtree["path"]],
            count_lines(subtree["changes"] + 1),
        ),
        "usage": (["usage", "--by", "directory", "--json"], check_usage),
        "usage-user": (["usage", "--by", "user", "--json"], check_file_count(sum_answers("files"))),
        "usage-subtree": (["usage", subtree["path"], "--json"], check_file_count(subtree["files"])),
    }


@contextlib.contextmanager
def copy_to_remote_store(directory, delay_seconds):
    """Yield the URL of a copy of the repository on MinIO, behind a proxy with a delay."""
    root, url = directory / "repository", "s3://backup/search"
    with (
        tempfile.TemporaryDirectory(dir=directory) as data_directory,
        run_s3_server(Path(data_directory)) as environment,
        S3Proxy(environment, delay_seconds, process_count=4) as proxy,
    ):
        os.environ.update(environment)
        store, paths = open_backend(url), filter(Path.is_file, root.rglob("*"))
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda p: store.put(str(p.relative_to(root)), p.read_bytes()), paths))
        os.environ.update(proxy.environment)
        yield url


def time_command(command, check_output):
    """Return the seconds, the CPU seconds and the peak memory in MiB."""
    start_time = time.monotonic()
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        is_correct = check_output(process.stdout) if "restore" not in command else True
        process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    assert status == 0 and is_correct, command
    assert "restore" not in command or check_output(None), command
    return seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss >> 10


@app.command("measure")
def measure_cases(
    directory: Path,
    cases: Annotated[list[str] | None, typer.Argument(show_default="all")] = None,
    cores: int = 8,
    delay_seconds: Annotated[float | None, typer.Option(help="Use S3 with this delay.")] = None,
    repeats: int = 3,
    program: Annotated[Path, typer.Option(help="Of another release.")] = PROGRAM_PATH,
):
    core_list = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    with contextlib.ExitStack() as stack:
        url = directory / "repository"
        if delay_seconds is not None:
            url = stack.enter_context(copy_to_remote_store(directory, delay_seconds))
        for name in cases or list_cases(directory, directory):
            results = []
            for _ in range(repeats):
                with tempfile.TemporaryDirectory(dir=directory) as destination:
                    arguments, check_output = list_cases(directory, Path(destination))[name]
                    command = ["taskset", "-c", core_list, program, *arguments, "--repository", url]
                    results.append(time_command(command, check_output))
            seconds, cpu_seconds, memory = zip(*results, strict=True)
            times = ", ".join(f"{value:.1f}" for value in seconds)
            print(f"{name}: {times} s; CPU {max(cpu_seconds):.1f} s; {max(memory)} MiB", flush=True)


if __name__ == "__main__":
    app()
