"""`fidsync verify`."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer
from rich import filesize

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_warning
from fidsync.cli.published_state import check_published_state
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    RepositoryOption,
    TimeOption,
    WorkersOption,
    abbreviate_paths,
    open_repository,
    select_point,
    show_progress,
    warn_of_paths,
)
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config
from fidsync.control.client import hold_snapshot
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.recovery.hosts.command import digest_command
from fidsync.recovery.verification.checkpoint import (
    Checkpoint,
    CheckpointLocation,
    CheckpointWriter,
    Comparison,
    Scope,
)
from fidsync.recovery.verification.compare import (
    CONFIG_PATH_VARIABLE,
    SnapshotHandle,
    SourceComparer,
)
from fidsync.recovery.verification.partial import Coverage
from fidsync.recovery.verification.resync import resync_inodes
from fidsync.recovery.verification.scrub import Scrubber
from fidsync.recovery.verification.sharing import verify_on_hosts
from fidsync.recovery.verification.verify import Verification, Verifier
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.commits.chain import REPAIR_COMMAND
from fidsync.repository.format.manifest import Manifest, get_manifest_key
from fidsync.repository.maintenance.copies import find_deleted_sequence
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from fidsync.text import parse_rate


def run_command(
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: Annotated[
        int | None, typer.Option("--point", metavar="ID", help="Check only this recovery point.")
    ] = None,
    time_text: TimeOption = None,
    is_against_source: Annotated[
        bool, typer.Option("--against-source", help="Compare a new point with its snapshot.")
    ] = False,
    changed_since_point_id: Annotated[
        int | None,
        typer.Option(
            "--changed-since",
            metavar="POINT",
            min=1,
            help="Check the files changed after this point.",
        ),
    ] = None,
    sample_fraction: Annotated[
        float | None,
        typer.Option(
            "--sample", metavar="FRACTION", help="Check this fraction of the other files."
        ),
    ] = None,
    is_repair: Annotated[
        bool, typer.Option("--repair", help="Repair metadata, and with -c also data.")
    ] = False,
    timeout_seconds: Annotated[
        float,
        typer.Option("--timeout", metavar="SECONDS", min=0, help="Wait this long for a new point."),
    ] = 600,
    rate_text: Annotated[
        str | None, typer.Option("--rate", metavar="RATE", help="Limit the scrub, as in 500MB/s.")
    ] = None,
    checkpoint_path: Annotated[
        Path | None,
        typer.Option("--checkpoint", metavar="FILE", help="Save progress here and resume from it."),
    ] = None,
    worker_count: WorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Check the checksums of all retained data, and the tree of the newest recovery point.

    With --changed-since or --sample, the check is partial. Hosts that run the same command share
    the work. The exit code is 3 if there is damage or a difference.
    """
    if is_against_source and config_path is None:
        raise ConfigurationError("--against-source reads the source; use -c FILE")
    if is_against_source and (point_id, time_text) != (None, None):
        raise ConfigurationError(
            "--against-source creates its own points, so it excludes --point and --at"
        )
    if sample_fraction is not None and not 0 < sample_fraction <= 1:
        raise ConfigurationError(f"--sample must be above 0 and at most 1, not {sample_fraction}")
    scope = Scope(changed_since_point_id, sample_fraction)
    bytes_per_second = None if rate_text is None else parse_rate(rate_text)
    if is_repair and (location := url or (config_path and load_config(config_path).repository)):
        _supersede_lost_manifest(location)
    repository = open_repository(config_path, url)
    if config_path:
        os.environ[CONFIG_PATH_VARIABLE] = str(config_path)
    point_id = select_point(repository, point_id, time_text)
    newest_manifest = repository.chain.read_newest()
    repository_id = newest_manifest.repository_id
    newest_point = None if is_against_source else newest_manifest.newest_point
    checked_point_id = point_id or (newest_point.point_id if newest_point else None)
    _validate_base_point(newest_manifest, changed_since_point_id, checked_point_id)
    deleted_sequence = find_deleted_sequence(repository)
    if deleted_sequence and is_repair:
        print_warning(
            f"the newest manifests, up to {get_manifest_key(deleted_sequence)}, were deleted, so "
            "their commits were undone; repeat each `promote`, `hold`, `release` or `failback` "
            "that `fidsync points` and `fidsync status` no longer show"
        )

    @contextmanager
    def hold_new_snapshot() -> Iterator[tuple[int, SnapshotHandle]]:
        assert config_path is not None
        if repository.chain.read_newest().promoted:
            raise FidsyncError(
                "the backup is promoted, so the source cannot be read before a failback"
            )
        report_progress("Waiting for a new point", 0, None)
        with hold_snapshot(load_config(config_path), timeout_seconds) as reply:
            yield reply.point_id, SnapshotHandle(reply.snapshot_name)

    def verify_backup(pool: WorkerPool, location: CheckpointLocation | None) -> Verification:
        comparison = Comparison() if is_against_source else None
        initial = Checkpoint(
            repository_id=repository_id,
            repository_url=repository.store.url if checkpoint_path else None,
            point_id=point_id,
            comparison=comparison,
            scope=None if scope == Scope() else scope,
        )
        writer = CheckpointWriter(location, initial)
        if writer.is_resumed:
            print_warning("continuing an interrupted verify; what it has checked is not read again")
        if is_against_source:
            SourceComparer(writer, pool, report_progress).compare_backup(
                repository, hold_new_snapshot, timeout_seconds
            )
        scrubber = Scrubber(repository, writer, bytes_per_second, report_progress)
        verifier = Verifier(repository, scrubber, pool, report_progress)
        verification = verifier.check_backup()
        if is_repair:
            verifier.repair_metadata()
        try:
            repair_from_source(verifier, verification, bool(scrubber.checkpoint.damaged_fids))
        except FidsyncError as error:  # The findings must be printed all the same.
            if not is_repair:
                raise
            verification.repair_error = str(error)
        return verification

    def repair_from_source(
        verifier: Verifier, verification: Verification, has_damage: bool
    ) -> None:
        try:
            if is_repair and config_path and has_damage:
                with hold_new_snapshot() as (_, snapshot):
                    verifier.repair_chunks(verification, snapshot.open_snapshot())
        finally:  # The source can be unreachable.
            verifier.report_damaged_packs(records_losses=is_repair)
        if is_repair and config_path and is_against_source:
            with open_source_state(config := load_config(config_path)) as (_, state):
                report_progress("Resyncing the differences", 0, None)
                verification.resynced_point_id = resync_inodes(
                    config, state, verifier.problem_fids, timeout_seconds
                )

    digest = digest_command(
        repository_id, point_id, is_against_source, is_repair, bool(config_path), scope
    )
    with show_progress() as report_progress:
        verification = verify_on_hosts(
            repository, checkpoint_path, digest, verify_backup, worker_count, print_warning
        )
    warn_of_paths("excluded from replication, so without data", verification.excluded_files)
    (print_json if as_json else _print_verification)(verification)
    if verification.repair_error:
        raise FidsyncError(f"the repair is unfinished: {verification.repair_error}")
    if deleted_sequence and not is_repair:
        raise FidsyncError(
            f"both copies of {get_manifest_key(deleted_sequence)} are lost, so an older manifest "
            f"was checked; put them back, or run `{REPAIR_COMMAND}`"
        )
    if not verification.is_intact:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)
    if config_path and not (url or is_repair):  # `--repository` can name an older copy.
        check_published_state(load_config(config_path), repository)
    if not as_json:
        print_line(_summarize_success(verification, is_against_source))


