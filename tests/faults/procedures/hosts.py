"""Restore, mirror and verify on three hosts, which are killed, paused and replaced."""

import json
import os
import stat
import time
from unittest.mock import patch

from fidsync.recovery.mirror import get_default_index_path
from fidsync.recovery.shared_mirror import release_mirror
from fidsync.repository.repository import Repository
from fidsync.sender.client import request_sync
from fidsync.sim.client import SimulatorClient
from tests.faults.host_group import FAULTY_START_COUNT, HostGroup
from tests.recovery.model import Model, corrupt_packs, drop_file_data
from tests.recovery.test_mirror import read_point_id
from tests.support.cli import check_result, run_fidsync_json
from tests.support.trees import assert_trees_equal

FILE_COUNT = 300


def run_scenario(procedure):
    procedure.enter_context(patch("fidsync.repository.format.runs.ROW_GROUP_ROWS", 16))
    repository = Repository.open(str(procedure.directory / "repository"), create=True)
    model = Model(repository, procedure.random.random())
    model.mutate_randomly(300)
    check = procedure.random.choice(
        [check_restore, check_mirror] * 2 + [check_verify, check_source]
    )
    check(procedure, model, ["--repository", repository.store.url])


def write_files(model):
    """Create or overwrite files of one chunk."""
    for name in (f"file-{index}" for index in range(FILE_COUNT)):
        key = model.get_key(name)
        if key not in model.entries:
            model.add_file(name)
        if stat.S_ISREG(model[name].mode):  # A random rename can give its name to another type.
            model[name].write_chunk(0, model.random.randbytes(100))


def check_restore(procedure, model, options):
    write_files(model)
    model.publish()
    output, expected = procedure.directory / "output", model.describe_tree()
    if is_merge := procedure.random.random() < 0.3:
        options = [*options, "--skip-existing"]
        expected[b"."] = {}
    results = HostGroup(procedure, "restore", *options, "--json", output).run_to_end()
    for result in results:
        # A host that starts after the end cannot tell the tree from any other.
        check_result(result, 1 if "is not empty" in result.stderr else 0)
        if result.stdout and not is_merge:
            assert json.loads(result.stdout)["written_entry_count"] == len(expected) - 1
    if is_merge and any(output.glob(".fidsync-staging-*")):  # The last host was killed.
        assert run_fidsync_json("restore", *options, output)["written_entry_count"] == 0
    assert_trees_equal(output, expected)
    assert not model.repository.read_manifest().holds or not any(r.stdout for r in results)


def check_mirror(procedure, model, options):
    output = procedure.directory / "mirror"
    group = HostGroup(procedure, "mirror", *options, output)
    for _ in range(4):
        model.mutate_randomly(100)
        write_files(model)
        point_id = model.publish()
        group.faulty_start_count = FAULTY_START_COUNT // 2
        group.run_until(lambda id_=point_id: group.results or read_point_id(output) == id_)
        group.resume_hosts()
        end_time = time.monotonic() + 1
        group.run_until(lambda end_time=end_time: time.monotonic() > end_time)
        assert not group.results, group.results
        assert_trees_equal(output, model.describe_tree())
        procedure.random.choice(group.hosts).kill_processes()
    for host in group.hosts:
        host.kill_processes()
    assert release_mirror(model.repository, output, get_default_index_path(output), 1) == point_id
    assert_trees_equal(output, model.describe_tree())


def check_verify(procedure, model, options):
    write_files(model)
    paths = [f"/file-{index}" for index in range(0, FILE_COUNT, 10)]
    for path in paths:  # Each has its own pack, because one finding reveals all damage of a pack.
        model[path[1:]].write_chunk(0, data := model.random.randbytes(100))
        model.publish()
        corrupt_packs(procedure.directory, data)
    expected = run_fidsync_json("verify", *options, expected_exit_code=3)
    assert [damage["paths"] for damage in expected["damaged_objects"]] == [[path] for path in paths]
    if procedure.random.random() < 0.5:
        options = [*options, "--checkpoint", procedure.directory / "checkpoint"]
    for result in HostGroup(procedure, "verify", *options, "--json").run_to_end():
        assert json.loads(check_result(result, 3).stdout) == expected


def check_source(procedure, _model, _options):
    cluster = procedure.create_cluster(settings={"replication": {"max_frozen_fraction": 1}})
    client = procedure.enter_context(SimulatorClient(cluster.config))
    fids = {f"/{index}": client.write_file(str(index), os.urandom(9)) for index in range(100)}
    for name in ("first", "second"):  # The second window reads what the first one carried over.
        client.mknod(name)
        request_sync(cluster.config, 120)
    paths = sorted(procedure.random.sample(list(fids), 10))
    for path in paths:
        drop_file_data(Repository.open(cluster.config.repository), fids[path])
    arguments = "verify", "-c", cluster.config_path, "--against-source", "--json"
    for result in HostGroup(procedure, *arguments).run_to_end():
        [problem] = json.loads(check_result(result, 3).stdout)["problems"]
        assert (problem["description"], problem["paths"]) == ("data differs from the source", paths)
