"""Agents without Lustre: captured mount tables and parameters replace /proc and /sys."""

import contextlib
import errno
import os
import threading
from types import SimpleNamespace

import pytest
from pyroaring import BitMap64

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import RecordType, encode_record
from fidsync.cluster.certificates import create_certificates, get_tls_config
from fidsync.config import Config, LustreConfig, NodeConfig, ReplicationConfig
from fidsync.errors import ConfigurationError, CorruptDataError, UnreachableError
from fidsync.rpc.protocol import MessageTooLargeError
from fidsync.rpc.server import Server
from fidsync.source.lustre import messages, snapshot
from fidsync.source.lustre.adapter import LustreSource
from fidsync.source.lustre.agent import llapi, node, setup
from fidsync.source.lustre.agent.pools import PoolGuard
from fidsync.source.lustre.agent.service import create_handlers
from fidsync.source.lustre.checks import list_setup_problems
from fidsync.source.lustre.records import UNKNOWN_PARENT_FID
from fidsync.source.lustre.routing import Router
from fidsync.source_errors import BarrierError, UnknownServerError
from tests.changelog.capture import CAPTURE_DIRECTORY
from tests.support.waiting import wait_until

CONSUMER = "testaf166d52"


@pytest.fixture
def start_agents(tmp_path):
    """Return a function that serves each set of handlers and returns the configuration."""
    create_certificates(tmp_path)
    tls = get_tls_config(tmp_path, "primary")
    with contextlib.ExitStack() as stack:

        def start_servers(*handler_sets, consumer=CONSUMER, **settings):
            agents = []
            for handlers in handler_sets:
                server = Server("127.0.0.1:0", tls, handlers)
                stack.callback(server.close)
                agents.append(NodeConfig(f"agent{len(agents)}", f"127.0.0.1:{server.port}"))
            settings = {"file_system": "lab", "metadata_target_count": 4} | settings
            return Config(
                repository=str(tmp_path),
                source=LustreConfig(agents=agents, **settings),
                primary_tls=tls,
                backup_tls=tls,
                replication=ReplicationConfig(consumer=consumer),
            )

        yield start_servers


@pytest.fixture
def captured_node(tmp_path, monkeypatch):
    def read_capture(name):
        return (CAPTURE_DIRECTORY / "node" / name).read_text()

    parameters = {
        "version": "2.18.0",
        "mgs/MGS/live/lab": read_capture("mgs-live.txt"),
        "fld/srv-lab-MDT0000/fldb": read_capture("fldb.txt"),
        "zfs/version": "2.3.4-1",
        "zfs/parameters/zfs_send_unmodified_spill_blocks": "1",
        "zfs/parameters/send_holes_without_birth_time": "1",
        "nodemap/active": "1",
        "nodemap/default/audit_mode": "1",
        "osd-zfs/lab-OST0000": "",
        "osd-zfs/lab-OST0001": "",
    }
    for device_name in (f"lab-MDT000{index}" for index in range(4)):
        parameters |= {
            f"osd-zfs/{device_name}": "",
            f"mdd/{device_name}/changelog_users": read_capture("changelog-users.txt"),
            f"mdd/{device_name}/lfsck_namespace": "status: init\nlatest_start_time: N/A",
            f"mdd/{device_name}/lfsck_layout": "status: init\nlatest_start_time: N/A",
            f"mdt/{device_name}/instance": "7",
            f"mdt/{device_name}/recovery_status": "status: INACTIVE",
            f"mdd/{device_name}/changelog_gc": "0",
            f"mdt/{device_name}/enable_dir_auto_split": "0",
        }
    for name, value in parameters.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(value)
    mounts = node.parse_mounts(read_capture("mounts.txt"))
    mounts += node.parse_mounts("selinuxfs /sys/fs/selinux selinuxfs rw 0 0")
    monkeypatch.setattr(setup, "list_mounts", lambda: mounts)
    monkeypatch.setattr(node, "_PARAMETER_ROOTS", [tmp_path])
    monkeypatch.setattr(node, "list_mounts", lambda: mounts)
    monkeypatch.setattr(setup, "run_tool", lambda *_: "sa\n")
    monkeypatch.setattr(setup, "_ZFS_MODULE_DIRECTORY", tmp_path / "zfs")
    monkeypatch.setattr(setup, "_open_by_fid", lambda _node: None)
    monkeypatch.setattr(setup, "_read_changelog", lambda _node: None)
    monkeypatch.setattr(setup.llapi, "load_library", lambda: None)
    return SimpleNamespace(handlers=create_agent(tmp_path), mounts=mounts)


