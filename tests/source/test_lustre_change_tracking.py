"""Cuts through an agent's snapshot service, whose `zfs` command replays captured streams."""

import gzip
import os
import struct
import time
from types import SimpleNamespace

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import parse_fid
from fidsync.cli import deregister
from fidsync.config import ReplicationConfig
from fidsync.control.cut import SourceController
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.source.lustre import changes, messages
from fidsync.source.lustre.layouts import Layout
from fidsync.source.progress import progress_scope
from fidsync.source_errors import SnapshotMissingError
from tests.changelog.capture import CAPTURE_DIRECTORY
from tests.sender.test_lease import MemoryStateStore
from tests.source.test_lustre_agent import (  # noqa: F401
    CONSUMER,
    captured_node,
    open_source,
    start_agents,
)
from tests.support.waiting import wait_until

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
send)
    echo "$*" >> $pool.sends
    [ -e $pool.damaged ] || exec cat $pool.stream
    head -c 1000 $pool.stream
    echo "warning: cannot send '$name': Input/output error" >&2
    exit 1 ;;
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
        messages.ReadLayouts: (layouts := {}),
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
            config=config,
            source=source,
            controller=controller,
            pools=pools,
            stores=stores,
            layouts=layouts,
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


def test_damaged_block_on_an_ost_omits_it_until_its_stream_is_readable(lustre, monkeypatch):
    pool, first_cut = lustre.pools["OST0001"], publish_cut(lustre, None).cut
    pool.with_suffix(".damaged").touch()
    monkeypatch.setattr(changes, "_STREAM_BACKOFF_FACTOR", 1e6)
    cut = first_cut
    for _ in range(2):
        result = publish_cut(lustre, cut)
        cut = result.cut
        assert cut.unavailable_servers == ["OST0001"]
        assert result.unlogged_fids
    assert len(pool.with_suffix(".sends").read_text().splitlines()) == 1
    # A caller that cannot omit a server, such as a failback, must get no partial list.
    assert lustre.source.list_unlogged_changes(cut.unlogged_cursor, cut.snapshot_name).fids is None

    pool.with_suffix(".damaged").unlink()
    with open_source(lustre.config) as source:
        lustre.controller = SourceController(source, lustre.config.replication)
        result = publish_cut(lustre, cut)
    assert result.cut.unavailable_servers == [] and result.unlogged_fids
    last_command = pool.with_suffix(".sends").read_text().splitlines()[-1]
    assert f"-i ost1/ost1#fidsync.{CONSUMER}.{first_cut.snapshot_name} " in last_command


def test_damaged_block_on_an_mdt_makes_the_changes_unknown(lustre):
    cursor = (cut := publish_cut(lustre, None).cut).unlogged_cursor
    lustre.pools["MDT0002"].with_suffix(".damaged").touch()
    result = take_cut(lustre, cut)
    assert (result.unlogged_fids, result.cut.unavailable_servers) == (None, [])
    assert lustre.source.open_snapshot(result.cut.snapshot_name).list_changed_inodes(cursor) is None


def list_changed_ranges(source, lustre, snapshot_name, layout):
    """Return the offsets and lengths for a file of 64 KiB that owns the captured object 0x27."""
    lustre.layouts[fid := parse_fid("0x2c0000405:0x5:0x0")] = layout
    versions = pl.DataFrame({"fid": fid, "size": 65536, "layout_id": Layout(layout).compute_id()})
    ranges = source.open_snapshot(snapshot_name).list_changed_ranges(versions)
    return sorted(ranges["offset", "length"].rows())


def encode_plain_layout(*objects):
    """Each object is an OST index and an ID in the captured sequence."""
    header = struct.pack("<II16xIHH", 0x0BD10BD0, 1, 32768, len(objects), 0)
    return header + b"".join(struct.pack("<QQ4xI", 0x340000400, id_, i) for i, id_ in objects)


def test_object_with_the_parent_fid_of_another_file_is_found(lustre):
    name = take_cut(lustre, publish_cut(lustre, None).cut).cut.snapshot_name
    ranges = list_changed_ranges(
        lustre.source, lustre, name, encode_plain_layout((0, 0x27), (1, 0x28))
    )
    assert ranges == [(0, 32768), (32768, 4096), (36864, 28672)]


