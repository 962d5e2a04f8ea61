"""Runs fault trials on parallel local clusters, and checks their histories.

Usage: python -m tests.faults.campaign --seed 1 --faults 1000 --clusters 16
       python -m tests.faults.campaign --seed 1 --procedures seeding --runs 10 --clusters 4
"""

import argparse
import concurrent.futures
import contextlib
import multiprocessing
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import traceback
from pathlib import Path

from tests.faults.checker import check_history
from tests.faults.disks import can_mount_volumes
from tests.faults.features import FEATURE_NAMES, draw_feature_names
from tests.faults.injector import FAULTS
from tests.faults.procedure import SCENARIO_NAMES, raise_timeout, run_procedure
from tests.faults.report import Report, create_report, print_diagnosis, print_violations
from tests.faults.s3_cluster import BUCKET, S3Cluster
from tests.faults.trial import Trial, TrialOptions

S3_NODE_LIFETIME_SECONDS = 45
BASE_TIMEOUT_SECONDS = 150
TIMEOUT_SECONDS_PER_FAULT = 8
TIMEOUT_SECONDS_PER_CHANGE_RATE = 0.02


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_argument = parser.add_argument
    add_argument("--seed", type=int, required=True, help="cluster N uses this seed plus N")
    add_argument("--faults", type=int, default=20, help="minimum total over all clusters")
    add_argument("--clusters", type=int, default=1, help="each needs about one core")
    add_argument(
        "--procedures", nargs="+", choices=SCENARIO_NAMES, help="run these instead of trials"
    )
    add_argument("--runs", type=int, default=1, help="of each procedure, with consecutive seeds")
    add_argument(
        "--features", nargs="+", choices=FEATURE_NAMES, default=(), help="use these with any seed"
    )
    add_argument("--focus", nargs="+", choices=FAULTS, default=(), help="a third of all faults")
    add_argument("--load-rate", type=int, default=0, help="background changes/s on each cluster")
    add_argument("--load-profile", help="of the background load, such as `lab`")
    add_argument(
        "--spare-source",
        action="store_true",
        help="no faults that would lower the rate of the load",
    )
    add_argument("--lustre", action="store_true", help="write-back; a slow barrier of shards only")
    add_argument("--rare-paths", action="store_true", help="many small tasks; inline log writes")
    add_argument("--reload", action="store_true", help="reconfigure the running nodes too")
    for name in ("shards", "storage_nodes", "senders", "receivers", "workers"):
        add_argument(f"--{name.replace('_', '-')}", type=int, default=getattr(TrialOptions, name))
    add_argument("--output-directory", type=Path, help="for the archive of each failed trial")
    repository = parser.add_mutually_exclusive_group()
    repository.add_argument("--repository", help="URL below which each cluster creates its own")
    repository.add_argument(
        "--s3-nodes", type=int, help="use a local MinIO cluster of 4 or more, and destroy one node"
    )
    add_argument(
        "--s3-host", default="127.0.0.1", help="in a container, MinIO needs a non-loopback address"
    )
    return parser.parse_args()


def run_trial(directory, options, fault_count):
    trial = Trial(directory, options)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(
        BASE_TIMEOUT_SECONDS
        + TIMEOUT_SECONDS_PER_FAULT * fault_count
        + int(TIMEOUT_SECONDS_PER_CHANGE_RATE * options.load_rate)
    )
    try:
        with trial:
            trial.start_replication_under_load()
            trial.inject_random_faults(fault_count)
            violations = trial.finish()
    except Exception:
        violations = {"trial_completes": [traceback.format_exc()]}
        violations |= check_history(trial.history.read_events(), trial.config)
    signal.alarm(0)
    return violations, create_report(trial.history.read_events()), trial.load_report


def archive_trial(directory, output_directory):
    output_directory.mkdir(parents=True, exist_ok=True)
    path = output_directory / f"{directory.name}.tar.gz"
    with tarfile.open(path, "w:gz", compresslevel=4) as archive:
        for name in ("fidsync.toml", "history", "logs"):
            archive.add(directory / name, f"{directory.name}/{name}")
    return path