def create_agent(runtime_directory):
    local_node = node.Node("lab", runtime_directory)
    return create_handlers(local_node, PoolGuard(local_node))


def open_router(config):
    return contextlib.closing(Router(config.source, config.primary_tls))


def open_source(config):
    return contextlib.closing(LustreSource(config.source, config.primary_tls, CONSUMER))


def test_check_accepts_a_correct_setup(start_agents, captured_node):
    assert list_setup_problems(start_agents(captured_node.handlers)) == []


@pytest.mark.parametrize(
    ("parameter", "value", "expected_remedy"),
    [
        ("osd-zfs/lab-OST0001", None, "--backfstype=zfs"),
        ("zfs/parameters/zfs_send_unmodified_spill_blocks", "0", "echo 1"),
        ("zfs/parameters/send_holes_without_birth_time", "0", "echo 1"),
        ("version", "2.14.0", "upgrade"),
        ("mdt/lab-MDT0002/enable_dir_auto_split", "1", "mdt.lab-MDT*.enable_dir_auto_split=0"),
        ("nodemap/default/audit_mode", "0", "--name default --property audit_mode"),
        ("fld/srv-lab-MDT0000/fldb", "[0x10000000400-0x10040000400]:3:mdt", "not supported"),
    ],
)
def test_check_refuses_a_setting(
    start_agents, captured_node, tmp_path, parameter, value, expected_remedy
):
    if value is None:
        (tmp_path / parameter).unlink()
    else:
        (tmp_path / parameter).write_text(value)
    problem, *_ = list_setup_problems(start_agents(captured_node.handlers))
    assert problem.is_fatal
    assert expected_remedy in problem.remedy


@pytest.mark.parametrize(("version", "is_refused"), [("2.2.12-1", True), ("2.3.4-1", False)])
def test_xattr_on_means_sa_only_since_openzfs_2_3(
    start_agents, captured_node, tmp_path, monkeypatch, version, is_refused
):
    (tmp_path / "zfs/version").write_text(version)
    monkeypatch.setattr(setup, "run_tool", lambda *_: "on\n")
    problems = list_setup_problems(start_agents(captured_node.handlers))
    assert any(problem.is_fatal for problem in problems) == is_refused


@pytest.mark.parametrize(
    ("parameter", "version", "expected_costs"),
    [
        ("zfs/version", "2.2.12-1", {"spill blocks"}),
        ("version", "2.15.6", {"7 files", "change log", "lookup by FID"}),
        ("version", "2.17.0", {"lookup by FID"}),
    ],
)
def test_check_warns_of_slow_versions(
    start_agents, captured_node, tmp_path, parameter, version, expected_costs
):
    (tmp_path / parameter).write_text(version)
    problems = list_setup_problems(start_agents(captured_node.handlers))
    assert not any(problem.is_fatal for problem in problems)
    costs = ("spill blocks", "7 files", "change log", "lookup by FID")
    assert {cost for cost in costs if cost in problems[0].description} == expected_costs


@pytest.mark.parametrize("value", ["0", "1"])
def test_check_warns_of_cached_writes(start_agents, captured_node, tmp_path, value):
    (directory := tmp_path / "llite/lab-ffff8f2a").mkdir(parents=True)
    (directory / "sync_on_close").write_text(value)
    problems = list_setup_problems(start_agents(captured_node.handlers))
    findings = [("sync_on_close=1" in problem.remedy, problem.is_fatal) for problem in problems]
    assert findings == [(True, False)] * (value == "0")