@pytest.mark.parametrize("retired_targets", [["OST0002"], []])
def test_file_on_a_lost_ost_is_compared_without_it(lustre, retired_targets):
    name = take_cut(lustre, publish_cut(lustre, None).cut).cut.snapshot_name
    config = replace(
        lustre.config, source=replace(lustre.config.source, retired_targets=retired_targets)
    )
    lost, intact = encode_plain_layout((2, 0x26)), encode_plain_layout((0, 0x27))
    entries = (
        struct.pack("<IIQQII16x", (index + 1) << 16, 0x10, 0, 2**64 - 1, 128 + 56 * index, 56)
        for index in range(2)
    )
    mirrored = struct.pack("<I10xH16x", 0x0BD60BD0, 2) + b"".join(entries) + lost + intact
    with open_source(config) as source:
        [(offset, length)] = whole_file = list_changed_ranges(source, lustre, name, lost)
        assert offset == 0 and length >= 65536
        expected = [(0, 32768), (32768, 32768)] if retired_targets else whole_file
        assert list_changed_ranges(source, lustre, name, mirrored) == expected


def test_ost_that_missed_the_first_cuts_is_not_streamed_in_full(lustre, captured_node):  # noqa: F811
    mounts = list(captured_node.mounts)
    captured_node.mounts[:] = [m for m in mounts if m.options.get("svname") != "lab-OST0001"]
    cut = publish_cut(lustre, publish_cut(lustre, None).cut).cut
    assert cut.unavailable_servers == ["OST0001"]
    captured_node.mounts[:] = mounts
    cut = publish_cut(lustre, cut).cut
    assert cut.unavailable_servers == []
    take_cut(lustre, cut)
    [command] = lustre.pools["OST0001"].with_suffix(".sends").read_text().splitlines()
    assert f"-i ost1/ost1#fidsync.{CONSUMER}.{cut.snapshot_name} " in command


def test_ranges_are_unknown_in_a_stream_with_too_many_objects(lustre, monkeypatch):
    monkeypatch.setattr("fidsync.source.lustre.agent.send_stream._MAX_OBJECTS_PER_STREAM", 1)
    name = take_cut(lustre, publish_cut(lustre, None).cut).cut.snapshot_name
    [(offset, length)] = list_changed_ranges(
        lustre.source, lustre, name, encode_plain_layout((0, 0x27))
    )
    assert offset == 0 and length >= 65536


def test_tails_are_hashed_in_bounded_requests(start_agents, captured_node):  # noqa: F811
    def hash_tails(request):
        assert sum(length for _, _, length, _ in request.tails) <= 128 << 20
        return b"".join(b"%d," % fid for fid, *_ in request.tails)

    fids = range(1, 2500)
    tails = pl.DataFrame({"fid": fids, "offset": 0, "length": 128 << 10, "prefix_length": 0})
    config = start_agents(captured_node.handlers | {messages.HashTails: hash_tails})
    with open_source(config) as source:
        digests = source.open_snapshot("name").hash_tails(tails)
    assert digests == b"".join(b"%d," % fid for fid in fids)


def test_unmounted_ost_is_listed_as_down(lustre, captured_node, monkeypatch):  # noqa: F811
    monkeypatch.setattr("fidsync.source.lustre.adapter._PING_INTERVAL_SECONDS", 0)
    assert lustre.source.list_down_servers() == []
    mounts = captured_node.mounts
    mounts[:] = [mount for mount in mounts if mount.options.get("svname") != "lab-OST0001"]
    assert lustre.source.list_down_servers() == ["OST0001"]


def test_each_window_in_which_lfsck_may_have_run_lacks_records(lustre, tmp_path):
    cursor = publish_cut(lustre, None).cut.unlogged_cursor

    def set_state(status, start_time):
        text = f"status: {status}\nlatest_start_time: {start_time}\ntime_since_latest_start: 1"
        (tmp_path / "mdd/lab-MDT0002/lfsck_namespace").write_text(text)

    def lacks_records(change_after_barrier=lambda: None):
        nonlocal cursor
        lustre.controller.create_snapshot(name := lustre.controller.generate_snapshot_name())
        change_after_barrier()
        cursor = (result := lustre.source.list_unlogged_changes(cursor, name)).cursor
        return result.lacks_records

    assert not lacks_records()
    set_state("scanning-phase1", 5)
    assert lacks_records() and lacks_records()
    assert lacks_records(lambda: set_state("completed", 5))
    assert lacks_records() and not lacks_records()
    set_state("completed", 9)
    assert lacks_records() and not lacks_records()


def test_no_cut_is_taken_without_any_ost(lustre, captured_node):  # noqa: F811
    mounts = captured_node.mounts
    mounts[:] = [mount for mount in mounts if "-OST" not in mount.options.get("svname", "")]
    with pytest.raises(UnreachableError, match="any OST"):
        take_cut(lustre, None)


