"""`fidsync sim load`"""

import signal
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_warning
from fidsync.config import load_config
from fidsync.errors import ConfigurationError
from fidsync.sim.load.generator import LoadGenerator, LoadReport, populate_files
from fidsync.sim.load.workload import MAX_MEAN_FILE_BYTES, Profile, WorkloadSettings

_DEFAULTS = WorkloadSettings()


def run_command(
    config_path: ConfigOption,
    rate: Annotated[float, typer.Option(min=0.01, max=1e9, help="Changes per second.")],
    duration: Annotated[float, typer.Option(min=0, help="Seconds to run.")],
    profile: Annotated[Profile, typer.Option(help="The kinds of files.")] = _DEFAULTS.profile,
    output_lifetime: Annotated[
        float, typer.Option(min=0, help="Seconds until the lab profile deletes an output file.")
    ] = _DEFAULTS.output_lifetime_seconds,
    history_size: Annotated[
        int, typer.Option(min=0, help="Bytes at which the lab profile replaces a history file.")
    ] = _DEFAULTS.max_history_bytes,
    seed: Annotated[int, typer.Option(help="Seed of the random choices.")] = _DEFAULTS.seed,
    jobs: Annotated[
        int, typer.Option(min=1, max=100_000, help="Number of jobs.")
    ] = _DEFAULTS.job_count,
    file_size: Annotated[
        int, typer.Option(min=0, max=MAX_MEAN_FILE_BYTES, help="Mean file size in bytes.")
    ] = _DEFAULTS.mean_file_bytes,
    initial_files: Annotated[
        int, typer.Option(min=0, help="Files to create at full speed before the load starts.")
    ] = 0,
    shard_weights: Annotated[
        str | None,
        typer.Option(metavar="W,W,...", help="Each shard's share of new directories."),
    ] = None,
    json_output: JsonOption = False,
) -> None:
    """Generate changes at a fixed rate, and report the rate achieved and the latency.

    Jobs with Zipf-distributed activity create, rewrite, rename and delete files below /jobs, and
    hold logs open. One change in 8 is a cross-directory rename, and one in 240 rewrites the 1 MiB
    file /jobs/checkpoint. The lab profile adds growing logs, history and output files below /lab,
    changes to old files, and readers. SIGINT or SIGTERM ends the run early, with a report.
    """
    config = load_config(config_path)
    settings = WorkloadSettings(
        seed=seed,
        profile=profile,
        output_lifetime_seconds=output_lifetime,
        max_history_bytes=history_size,
        job_count=jobs,
        mean_file_bytes=file_size,
        shard_weights=_parse_weights(shard_weights) if shard_weights else None,
    )
    if initial_files:
        populate_files(config, settings, initial_files)
    with LoadGenerator(config, settings, rate, duration) as generator:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: generator.request_stop())
        report = generator.wait_for_report()
    if json_output:
        print_json(report)
    else:
        _print_report(report)


def _parse_weights(text: str) -> tuple[float, ...]:
    try:
        return tuple(map(float, text.split(",")))
    except ValueError:
        raise ConfigurationError(f"--shard-weights {text!r} is not of the form 2,1,0") from None


def _print_report(report: LoadReport) -> None:
    print(
        f"{report.change_count:,} changes in {report.duration_seconds:.1f} s: "
        f"{report.changes_per_second:,.0f} changes/s"
    )
    print(f"{report.record_count:,} records")
    for name, seconds in report.latency_seconds.items():
        print(f"{name} latency: {seconds * 1000:.1f} ms")
    if report.failed_change_count:
        print_warning(
            f"{report.failed_change_count:,} changes conflicted with another client, "
            "or needed a storage server that was down"
        )