def test_check_warns_of_a_client_that_cannot_see_labels(start_agents, captured_node):
    captured_node.mounts.pop()
    [problem] = list_setup_problems(start_agents(captured_node.handlers))
    assert "SELinux" in problem.description and not problem.is_fatal


def test_check_refuses_a_mask_that_hides_changes(start_agents, captured_node):
    problems = list_setup_problems(start_agents(captured_node.handlers, consumer="narrow"))
    assert "cl5-narrow on MDT0000 lacks CLOSE" in problems[0].description


def test_check_refuses_a_target_without_an_agent_unless_retired(start_agents, captured_node):
    mounts, handlers = captured_node.mounts, captured_node.handlers
    mounts[:] = [mount for mount in mounts if mount.device != "ost1/ost1"]
    [problem] = list_setup_problems(start_agents(handlers))
    assert "OST0001" in problem.description
    assert list_setup_problems(start_agents(handlers, retired_targets=["OST0001"])) == []


@pytest.mark.parametrize("settings", [{"metadata_target_count": 3}, {"file_system": "other"}])
def test_configuration_must_match_the_file_system(start_agents, captured_node, settings):
    with pytest.raises((ConfigurationError, UnknownServerError), match="lab"):
        list_setup_problems(start_agents(captured_node.handlers, **settings))


@pytest.mark.parametrize(
    "invalid_request",
    [
        messages.DestroySnapshot("MDT0000", "a%z"),
        messages.DestroySnapshot("MDT0000", "a,daily"),
        messages.CreateSnapshot("../MDT0000", "name"),
        messages.MountClient("../name"),
        messages.GetState("MDT0000", ".."),
        messages.RegisterConsumer("MDT0000", "--mask"),
        messages.Freeze(1e9),
    ],
    ids=repr,
)
def test_invalid_argument_is_rejected(start_agents, captured_node, invalid_request):
    config = start_agents(dict.fromkeys(captured_node.handlers, lambda _request: None))
    with open_router(config) as router, pytest.raises(CorruptDataError):
        router.agents[0].call(invalid_request)


def test_unmounted_snapshot_is_not_read_as_deleted_files(captured_node):
    with pytest.raises(messages.SnapshotNotMountedError):
        captured_node.handlers[messages.ReadInodes](messages.ReadInodes("a", BitMap64([ROOT_FID])))


def test_requests_follow_a_failover(start_agents):
    active_names = ["first"]

    def create_server_handlers(name):
        def get_identity(_request):
            if name not in active_names:
                raise messages.NotMountedError("not mounted")
            return name

        def get_roles(_request):
            return messages.NodeRoles(["MDT0000"] if name in active_names else [], False)

        return {messages.GetRoles: get_roles, messages.GetIdentity: get_identity}

    with open_router(start_agents(*map(create_server_handlers, ["first", "second"]))) as router:
        assert router.call_target("MDT0000", messages.GetIdentity()) == "first"
        active_names.clear()
        for expected in ("not mounted", "no reachable agent has mounted MDT0000"):
            with pytest.raises(UnreachableError, match=expected):
                router.call_target("MDT0000", messages.GetIdentity())
        active_names.append("second")
        assert router.call_target("MDT0000", messages.GetIdentity()) == "second"


