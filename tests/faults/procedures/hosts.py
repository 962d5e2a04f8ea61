"""Restore, mirror and verify on three hosts, which are killed, paused and replaced."""

import contextlib
import json
import os
import time
from unittest.mock import patch

from fidsync.control.client import request_sync
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.mirror.procedure import get_default_index_path, read_mirror_status
from fidsync.recovery.mirror.shared import release_mirror
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.faults.features import check_pending_paths, get_exit_code
from tests.faults.host_group import FAULTY_START_COUNT, HostGroup
from tests.faults.host_sources import FILE_PATTERN, ClusterSource, ModelSource, corrupt_chunks
from tests.faults.source_faults import ONLINE_CAUSES, kill_senders
from tests.recovery.model import drop_file_data
from tests.recovery.test_mirror import read_point_id
from tests.support.cli import check_result, run_fidsync_json
from tests.support.trees import omit_paths, read_tree

FILE_COUNT = 300


def run_scenario(procedure):
    procedure.enter_context(patch("fidsync.repository.format.runs.ROW_GROUP_ROWS", 16))
    check = procedure.random.choice(
        [check_restore, check_mirror] * 2 + [check_verify, check_source]
    )
    procedure.features.parameters.append(check.__name__)
    check(procedure)


def create_source(procedure):
    """Return the source, and the options that select its repository."""
    needs_cluster = {"partial_points", "shard_copy"} & set(procedure.features.names)
    source = (ClusterSource if needs_cluster else ModelSource)(procedure)
    source.modify_tree(300)
    return source, ["--repository", source.repository.store.url]


def write_files(source):
    """Create or overwrite files of one chunk."""
    for index in range(FILE_COUNT):
        source.write_file(f"file-{index}")


def end_with_partial_point(procedure, source):
    """Stop the senders. Return the cause of the partial point, if that feature is drawn."""
    with procedure.features.faults.keep_points_partial(source.cluster) as cause:
        if source.cluster:
            kill_senders(source.cluster)
    return cause


def check_restore(procedure):
    (source, options), features = create_source(procedure), procedure.features
    write_files(source)
    features.faults.restore_shard_copy(source.cluster)
    source.publish_point()
    output, tree = procedure.directory / "output", source.read_tree()
    cause = end_with_partial_point(procedure, source)
    if is_partial := cause and features.random.random() < 0.7:
        options, tree = [*options, "--partial"], source.read_tree()
    if is_merge := procedure.random.random() < 0.3:
        options = [*options, "--skip-existing"]
    exit_code, reports = 3 if is_partial else get_exit_code(tree), []
    for result in HostGroup(procedure, "restore", *options, "--json", output).run_to_end():
        # A host that starts after the end cannot tell the tree from any other.
        check_result(
            result, 1 if "is not empty" in result.stderr else exit_code * bool(result.stdout)
        )
        reports += [json.loads(result.stdout)] if result.stdout else []
    assert not source.repository.read_manifest().holds or not reports
    if is_merge and any(output.glob(".fidsync-staging-*")):  # The last host was killed.
        reports.append(run_fidsync_json("restore", *options, output, expected_exit_code=exit_code))
        assert reports[-1]["written_entry_count"] == 0
    if is_merge:
        tree[b"."] = read_tree(output)[b"."]
    excluded_count = features.count_excluded_entries(tree)
    if is_partial:
        if not reports:  # The last host was killed at its very end.
            other_output = procedure.directory / "other"
            reports = [run_fidsync_json("restore", *options, other_output, expected_exit_code=3)]
        pending_paths = check_pending_paths(reports[0], cause)
        assert all(tree[path]["size"] is not None for path in pending_paths), pending_paths
        tree = omit_paths(tree, pending_paths)
    features.check_copy(output, tree)
    for report in reports if not is_merge else ():
        assert report["written_entry_count"] == len(read_tree(output)) - 1, report
        assert report["excluded_entry_count"] == excluded_count, report


