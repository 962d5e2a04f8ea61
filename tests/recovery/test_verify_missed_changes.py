"""verify --against-source --changed-since, for changes that the backup has no row of."""

from contextlib import nullcontext

import pytest
from typer.testing import CliRunner

from fidsync.cli import verify as command
from fidsync.cli.main import create_app
from fidsync.control.client import hold_snapshot, request_sync
from fidsync.protocol.sender import SyncReply
from fidsync.source.simulator.snapshot import SimulatorSnapshot


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster({"replication": {"max_frozen_fraction": 1}}, shards=2)


@pytest.mark.parametrize("lists_changes", [True, False])
def test_missed_change_is_found_or_declared_uncovered(cluster, client, monkeypatch, lists_changes):
    client.mkdir(directory := str(lists_changes))
    for name in ("data", "mode", "unchanged"):
        client.write_file(f"{directory}/{name}", b"old")
    request_sync(cluster.config, 120)
    client.mknod(f"{directory}/last")
    base_id = request_sync(cluster.config, 120)
    client.write_file(f"{directory}/data", b"new")
    client.chmod(f"{directory}/mode", 0o600)
    client.mknod(f"{directory}/new")
    if not lists_changes:
        monkeypatch.setattr(SimulatorSnapshot, "list_past_changes", lambda *_: None)
    arguments = ["verify", "-c", str(cluster.config_path), "--workers=1", "--against-source"]
    arguments.append(f"--changed-since={base_id}")
    with hold_snapshot(cluster.config, 120) as reply:
        # The base point stands for a new point of a replicator that has missed all three changes.
        missed = nullcontext(SyncReply(base_id, reply.snapshot_name))
        monkeypatch.setattr(command, "hold_snapshot", lambda *_: missed)
        result = CliRunner().invoke(create_app(arguments), arguments, catch_exceptions=False)
    assert ("cannot list its changes" in result.stdout) != lists_changes
    assert result.exit_code == (3 if lists_changes else 0)
    for subject, name in {"data": "/data", "mode": "/mode", "listing": ""}.items():
        finding = f"{subject} differs from the source (inodes: 1)\n  /{directory}{name}\n"
        assert (finding in result.stdout) == lists_changes
    assert "equals the source" not in result.stdout
