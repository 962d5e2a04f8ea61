import asyncio
import contextlib
import shutil

import pytest

from fidsync.errors import ConfigurationError, CorruptDataError
from fidsync.sim.database import Database
from fidsync.sim.disk import Checkpoint, write_checkpoint


@pytest.fixture
def directory(tmp_path):
    write_checkpoint(tmp_path, Checkpoint("label", 0, []))
    return tmp_path


def increment_counters(directory, commit_count):
    """Return the counters that were recovered."""

    async def use_database():
        async with contextlib.aclosing(Database(directory, "label")) as database:
            database.recover_tables()
            counters = dict(database.counters.rows)
            for _ in range(commit_count):
                database.increment_counter("a")
                database.increment_counter("b")
                await database.commit()
        return counters

    return asyncio.run(use_database())


@pytest.mark.parametrize("padding", [b"", bytes(200)])
def test_torn_tail_loses_only_the_last_transaction(directory, padding):
    increment_counters(directory, 2)
    (path,) = directory.glob("*.segment")
    data = path.read_bytes()
    for length in range(len(data) // 2, len(data), 5):
        for segment_path in directory.glob("*.segment"):
            segment_path.unlink()
        path.write_bytes(data[:length] + padding)
        assert increment_counters(directory, 1) == {"a": 1, "b": 1}
        assert increment_counters(directory, 0) == {"a": 2, "b": 2}


def test_damaged_or_missing_segment_is_refused(directory):
    increment_counters(directory, 1)
    increment_counters(directory, 1)
    path = min(directory.glob("*.segment"))
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(CorruptDataError, match="corrupt at offset 0"):
        increment_counters(directory, 0)
    path.unlink()
    with pytest.raises(CorruptDataError, match="segment is missing"):
        increment_counters(directory, 0)


def test_second_server_cannot_open_the_same_directory(directory):
    database = Database(directory, "label")
    with pytest.raises(ConfigurationError, match="another server"):
        increment_counters(directory, 0)
    asyncio.run(database.aclose())


def test_server_refuses_an_empty_disk_and_another_servers_disk(create_cluster):
    cluster = create_cluster(start=False)
    shutil.rmtree(cluster.get_node("oss0").data_directory)
    cluster.get_node("oss1").data_directory.rename(cluster.get_node("oss0").data_directory)
    for name, message in [("oss0", "belongs to server 3"), ("oss1", "is not formatted")]:
        assert message in cluster.run("sim", "server", "--name", name, expected_exit_code=2).stderr