def check_mirror(procedure):
    (source, options), features = create_source(procedure), procedure.features
    output = procedure.directory / "mirror"
    group = HostGroup(procedure, "mirror", *options, output)

    def check_idle_mirror(tree):
        end_time = time.monotonic() + 1
        group.run_until(lambda: time.monotonic() > end_time)
        assert not group.results, group.results
        features.check_copy(output, tree)

    shard_copy_index, partial_index = (features.random.randrange(4) for _ in range(2))
    for index in range(4):
        if index == shard_copy_index:
            features.faults.restore_shard_copy(source.cluster)
        source.modify_tree(100)
        write_files(source)
        point_id, tree = source.publish_point(), source.read_tree()
        read_id = read_base_point_id if get_exit_code(tree) else read_point_id
        group.faulty_start_count = FAULTY_START_COUNT // 2
        group.run_until(lambda id_=point_id, read=read_id: group.results or read(output) == id_)
        group.resume_hosts()
        check_idle_mirror(tree)
        if index == partial_index and source.cluster:
            end_with_partial_point(procedure, source)
            check_idle_mirror(tree)
            if index < 3:
                source.cluster.start_nodes()
        procedure.random.choice(group.hosts).kill_processes()
    for host in group.hosts:
        host.kill_processes()
    assert release_mirror(source.repository, output, get_default_index_path(output), 1) == point_id
    features.check_copy(output, tree)


def read_base_point_id(output):
    """A mirror that lacks the second link to a directory does not claim to equal its point."""
    with contextlib.suppress(DestinationError):  # It has no index yet.
        status = read_mirror_status(get_default_index_path(output))
        if status.target_point_id is None and status.lost_file_count == 1:
            return status.base_point_id
    return None


def check_verify(procedure):
    (source, options), features = create_source(procedure), procedure.features
    write_files(source)
    features.faults.restore_shard_copy(source.cluster)
    source.publish_point()
    assert bool(features.count_excluded_entries(source.read_tree())) == bool(features.patterns)
    paths, chunks = [f"/file-{index}" for index in range(0, FILE_COUNT, 10)], []
    for path in paths:  # Each has its own pack, because one finding reveals all damage of a pack.
        chunks.append(source.write_file(path[1:]))
        source.publish_point()
    end_with_partial_point(procedure, source)
    if source.cluster:
        source.cluster.stop()  # Receivers would repair the damage.
    corrupt_chunks(source.repository.store, chunks)
    expected = run_fidsync_json("verify", *options, expected_exit_code=3)
    assert [damage["paths"] for damage in expected["damaged_objects"]] == [[path] for path in paths]
    assert not features.list_other_problems(expected), expected
    if procedure.random.random() < 0.5:
        options = [*options, "--checkpoint", procedure.directory / "checkpoint"]
    for result in HostGroup(procedure, "verify", *options, "--json").run_to_end():
        assert json.loads(check_result(result, 3).stdout) == expected


def check_source(procedure):
    features = procedure.features
    features.draw_patterns([FILE_PATTERN])
    cluster = procedure.create_cluster(settings={"replication": {"max_frozen_fraction": 1}})
    features.faults.create_files(cluster)
    features.faults.restore_shard_copy(cluster)
    client = procedure.enter_context(SimulatorClient(cluster.config))
    with features.faults.keep_points_partial(cluster, ONLINE_CAUSES):
        fids = {f"/{index}": client.write_file(str(index), os.urandom(9)) for index in range(100)}
    for name in ("first", "second"):  # The second window reads what the first one carried over.
        client.mknod(name)
        request_sync(cluster.config, 120)
    included_paths = [path for path in fids if not features.is_excluded(path[1:].encode())]
    paths = sorted(procedure.random.sample(included_paths, 10))
    for path in paths:
        drop_file_data(Repository.open(cluster.config.repository), fids[path])
    arguments = "verify", "-c", cluster.config_path, "--against-source", "--json"
    for result in HostGroup(procedure, *arguments).run_to_end():
        [problem] = features.list_other_problems(json.loads(check_result(result, 3).stdout))
        assert (problem["description"], problem["paths"]) == ("data differs from the source", paths)
