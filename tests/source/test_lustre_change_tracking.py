"""Cuts through an agent's snapshot service, whose `zfs` command replays captured streams."""

import gzip
import os
from types import SimpleNamespace

import pytest
from pyroaring import BitMap64

from fidsync.cli import deregister
from fidsync.config import ReplicationConfig
from fidsync.errors import FidsyncError
from fidsync.sender.coordinator.cut import SourceController
from fidsync.source.lustre import messages
from tests.changelog.capture import CAPTURE_DIRECTORY
from tests.sender.test_lease import MemoryStateStore
from tests.source.test_lustre_agent import (  # noqa: F401
    CONSUMER,
    captured_node,
    open_source,
    start_agents,
)

MDTS, OSTS = [f"MDT000{index}" for index in range(4)], ["OST0000", "OST0001"]

# The file `POOL.names` has the snapshots and the bookmarks of a target, oldest first.
ZFS_SCRIPT = """#!/bin/sh
cd "$(dirname "$0")"
for name; do :; done
pool=${name%%/*}
case $1 in
snapshot | bookmark) echo "$name" >> $pool.names ;;
destroy) sed -i "\\|^$name$|d" $pool.names ;;
list) case $* in *bookmark*) grep '#' $pool.names ;; *) grep @ $pool.names ;; esac || true ;;
send) cat $pool.stream ;;
esac
"""


@pytest.fixture
def lustre(start_agents, captured_node, tmp_path, monkeypatch):  # noqa: F811
    """The logs are idle, and the state stores are datasets that no rollback of a target affects."""
    (directory := tmp_path / "bin").mkdir()
    (directory / "zfs").write_text(ZFS_SCRIPT)
    (directory / "zfs").chmod(0o755)
    monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)
    pools = {
        mount.options["svname"].removeprefix("lab-"): directory / mount.device.partition("/")[0]
        for mount in captured_node.mounts
        if mount.options.get("svname", "").startswith("lab-")
    }
    for target, pool in pools.items():
        name = "send-stream.bin.gz" if target in OSTS else "mdt-send-stream.bin.gz"
        stream = gzip.decompress((CAPTURE_DIRECTORY / "node" / name).read_bytes())
        pool.with_suffix(".stream").write_bytes(stream)
        pool.with_suffix(".names").touch()
    stores = {target: MemoryStateStore() for target in MDTS}
    log_state = messages.ChangelogState(0, messages.ChangelogUser(1, 0, None), 1, "boot")
    replies = {
        messages.PeekChangelogState: log_state,
        messages.ListOpenFiles: BitMap64(),
        messages.Freeze: 1,
        messages.Thaw: True,
        messages.DrainQueues: None,
        messages.StartFlushing: None,
        messages.StopFlushing: None,
        messages.ForkConfiguration: None,
        messages.EraseConfiguration: None,
        messages.DeregisterConsumer: None,
    }
    handlers = {
        **captured_node.handlers,
        **dict.fromkeys(replies, lambda request: replies[type(request)]),
        messages.GetState: lambda request: stores[request.target].get(request.key),
        messages.ListStateKeys: lambda request: stores[request.target].list_keys(request.prefix),
        messages.CreateState: lambda r: stores[r.target].create(r.key, r.value),
        messages.DeleteState: lambda request: stores[request.target].delete(request.key),
    }
    config = start_agents(handlers)
    with open_source(config) as source:
        controller = SourceController(source, ReplicationConfig(consumer=CONSUMER))
        yield SimpleNamespace(
            config=config, source=source, controller=controller, pools=pools, stores=stores
        )


def take_cut(lustre, previous, accepts_rollback=False):
    name = lustre.controller.generate_snapshot_name()
    return lustre.controller.take_cut(name, previous, accepts_rollback)


def publish_cut(lustre, previous, accepts_rollback=False):
    result = take_cut(lustre, previous, accepts_rollback)
    lustre.controller.clear_logs(result.cut, {})
    return result


def copy_targets(lustre, targets):
    """Return a function that rolls `targets` back to their present state."""
    paths = [lustre.pools[target].with_suffix(".names") for target in targets]
    copies = {path: path.read_text() for path in paths}
    return lambda: [path.write_text(text) for path, text in copies.items()]


@pytest.mark.parametrize("restores_state_stores", [False, True])
@pytest.mark.parametrize("targets", [OSTS[1:], MDTS + OSTS[1:], MDTS + OSTS], ids=len)
def test_every_rolled_back_target_is_reported(lustre, targets, restores_state_stores):
    cut = publish_cut(lustre, None).cut
    restore_targets = copy_targets(lustre, targets)
    stores = {name: MemoryStateStore(lustre.stores[name]) for name in targets if name in MDTS}
    cut = publish_cut(lustre, cut).cut
    restore_targets()
    if restores_state_stores:
        lustre.stores.update(stores)
    with pytest.raises(FidsyncError, match=f"^{', '.join(targets)} was rolled back"):
        take_cut(lustre, cut)
    result = publish_cut(lustre, cut, accepts_rollback=True)
    assert result.rolled_back_servers == set(targets)
    assert take_cut(lustre, result.cut).unlogged_fids


def test_older_repository_is_not_taken_for_a_rollback_of_the_source(lustre):
    old_cut = publish_cut(lustre, None).cut
    restore_targets = copy_targets(lustre, OSTS[:1])
    publish_cut(lustre, publish_cut(lustre, old_cut).cut)
    assert take_cut(lustre, old_cut).unlogged_fids is None

    restore_targets()
    result = publish_cut(lustre, old_cut, accepts_rollback=True)
    assert (result.unlogged_fids, result.rolled_back_servers) == (None, {"OST0000"})
    assert take_cut(lustre, result.cut).unlogged_fids


def test_rollback_after_deregistration_is_reported(lustre, monkeypatch):
    cut = publish_cut(lustre, None).cut
    restore_targets = copy_targets(lustre, OSTS[:1])
    cut = publish_cut(lustre, cut).cut
    monkeypatch.setattr(deregister, "load_config", lambda _path: lustre.config)
    monkeypatch.setattr(deregister, "apply_controls", lambda _config: None)
    deregister.run_command(None, is_confirmed=True)
    assert lustre.source.list_snapshots() == []
    restore_targets()
    with pytest.raises(FidsyncError, match=r"^OST0000 was rolled back"):
        take_cut(lustre, cut)