@pytest.mark.parametrize(
    ("reads", "position", "expected"),
    [
        pytest.param(["1234"], 0, "123", id="complete"),
        pytest.param(["3"], 2, "3", id="purged"),
        pytest.param(["1", "123"], 0, "123", id="short read"),
        pytest.param(["13", "13"], 0, "1?3", id="gap"),
        pytest.param(["14", "14"], 0, "1?", id="gap at the end"),
        pytest.param(["3", "3"], 1, "?3", id="gap after a purge"),
        pytest.param(["1x3", "1x3"], 0, "1?3", id="rm_entry"),
    ],
)
def test_unusable_record_is_replaced_with_a_placeholder(start_agents, reads, position, expected):
    records = {
        str(index): encode_record(RecordType.UNLINK, index, 0, ROOT_FID + 1, ROOT_FID, b"name")
        for index in range(1, 5)
    }
    records["x"] = encode_record(RecordType.UNLINK, 2, 0, 0, ROOT_FID, b"name")
    replies = (b"".join(map(records.get, keys)) for keys in reads)
    state = messages.ChangelogState(4, messages.ChangelogUser(1, position, None), 1, "boot")
    handlers = {
        messages.GetRoles: lambda _request: messages.NodeRoles(["MDT0000"], True),
        messages.GetChangelogState: lambda _request: state,
        messages.PeekChangelogState: lambda _request: state,
        messages.ReadRecords: lambda _request: next(replies),
    }
    with open_source(start_agents(handlers)) as source:
        rows = decode_records(source.shards[0].read_records(0, 3))["index", "parent_fid"].rows()
    assert rows == sorted(rows)
    assert "".join("?" if fid == UNKNOWN_PARENT_FID else str(i) for i, fid in rows) == expected


def test_snapshot_is_released_while_an_ost_and_every_client_are_down(start_agents):
    snapshots = {target: ["name"] for target in ("MDT0000", "OST0000", "OST0001")}
    mounted_targets = ["MGS", "MDT0000", "OST0000"]
    handlers = {
        messages.GetRoles: lambda _request: messages.NodeRoles(mounted_targets, False),
        messages.ListRegisteredTargets: lambda _request: list(snapshots),
        messages.ListSnapshots: lambda request: snapshots[request.target],
        messages.DestroySnapshot: lambda request: snapshots[request.target].clear(),
        messages.EraseConfiguration: lambda _request: None,
    }
    with open_source(start_agents(handlers, metadata_target_count=1)) as source:
        source.destroy_snapshot(*source.list_snapshots())
        assert snapshots == {"MDT0000": [], "OST0000": [], "OST0001": ["name"]}
        mounted_targets.append("OST0001")
        source.destroy_snapshot(*source.list_snapshots())
        assert not snapshots["OST0001"]


def test_large_read_is_split_into_bounded_requests(start_agents):
    fid_counts = []

    def list_links(request):
        fid_counts.append(len(request.fids))
        if len(fid_counts) == 3:
            raise MessageTooLargeError("reply is too large")
        return [(ROOT_FID, b"name", fid) for fid in request.fids]

    handlers = {
        messages.GetRoles: lambda _request: messages.NodeRoles([], True),
        messages.ListLinks: list_links,
    }
    fids = BitMap64(range(60_000))
    with open_source(start_agents(handlers)) as source:
        assert source.open_snapshot("name").list_links(fids)["fid"].to_list() == list(fids)
    assert fid_counts == [25_000, 25_000, 10_000, 5_000, 5_000]


def test_later_page_of_a_listing_remounts_a_restarted_target(start_agents, monkeypatch):
    monkeypatch.setattr(snapshot, "_REMOUNT_INTERVAL_SECONDS", 0.05)
    mount_events = {target: threading.Event() for target in ("MDT0000", "MDT0001", "OST0000")}
    entries = [(ROOT_FID, b"first", ROOT_FID + 1), (ROOT_FID, b"second", ROOT_FID + 2)]

    def continue_listing(_request):
        assert mount_events["MDT0001"].wait(10), "MDT0001 was not mounted again"
        return messages.EntryPage(entries[1:], None)

    handlers = {
        messages.GetRoles: lambda _request: messages.NodeRoles(["MGS", *mount_events], True),
        messages.ListRegisteredTargets: lambda _request: list(mount_events),
        messages.ListSnapshots: lambda _request: ["name"],
        messages.HasConfiguration: lambda _request: True,
        messages.MountSnapshot: lambda request: mount_events[request.target].set(),
        messages.ListDirectories: lambda _request: messages.EntryPage(entries[:1], "cursor"),
        messages.ContinueListing: continue_listing,
    }
    with open_source(start_agents(handlers, metadata_target_count=2)) as source:
        pages = source.open_snapshot("name").list_directories(BitMap64([ROOT_FID]))
        assert next(pages).rows() == entries[:1]
        mount_events["MDT0001"].clear()  # A slow first page also mounts the targets.
        assert [page.rows() for page in pages] == [entries[1:]]


