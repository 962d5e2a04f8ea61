"""Operation sequences that break replicators which replay records in order or by path."""

import pytest

from fidsync.monitoring.reader import StatusReader

pytestmark = pytest.mark.parametrize("is_folded", [False, True], ids=["records", "flags"])


def test_file_becomes_directory_with_children_on_another_shard(scenario, is_folded):
    root = scenario.create_root(f"retyped-{is_folded}")
    published_path = scenario.client.create_file(f"{root}/published")
    with scenario.share_window(is_folded):
        for path in (published_path, scenario.client.create_file(f"{root}/unpublished")):
            scenario.execute_operation("unlink", path)
            scenario.create_directory(path, shard_index=1, file_count=3)
    scenario.assert_replicated()


def test_directories_are_renamed_and_deleted(scenario, is_folded):
    root = scenario.create_root(f"directories-{is_folded}")
    moved = scenario.create_directory(f"{root}/moved", shard_index=0, file_count=2)
    deleted = scenario.create_directory(f"{root}/deleted", shard_index=1, file_count=2)
    scenario.create_directory(f"{moved}/nested", shard_index=1, file_count=2)
    scenario.create_directory(f"{deleted}/survivor", shard_index=0, file_count=2)
    with scenario.share_window(is_folded):
        scenario.execute_operation("rename", f"{deleted}/survivor", f"{moved}/nested/survivor")
        scenario.client.remove_subtree(deleted)
        scenario.execute_operation("rename", moved, deleted)
    scenario.assert_replicated()
    scenario.assert_no_orphans()


def test_record_of_a_file_deleted_since_does_not_block(scenario, is_folded):
    root = scenario.create_root(f"deleted-{is_folded}")
    published_path = scenario.client.create_file(f"{root}/published")
    with scenario.share_window(is_folded):
        for path in (published_path, scenario.client.create_file(f"{root}/unpublished")):
            scenario.client.rewrite_file(path)
            scenario.execute_operation("unlink", path)
    scenario.assert_replicated()


def test_rewritten_and_recreated_checkpoint_is_sent_once(scenario, is_folded):
    path, file_bytes = f"{scenario.create_root(f'hot-{is_folded}')}/checkpoint", 1 << 20
    status_reader = StatusReader(scenario.config, flag_timeout_seconds=1)

    def count_sent_bytes():
        return sum(node.sent_bytes or 0 for node in status_reader.read_status().nodes)

    initial_bytes = count_sent_bytes()
    with scenario.share_window(is_folded):
        for generation in range(3):
            if generation:
                scenario.execute_operation("unlink", path)
            scenario.execute_operation("create", path, value=0o644)
            for index in range(5):
                scenario.execute_operation("write", length=file_bytes, value=5 * generation + index)
                scenario.execute_operation("close")
                scenario.execute_operation("open", path)
            scenario.execute_operation("close")
    scenario.assert_replicated()
    assert file_bytes <= count_sent_bytes() - initial_bytes < 2 * file_bytes


def test_names_need_not_be_text(scenario, is_folded):
    root = scenario.create_root(f"names-{is_folded}")
    with scenario.share_window(is_folded):
        for name in [
            "\n",
            "a\r\nb",
            "\xff\xfe",
            "\xc3",
            " s=[0x1:0x2:0x0] sp=",
            "\x1b[2J",
            "x" * 255,
        ]:
            directory = scenario.create_directory(f"{root}/{name}", shard_index=1, file_count=1)
            scenario.execute_operation("rename", f"{directory}/file0", f"{directory}/{name}")
    scenario.assert_replicated()