def _validate_base_point(manifest: Manifest, base_id: int | None, point_id: int | None) -> None:
    """The point can have been pruned."""
    if base_id is None:
        return
    if base_id > manifest.last_point_id or base_id in manifest.abandoned_point_ids:
        raise ConfigurationError(
            f"--changed-since {base_id} names no point of this repository; "
            "`fidsync points` lists them"
        )
    if point_id is not None and base_id > point_id:
        raise ConfigurationError(f"--changed-since {base_id} follows the checked point {point_id}")


def _summarize_success(verification: Verification, is_against_source: bool) -> str:
    point_id = verification.point_id
    if verification.partial:
        result = "No damage found in this partial check."
        if not is_against_source:
            return result
        result += f" The covered files of point {point_id} match the source"
    else:
        result = "equals the source" if is_against_source else "is a valid tree"
        result = f"No damage found. Point {point_id} {result}"
    if earlier_ids := set(verification.compared_point_ids) - {point_id}:
        result += f" (compared in parts, from point {min(earlier_ids)} on)"
    if is_against_source and verification.excluded_files:
        result += ", except for the data of excluded files"
    return result + "."


def _supersede_lost_manifest(url: str) -> None:
    if Repository(open_store(url)).chain.supersede_lost_manifest():
        print_warning(
            "both copies of the newest manifest were lost, so its commit was undone; "
            "repeat a last `promote`, `hold`, `release` or `failback` only if it did not finish, "
            "or if an earlier release ran it"
        )


