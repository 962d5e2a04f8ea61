import time

import pytest

from tests.faults.trial import Trial, create_small_options
from tests.support.waiting import wait_until

# The promise that each bug violates, and a part of the checker's message.
EXPECTED_VIOLATIONS = {
    "clear_before_publish": ("purge_safety", "neither published nor flagged"),
    "omit_file_fsync": ("durability", "before the fsync of its data"),
    "omit_directory_fsync": ("durability", "before the fsync of the directory entry"),
    "cut_without_barrier": ("consistency", "differences from the closest state"),
}


@pytest.mark.parametrize("planted_bug", EXPECTED_VIOLATIONS)
def test_checker_detects_planted_bug(planted_bug, tmp_path):
    promise, expected_text = EXPECTED_VIOLATIONS[planted_bug]
    with Trial(
        tmp_path, create_small_options(1, planted_bug, backlog_cap_records=1_000_000)
    ) as trial:
        trial.start_replication_under_load()

        def has_detected_bug():
            # Pauses widen the intervals in which a missing barrier loses changes.
            trial.injector.inject_fault("pause_node", "sender", "send Freeze")
            time.sleep(0.3)
            trial.injector.heal_faults()
            return expected_text in str(trial.find_violations().get(promise))

        wait_until(has_detected_bug, timeout_seconds=200)


@pytest.mark.parametrize("planted_bug", ["ignore_unknown_servers", "trust_log_of_new_shard"])
def test_checker_detects_missing_files_of_an_added_shard(planted_bug, tmp_path):
    with Trial(tmp_path, create_small_options(1, planted_bug)) as trial:
        trial.cluster.start_nodes()
        trial.wait_for_point()
        trial.injector.join_server("mds")
        if planted_bug == "trust_log_of_new_shard":
            trial.cluster.update_senders()
        trial.wait_for_window()
        assert "mover-mds2' is missing" in trial.find_violations()["consistency"][0]
