"""A short, seeded subset of the campaign and of the outage run."""

import pytest

from tests.faults.disks import can_mount_volumes
from tests.faults.history import FaultInjected
from tests.faults.outage import run_outage
from tests.faults.report import create_report
from tests.faults.trial import Trial, TrialOptions

SEED = 1
FAULTS_PER_ROUND = 2


@pytest.mark.timeout(600)
def test_every_fault_type_keeps_the_promises(tmp_path):
    settings = {
        "backlog_cap_records": 100,
        "clear_above_cap": True,
        "walk_inodes_per_window": 200,
        "window_budget_seconds": 0.3,
    }
    options = TrialOptions(SEED, uses_volumes=can_mount_volumes(), replication_settings=settings)
    with Trial(tmp_path, options) as trial:
        trial.start_replication_under_load()
        fault_names = trial.injector.fault_names
        round_count = -(-len(fault_names) // FAULTS_PER_ROUND)
        for index in range(round_count):
            # The last faults are requests to a server, so they precede those that can stop it.
            trial.run_round(fault_names[::-1][index::round_count])
            trial.wait_for_point()
        # A fault does not count if the other one in its round had killed its node.
        injected_names = {event.fault_name for event in trial.history.read_events(FaultInjected)}
        for fault_name in sorted(set(fault_names) - injected_names):
            trial.run_round([fault_name])
        violations = trial.finish()
    assert not violations, f"seed {SEED}; the history is in {tmp_path}"
    report = create_report(trial.history.read_events())
    assert report.fault_counts.keys() == set(fault_names)
    assert report.totals["points checked"] > round_count


def test_outage_of_ten_times_the_cap(create_cluster):
    figures = run_outage(create_cluster(backlog_cap=1000), file_count=3000, seed=SEED)
    assert figures["longest log in records"] < figures["records during the outage"] / 4