def _print_verification(verification: Verification) -> None:
    print_line(
        f"Checked {verification.run_count:,} table runs and {verification.chunk_count:,} chunks "
        f"({filesize.decimal(verification.data_bytes)})."
    )
    if verification.partial:
        _print_coverage(verification, verification.partial)
    if copy_count := len(verification.damaged_copies):
        print_line(
            f"Objects with one intact copy: {copy_count:,}. Receivers and --repair add another."
        )
    if verification.orphan_inode_count:
        print_line(f"Inodes that no path reaches: {verification.orphan_inode_count:,}.")
    if verification.repaired_chunk_count:
        print_line(f"Chunks repaired: {verification.repaired_chunk_count:,}.")
    for damage in verification.damaged_objects:
        print_line(f"damaged: {damage.error}")
        if ids := damage.point_ids:
            print_line(f"  affected points: {len(ids):,} (first {ids[0]}, last {ids[-1]})")
        _print_paths(damage.paths)
    for problem in verification.problems:
        print_line(
            f"point {verification.point_id}: {problem.description} "
            f"(inodes: {problem.inode_count:,})"
        )
        _print_paths(problem.paths)
    if verification.resynced_point_id:
        print_line(f"These inodes were resynced in point {verification.resynced_point_id}.")


def _print_coverage(verification: Verification, coverage: Coverage) -> None:
    subjects = []
    if (base_id := coverage.changed_since_point_id) is not None:
        subjects.append(f"{coverage.changed_inode_count:,} inodes changed since point {base_id}")
    if coverage.sample_fraction:
        count, noun = coverage.sampled_inode_count, "others" if subjects else "inodes"
        subjects.append(f"a sample of {count:,} {noun} (--sample {coverage.sample_fraction:g})")
    print_line(
        f"Partial check of point {verification.point_id}, which has {coverage.entry_count:,} "
        f"entries: {' and '.join(subjects)}."
    )
    omissions = ["all other files", "older versions", "reachability from the root"]
    if (until_id := coverage.changed_until_point_id) not in (None, verification.point_id):
        omissions.append(f"changes after point {until_id}, at which this check began")
    if not coverage.has_link_check:
        omissions.append("link counts, because the parent index is being rebuilt")
    print_line(f"Not checked: {'; '.join(omissions)}.")
    if base_id is not None and not coverage.has_source_changes:
        cause = "The source was not read"
        if verification.compared_point_ids:
            cause = f"The source cannot list its changes since point {base_id}"
        print_line(f"{cause}, so a file whose change replication missed counts as unchanged.")


def _print_paths(paths: list[bytes]) -> None:
    for line in abbreviate_paths(paths):
        print_line(f"  {line}")