def run_campaign(arguments, directory, stack):
    repository_url, s3_cluster = arguments.repository, stack.enter_context(S3Cluster())
    if arguments.s3_nodes:
        os.environ.update(
            s3_cluster.start_nodes(directory / "s3", arguments.s3_nodes, arguments.s3_host)
        )
        repository_url = f"s3://{BUCKET}"
    if not can_mount_volumes():
        print("Power loss at the primary site is omitted: it needs root and loop devices.")
    context = multiprocessing.get_context("spawn")
    pool = stack.enter_context(concurrent.futures.ProcessPoolExecutor(arguments.clusters, context))

    def is_encrypted(seed):
        return "encryption" in draw_feature_names(seed, arguments.features)

    fault_count, seeds = -(-arguments.faults // arguments.clusters), {}
    for seed in range(arguments.seed, arguments.seed + arguments.clusters):
        options = TrialOptions(
            seed=seed,
            trial_count=arguments.clusters,
            shards=arguments.shards,
            storage_nodes=arguments.storage_nodes,
            senders=arguments.senders,
            receivers=arguments.receivers,
            workers=arguments.workers,
            load_rate=arguments.load_rate,
            load_profile=arguments.load_profile,
            repository=repository_url and f"{repository_url}/{directory.name}-seed{seed}",
            spares_source=arguments.spare_source,
            uses_volumes=can_mount_volumes() and not arguments.spare_source,
            behaves_like_lustre=arguments.lustre,
            focused_faults=tuple(arguments.focus),
            forces_rare_paths=arguments.rare_paths,
            reloads_nodes=arguments.reload,
            is_encrypted=is_encrypted(seed),
        )
        seeds[pool.submit(run_trial, directory / f"seed{seed}", options, fault_count)] = seed
    if arguments.s3_nodes and concurrent.futures.wait(seeds, S3_NODE_LIFETIME_SECONDS).not_done:
        s3_cluster.destroy_last_node()
        print(f"Destroyed one of {arguments.s3_nodes} S3 nodes and its drive.")

    total = Report()
    for future in concurrent.futures.as_completed(seeds):
        violations, report, load_report = future.result()
        report.totals["violations"] = sum(map(len, violations.values()))
        total.add_report(report)
        trial_directory = directory / f"seed{seeds[future]}"
        rate = f", {load_report['changes_per_second']:,.0f} changes/s" if load_report else ""
        result = "FAILED" if violations else "passed"
        features = "; encryption" if is_encrypted(seeds[future]) else ""
        print(f"seed {seeds[future]} {result}: {report.totals['faults']} faults{rate}{features}")
        if violations:
            print_violations(violations)
            print_diagnosis(trial_directory)
            archive_path = archive_trial(trial_directory, arguments.output_directory or directory)
            print(f"  kept {trial_directory} and {archive_path}")
        else:
            shutil.rmtree(trial_directory)
    return total


def run_procedures(arguments, directory):
    """Return the number of failed runs."""
    context = multiprocessing.get_context("spawn")
    all_kills, failure_count = [], 0
    with concurrent.futures.ProcessPoolExecutor(
        arguments.clusters, context, max_tasks_per_child=1
    ) as pool:
        run_directories = {}
        for seed in range(arguments.seed, arguments.seed + arguments.runs):
            for name in arguments.procedures:
                path = directory / f"{name}-seed{seed}"
                future = pool.submit(run_procedure, name, path, seed, arguments.features)
                run_directories[future] = path
        for future in concurrent.futures.as_completed(run_directories):
            (features, kills, failure), path = future.result(), run_directories[future]
            all_kills += kills
            print(
                f"{path.name} {'FAILED' if failure else 'passed'}: {len(kills)} kills; {features}"
            )
            if failure:
                failure_count += 1
                print(*(f"  killed {name} before {step}" for name, step in kills), sep="\n")
                print(f"{failure}  kept {path}")
            else:
                shutil.rmtree(path)
    print(
        f"{len(run_directories)} runs, {failure_count} failed, "
        f"{len(all_kills)} kills at {len(set(all_kills))} distinct steps"
    )
    return failure_count


def main():
    arguments = parse_arguments()
    sys.stdout.reconfigure(line_buffering=True)
    directory = Path(tempfile.mkdtemp(prefix="fidsync-faults-"))
    if arguments.procedures:
        failure_count = run_procedures(arguments, directory)
    else:
        with contextlib.ExitStack() as stack:
            report = run_campaign(arguments, directory, stack)
        report.print_summary()
        failure_count = report.totals["violations"]
    if failure_count:
        sys.exit(1)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