def test_listing_reports_the_error_of_close(tmp_path, monkeypatch):
    for number in range(1000):  # More than one buffer.
        (tmp_path / os.fsdecode(b"%d\n\xff" % number * 40)).touch()
    expected = {(entry.name, entry.inode()) for entry in os.scandir(bytes(tmp_path))}
    assert set(llapi.read_directory(str(tmp_path))) == expected

    def close_with_error(descriptor, close=os.close):
        close(descriptor)
        raise OSError(errno.EIO, "a stripe was skipped")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="a stripe was skipped"):
        patch.setattr(os, "close", close_with_error)
        list(llapi.read_directory(str(tmp_path)))


def test_boot_id_follows_the_mount_count_and_not_the_agent(
    start_agents, captured_node, tmp_path, monkeypatch
):
    monkeypatch.setattr("fidsync.source.lustre.agent.state.StateService.list_keys", lambda *_: [])

    def read_boot_id():
        with open_source(start_agents(create_agent(tmp_path))) as source:
            return source.shards[0].get_log_state(CONSUMER).boot_id

    assert (boot_id := read_boot_id()) == read_boot_id()
    (tmp_path / "mdt/lab-MDT0000/instance").write_text("8")
    assert read_boot_id() != boot_id


def test_space_is_that_of_the_targets_datasets(start_agents, captured_node, monkeypatch):
    def list_dataset(*arguments):
        return "90\t10\t70\n" if arguments[-1] == "ost1/ost1" else "20\t80\t5\n"

    monkeypatch.setattr("fidsync.source.lustre.agent.service.run_tool", list_dataset)
    with open_source(start_agents(captured_node.handlers)) as source:
        assert (source.get_free_fraction(), source.count_bytes()) == (0.1, 75)


@pytest.fixture
def disconnected_device(captured_node, tmp_path):
    """The parameters of MDT0000's connection to a stopped OST, with one queued destroy."""
    (device := tmp_path / "osp/lab-OST0001-osc-MDT0000").mkdir(parents=True)
    for name in ("active", "sync_changes", "sync_in_flight"):
        (device / name).write_text("1")
    (device / "ost_server_uuid").write_text("lab-OST0001_UUID\tDISCONN")
    return device


def test_barrier_that_would_wait_for_an_ost_is_not_attempted(captured_node, disconnected_device):
    drain_queues = captured_node.handlers[messages.DrainQueues]
    drain_queues(messages.DrainQueues("MDT0000", ["OST0001"]))
    with pytest.raises(BarrierError, match="OST0001, which is down"):
        drain_queues(messages.DrainQueues("MDT0000", []))


@pytest.mark.parametrize("event", ["thaw", "timeout", "restart"])
def test_ost_is_deactivated_only_during_a_barrier(
    captured_node, disconnected_device, tmp_path, event
):
    handlers, path = captured_node.handlers, disconnected_device / "active"
    timeout_seconds = 0.5 if event == "timeout" else 600
    handlers[messages.StartFlushing](
        messages.StartFlushing("MDT0000", ["OST0001"], timeout_seconds)
    )
    assert event == "timeout" or path.read_text() == "0"
    if event == "thaw":
        handlers[messages.StopFlushing](messages.StopFlushing("MDT0000"))
    elif event == "restart":
        create_agent(tmp_path)
    wait_until(lambda: path.read_text() == "1")
    handlers[messages.StopFlushing](messages.StopFlushing("MDT0000"))
