"""The property test of windows, walks and backfill, and the bugs that it must detect."""

from collections import Counter

import pytest

from tests.faults import history
from tests.faults.report import create_report
from tests.faults.simulation import flag_scenarios as flags
from tests.faults.simulation import planted_bugs as bugs
from tests.faults.simulation import scenarios
from tests.faults.simulation.client import WORKLOADS
from tests.faults.simulation.leader import LeaderSimulation
from tests.faults.simulation.run import choose_small_tasks, create_simulation, run_simulation
from tests.faults.simulation.steps import ADDED_FAULTS, DIRECTED_FAULTS, FAULTS, FLAG_FAULTS

# Each scenario with the bugs that it exposes, and the promises that those violate.
PLANTED_BUGS = {
    scenarios.change_files_during_a_job: {
        bugs.write_files_of_the_job: "consistency",
        bugs.resolve_later_ranges: "consistency pending_records",
        bugs.give_job_rows_a_later_point_id: "consistency",
        bugs.drop_tombstones_during_a_job: "consistency",
        bugs.prune_the_point_of_a_job: "retention",
        bugs.order_job_rows_before_window_rows: "consistency",
        bugs.omit_pending_holes: "consistency",
        bugs.commit_collected_packs: "damage",
        bugs.report_parents_of_pending_files_as_exact: "consistency",
        bugs.clear_records_of_pending_files: "pending_records",
    },
    scenarios.rewrite_a_pending_file: {
        bugs.stream_spans_of_pending_files: "consistency",
        bugs.drop_unsent_spans: "consistency",
        bugs.reset_partly_overwritten_files: "consistency",
    },
    scenarios.resume_a_superseded_job: {bugs.accept_batches_of_fenced_jobs: "pending_records"},
    scenarios.unlink_in_an_unlisted_directory: {bugs.list_directories_in_a_job: "consistency"},
    scenarios.rename_out_of_an_unlisted_directory: {
        bugs.ignore_renames_out_of_pending_subtrees: "consistency"
    },
    scenarios.request_resync: {bugs.answer_sync_during_a_resync: "sync"},
    scenarios.change_files_without_records: {
        bugs.ignore_unlogged_writes: "consistency",
        bugs.ignore_recheck_fids: "consistency",
        bugs.clear_before_publish: "purge_safety",
    },
    scenarios.exceed_the_cap_with_excluded_files: {
        bugs.purge_before_flag: "purge_safety",
        bugs.copy_excluded_files: "path_rules",
    },
    scenarios.create_directories: {bugs.drop_a_weight_frame: "consistency"},
    scenarios.give_up_packs: {bugs.name_packs_that_were_given_up: "damage"},
    scenarios.truncate_a_file_of_a_new_job: {bugs.keep_the_reservation_beside_a_job: "consistency"},
    scenarios.publish_without_confirmation: {bugs.answer_sync_before_confirmation: "sync"},
    scenarios.lose_an_unconfirmed_manifest: {bugs.clear_before_confirmation: "purge_safety"},
    scenarios.publish_through_a_stale_leader: {bugs.clear_before_confirmation: "purge_safety"},
    scenarios.lose_a_run_behind_the_cache: {
        bugs.commit_before_the_checks_end: "damage",
        bugs.omit_runs_that_tasks_have_read: "damage",
    },
    flags.change_names_in_flags_and_records: {
        flags.resolve_only_created_removed_and_renamed_fids: "consistency",
        flags.resolve_only_the_fids_of_flags: "consistency",
    },
    flags.fold_records_during_the_scan: {
        flags.apply_the_records_of_resolved_directories: "consistency"
    },
    flags.change_overflowed_links_in_a_flag: {
        flags.trust_overflowed_links: "consistency",
        flags.omit_the_directories_of_flags: "consistency",
    },
    flags.change_overflowed_links_in_a_record: {
        flags.omit_the_directories_of_records: "consistency"
    },
    flags.fold_records_of_two_windows: {flags.skip_the_base_for_straddled_fids: "consistency"},
    flags.fold_records_of_an_unlisted_directory: {flags.resolve_flags_beside_a_walk: "consistency"},
}
EXPECTED_MESSAGES = {
    bugs.ignore_unlogged_writes: "has stripe_hashes",
    bugs.ignore_recheck_fids: "has mtime_ns",
    bugs.clear_before_publish: "neither published nor flagged",
    bugs.purge_before_flag: "neither published nor flagged",
    bugs.clear_before_confirmation: "neither published nor flagged",
    bugs.answer_sync_before_confirmation: "could undo",
    bugs.commit_before_the_checks_end: "builds on the lost run",
    bugs.omit_runs_that_tasks_have_read: "builds on the lost run",
    bugs.name_packs_that_were_given_up: ".pack, which no fault destroyed",
}
SLOW_WALK_SCENARIOS = {
    scenarios.unlink_in_an_unlisted_directory,
    scenarios.rename_out_of_an_unlisted_directory,
    scenarios.request_resync,
    flags.fold_records_of_an_unlisted_directory,
}
LEADER_SCENARIOS = {
    scenarios.lose_an_unconfirmed_manifest,
    scenarios.publish_through_a_stale_leader,
    scenarios.lose_a_run_behind_the_cache,
}


