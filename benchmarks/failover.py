"""Times the operating commands, then a promotion and a failback, and verifies the result."""

import shutil
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.recovery import assert_directories_equal, measure_fidsync
from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings

COMMANDS = [
    "check",
    "status",
    "sync",
    "limit off",
    "pause",
    "resume",
    "hold label",
    "release label",
    "prune",
    "promote --yes",
    "deregister --yes",
]


def run_benchmark(
    files: int = 1_000_000,
    from_tree: Annotated[bool, typer.Option(help="Fail back from a restored tree.")] = False,
    directory: Annotated[Path | None, typer.Option(help="For the clusters and the copies.")] = None,
):
    with create_testbed(directory, ClusterOptions()) as old:
        populate_files(old.config, WorkloadSettings(), files)
        old.start_replicator()
        old.run("sync")
        for command in COMMANDS:
            measure_fidsync(old, command, *command.split())
        old.stop()
        shutil.rmtree(old.directory / "nodes")
        old.run("restore", old.directory / "restored")

        with create_testbed(directory, ClusterOptions(repository=old.config.repository)) as new:
            new.start_replicator()
            options = ["--from", old.directory / "restored"] if from_tree else []
            measure_fidsync(new, "failback", "failback", *options)
            measure_fidsync(new, "first sync of the new epoch", "sync")
            assert new.read_newest_point().epoch == 2
            new.run("restore", new.directory / "restored")
            assert_directories_equal(old.directory / "restored", new.directory / "restored")
    print(f"both epochs restore the same tree of {files:,} files")


if __name__ == "__main__":
    typer.run(run_benchmark)