def test_snapshot_that_omits_every_ost_is_not_mounted(start_agents, captured_node):  # noqa: F811
    handlers = {
        messages.ListSnapshots: lambda _: ["name"],
        messages.HasConfiguration: lambda _: True,
        messages.MountSnapshot: lambda _: None,
        messages.MountClient: lambda _: None,
    }
    with (
        open_source(start_agents(captured_node.handlers | handlers)) as source,
        pytest.raises(SnapshotMissingError, match="omits every OST"),
    ):
        source.open_snapshot("name", OSTS).read_inodes(BitMap64([parse_fid("0x200000404:0x1:0x0")]))


def set_data_service(tmp_path, write_count=0, start_time=5, history=""):
    (directory := tmp_path / "mds/MDS/mdt_io").mkdir(parents=True, exist_ok=True)
    (directory / "req_history").write_text(history)
    (directory / "stats").write_text(
        f"snapshot_time  {time.time()} secs.nsecs\nstart_time  {start_time}.0 secs.nsecs\n"
        f"req_waittime  {time.time_ns()} samples\nost_write  {write_count} samples [usecs] 1 2 3\n"
    )
    directory.with_name("mdt").mkdir(exist_ok=True)
    (directory.with_name("mdt") / "req_history").touch()
    (directory.with_name("mdt") / "stats").write_text("start_time  5.0 secs.nsecs\n")


@pytest.mark.parametrize(
    "change",
    [{"write_count": 1}, {"start_time": 6}, {"history": "1:a:b:x2:3:Interpret:4.0:4.0s opc 4"}],
)
def test_stream_of_an_mdt_is_skipped_only_if_it_had_no_write(lustre, tmp_path, change):
    (sends := lustre.pools["MDT0001"].with_suffix(".sends")).touch()
    set_data_service(tmp_path)
    cursor = publish_cut(lustre, publish_cut(lustre, None).cut).cut.unlogged_cursor
    assert not sends.read_text()
    lustre.controller.create_snapshot(name := lustre.controller.generate_snapshot_name())
    set_data_service(tmp_path, **change)
    cursor = lustre.source.list_unlogged_changes(cursor, name).cursor
    # The write may have missed that snapshot.
    lustre.controller.create_snapshot(name := lustre.controller.generate_snapshot_name())
    lustre.source.list_unlogged_changes(cursor, name)
    assert len(sends.read_text().splitlines()) == 2


def test_only_a_stream_that_advances_is_progress(lustre, monkeypatch):
    monkeypatch.setattr(changes, "_PROGRESS_INTERVAL_SECONDS", 0.01)
    cut, path = publish_cut(lustre, None).cut, lustre.pools["OST0000"].with_suffix(".stream")
    stream, reports, polls = path.read_bytes(), [], []
    path.unlink()
    os.mkfifo(path)
    router = lustre.source._router

    def call_targets(targets, create_request, call=router.call_targets):
        polls.append(list(targets))
        return call(targets, create_request)

    def count_settled_reports():
        wait_until(lambda: router.call_target("OST0000", request) == pipe_bytes)
        polls.clear()
        wait_until(lambda: polls.count(["OST0000"]) > 3)
        return len(reports)

    monkeypatch.setattr(router, "call_targets", call_targets)
    request = messages.CountStreamBytes("OST0000")
    with progress_scope(lambda: reports.append(None)):
        result = router.submit_call(take_cut, lustre, cut)
    with path.open("wb", buffering=0) as pipe:
        pipe_bytes = pipe.write(stream[:1000])
        report_count = count_settled_reports()
        assert count_settled_reports() == report_count
        pipe_bytes += pipe.write(stream[1000:2000])
        assert count_settled_reports() > report_count
        pipe.write(stream[2000:])
    assert result.result().unlogged_fids


def test_ranges_of_a_file_on_an_unwritten_mdt_stay_known(lustre, tmp_path):
    set_data_service(tmp_path)
    name = take_cut(lustre, publish_cut(lustre, None).cut).cut.snapshot_name
    parts = struct.pack("<II16xIHH", 0x0BD10BD0, 0x100, 32768, 0, 0), encode_plain_layout((0, 0x27))
    layout = struct.pack("<I10xH16x", 0x0BD60BD0, 2)
    layout += struct.pack("<IIQQII16x", 1, 0x10, 0, 32768, 128, 32)
    layout += struct.pack("<IIQQII16x", 2, 0x10, 32768, 2**64 - 1, 160, 56) + b"".join(parts)
    assert list_changed_ranges(lustre.source, lustre, name, layout) == [(32768, 32768)]