def run_scenario(scenario):
    options = {"walk_inodes_per_window": 2} if scenario in SLOW_WALK_SCENARIOS else {}
    if scenario in LEADER_SCENARIOS:
        options |= {"simulation_class": LeaderSimulation}
    with create_simulation(1, **scenarios.OPTIONS | options) as simulation:
        scenario(simulation)
        if not simulation.find_violations():
            simulation.finish_replication()
        return simulation.find_violations()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_faults_keep_the_promises(seed):
    violations, events = run_simulation(seed, 80, fault_names=list(FAULTS) if seed == 1 else None)
    assert not violations
    assert create_report(events).totals["points checked"] > 5


@pytest.mark.parametrize("added_count", [2, 3])  # Each further fault changes the seed's run.
def test_added_faults_keep_the_promises(added_count):
    fault_names = ["lose_records", "enforce_cap", "request_resync"]
    violations, events = run_simulation(
        1, 80, fault_names=fault_names, added_fault_names=list(ADDED_FAULTS)[:added_count]
    )
    assert not violations
    assert create_report(events).totals["points checked"] > 5


def test_directed_faults_keep_the_promises():
    violations, events = run_simulation(1, 80, fault_names=["change_path_rules", *DIRECTED_FAULTS])
    assert not violations
    assert create_report(events).totals["points checked"] > 5


@pytest.mark.parametrize("seed", [1, 2])
def test_folded_changes_keep_the_promises(seed):
    coverage = Counter()
    violations, _ = run_simulation(
        seed,
        80,
        coverage,
        fault_names=["replace_coordinator", "toggle_storage_server"],
        added_fault_names=list(FLAG_FAULTS),
        actions=WORKLOADS[3],
        walk_inodes_per_window=1000,
        backlog_cap_records=4,
    )
    assert not violations
    assert coverage["resolve tasks"]


@pytest.mark.parametrize("seed", [1, 2, 3])  # These have all, some or no stored weights.
def test_faults_of_the_leader_keep_the_promises(seed):
    options = choose_small_tasks(seed)
    violations, events = run_simulation(seed, 120, simulation_class=LeaderSimulation, **options)
    assert not violations
    assert create_report(events).totals["points checked"] > 5


@pytest.mark.parametrize(("seed", "needs_job"), [(4, False), (6, True)])
def test_seed_reproduces_the_history(seed, needs_job):
    histories = []
    for _ in range(2):
        violations, events = run_simulation(
            seed,
            40,
            fault_names=[],
            actions=WORKLOADS[1],
            pack_bytes=1,
            window_budget_seconds=0.4,
            walk_inodes_per_window=1000,
        )
        assert not violations
        assert create_report(events).totals["points completed by backfill"] or not needs_job
        reads = [event for event in events if isinstance(event, history.PointRead)]
        histories.append([(read.point_id, read.is_complete, read.changes) for read in reads])
    assert histories[0] == histories[1]


@pytest.mark.parametrize("scenario", PLANTED_BUGS)
def test_scenario_keeps_the_promises(scenario):
    assert not run_scenario(scenario)


@pytest.mark.parametrize(
    ("scenario", "plant_bug"),
    [(scenario, bug) for scenario in PLANTED_BUGS for bug in PLANTED_BUGS[scenario]],
)
def test_checker_detects_planted_bug(scenario, plant_bug):
    with plant_bug():
        violations = run_scenario(scenario)
    for promise in PLANTED_BUGS[scenario][plant_bug].split():
        assert promise in violations
        assert EXPECTED_MESSAGES.get(plant_bug, "") in str(violations[promise])
