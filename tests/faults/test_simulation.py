"""The property test of windows, walks and backfill, and the bugs that it must detect."""

import pytest

from tests.faults import history
from tests.faults.report import create_report
from tests.faults.simulation import planted_bugs as bugs
from tests.faults.simulation.run import FAULTS, create_simulation, run_simulation

MAX_SEED_COUNT = 30  # For the detection of a planted bug.

STEADY = {"fault_names": [], "workload_name": "data", "walk_inodes_per_window": 1000}
FAST_LINK = STEADY | {"window_budget_seconds": 100}
BACKFILL = STEADY | {
    "workload_name": "few_files",
    "window_budget_seconds": 0.4,
    "min_interval_seconds": 0.1,
    "max_backfill_seconds": 86400,
}
SLOW_WALK = BACKFILL | {"workload_name": "namespace", "walk_inodes_per_window": 3}

# Each bug with the promise that it violates, and options under which it soon has an effect.
PLANTED_BUGS = [
    (bugs.write_files_of_the_job, "consistency", BACKFILL),
    (bugs.resolve_later_ranges, "consistency", BACKFILL),
    (bugs.give_job_rows_a_later_point_id, "consistency", BACKFILL),
    (bugs.accept_batches_of_fenced_jobs, "consistency", BACKFILL | {"max_backfill_seconds": 0.5}),
    (bugs.drop_tombstones_during_a_job, "consistency", BACKFILL),
    (bugs.prune_the_point_of_a_job, "retention", BACKFILL),
    (bugs.list_directories_in_a_job, "consistency", SLOW_WALK),
    (bugs.ignore_renames_out_of_pending_subtrees, "consistency", SLOW_WALK),
    (bugs.order_job_rows_before_window_rows, "consistency", BACKFILL),
    (bugs.omit_pending_holes, "consistency", BACKFILL),
    (bugs.commit_collected_packs, "damage", BACKFILL),
    (
        bugs.answer_sync_during_a_resync,
        "sync",
        FAST_LINK
        | {
            "fault_names": ["request_resync"],
            "workload_name": "few_files",
            "walk_inodes_per_window": 5,
        },
    ),
    (bugs.clear_records_of_pending_files, "pending_records", BACKFILL),
    (bugs.clear_before_publish, "purge_safety", FAST_LINK),
    (
        bugs.purge_before_flag,
        "purge_safety",
        STEADY | {"fault_names": ["enforce_cap"], "backlog_cap_records": 1},
    ),
    (bugs.ignore_unlogged_writes, "consistency", FAST_LINK),
    (bugs.ignore_recheck_fids, "consistency", FAST_LINK | {"workload_name": "attributes"}),
    (bugs.copy_excluded_files, "path_rules", FAST_LINK | {"fault_names": ["change_path_rules"]}),
]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_faults_keep_the_promises(seed):
    violations, events = run_simulation(seed, 80, fault_names=list(FAULTS) if seed == 1 else None)
    assert not violations
    assert create_report(events).totals["points checked"] > 5


def test_seed_reproduces_the_history():
    histories = []
    for _ in range(2):
        violations, events = run_simulation(4, 40, **BACKFILL)
        assert not violations
        assert create_report(events).totals["points completed by backfill"]
        reads = [event for event in events if isinstance(event, history.PointRead)]
        histories.append([(read.point_id, read.is_complete, read.changes) for read in reads])
    assert histories[0] == histories[1]


@pytest.mark.parametrize(
    ("plant_bug", "promise", "options"), PLANTED_BUGS, ids=[bug[0].__name__ for bug in PLANTED_BUGS]
)
def test_checker_detects_planted_bug(plant_bug, promise, options):
    for seed in range(1, MAX_SEED_COUNT + 1):
        with plant_bug(), create_simulation(seed, **options) as simulation:
            for _ in range(8):
                simulation.run_steps(10)
                if promise in simulation.find_violations():
                    print(seed, simulation.find_violations()[promise][0])
                    return
    pytest.fail(f"{MAX_SEED_COUNT} seeds show no violation of {promise}")
