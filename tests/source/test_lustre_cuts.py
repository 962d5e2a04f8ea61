"""Cuts and snapshots must not harm the servers of a real Lustre file system."""

import os
import re
import signal
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

import pytest
from pyroaring import BitMap64

from fidsync.deployment.trial_cut import check_cut
from fidsync.errors import FidsyncError
from fidsync.source.lustre.agent.node import RUNTIME_DIRECTORY, list_mounts
from fidsync.source_errors import BarrierError
from tests.source import client_node
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(900)


@contextmanager
def pause_agent(client):
    [pid] = client.call(client_node.list_agent_pids)
    client.call(os.kill, pid, signal.SIGSTOP)
    try:
        yield
    finally:
        client.call(os.kill, pid, signal.SIGCONT)


def read_size(site, snapshot_name, path):
    inodes = site.source.open_snapshot(snapshot_name).read_inodes(BitMap64([site.get_fid(path)]))
    return inodes["size"].item()


def list_management_files(site):
    client, path = site.client, RUNTIME_DIRECTORY / "test"
    client.run_command("zfs", "snapshot", snapshot := f"{site.find_target('MGS').device}@test")
    client.call(os.makedirs, path, exist_ok=True)
    client.run_command("mount", "-t", "zfs", snapshot, path)
    try:
        return set(client.run_command("find", path / "NIDTBL_VERSIONS", path / "CONFIGS").split())
    finally:
        client.run_command("umount", path)
        client.run_command("zfs", "destroy", snapshot)


def test_snapshots_of_one_slot_leave_nothing_on_the_mgs(lustre_site):
    site, client, path = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/file"
    client.run_command("lctl", "set_param", "allow_register=0")
    listings = []
    for size in (1, 2):
        client.write_file(path, bytes(size))
        name = site.create_snapshot(f"{size:016x}_0")
        assert read_size(site, name, path) == size
        site.source.destroy_snapshot(name)
        listings.append(list_management_files(site))
    assert listings[0] == listings[1]
    assert client.read_parameter("allow_register") == "0"

    name = site.create_snapshot()
    assert read_size(site, name, path) == 2
    site.source.destroy_snapshot(name)
    assert list_management_files(site) > listings[1], "a name without a slot leaves a file"


def test_snapshots_of_one_slot_are_never_mixed(lustre_site):
    site, path, names = lustre_site, f"{lustre_site.create_directory()}/file", {}
    for size in (3, 4):
        site.client.write_file(path, bytes(size))
        names[size] = site.create_snapshot(f"{size:016x}_1")
        assert read_size(site, names[3], path) == 3
    with pytest.raises(FidsyncError, match="mount"):
        read_size(site, names[4], path)
    site.source.destroy_snapshot(names[3])
    assert read_size(site, names[4], path) == 4
    site.source.destroy_snapshot(names[3])  # As for a server that returns.
    assert read_size(site, names[4], path) == 4
    site.source.destroy_snapshot(names[4])


def test_polling_the_log_commits_no_transaction_group(lustre_site):
    site, root = lustre_site, lustre_site.create_directory()
    pool = site.find_target("MDT0000").device.partition("/")[0]

    def read_group_number():
        history = site.client.call(Path.read_text, Path(f"/proc/spl/kstat/zfs/{pool}/txgs"))
        return int(history.splitlines()[-1].split()[0])

    start_time, first_number = time.monotonic(), read_group_number()
    for number in range(30):
        site.client.symlink("target", f"{root}/{number}")
        site.source.shards[0].get_log_state(site.consumer)
    periodic_count = (time.monotonic() - start_time) / 5
    assert read_group_number() - first_number < 10 + periodic_count


def test_check_times_a_cut(lustre_site):
    findings = check_cut(lustre_site.config)
    print(*(finding.description for finding in findings), sep="\n")
    assert [finding.subject for finding in findings] == ["cut", "point age"]
    assert not [name for name in lustre_site.source.list_snapshots() if "check" in name]


@pytest.mark.parametrize(("target", "has_agent"), [("OST0001", True), ("MDT0001", False)])
def test_mounted_snapshot_does_not_block_a_failover(lustre_site, target, has_agent):
    site, client, directory = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/a"
    client.mkdir(directory, shard_index=1)
    client.run_command("lfs", "setstripe", "-i", 1, client.get_path(directory))
    for size in (1, 2):
        client.write_file(f"{directory}/{size}", bytes(size))
    name = site.create_snapshot()
    assert read_size(site, name, f"{directory}/1") == 1

    with nullcontext() if has_agent else pause_agent(client), site.stop_target(target) as pool:
        if has_agent:
            wait_until(lambda: all(pool not in m.device for m in client.call(list_mounts)))
        else:
            with pytest.raises(OSError, match="busy"):
                client.run_command("zpool", "export", pool)
            device_name = f"{site.config.source.file_system}-{target}"
            client.call(client_node.run_fidsync, "detach", device_name)
        devices = client.run_command("zpool", "list", "-vHP", "-o", "name", pool).split()
        device = next(word for word in devices if word.startswith("/"))
        client.run_command("zpool", "export", pool)
        client.run_command("zpool", "import", "-d", Path(device).parent, pool)
    assert read_size(site, name, f"{directory}/2") == 2
    site.source.destroy_snapshot(name)


def test_cut_during_a_failover_neither_freezes_clients_nor_delays_recovery(lustre_site):
    site, client, path = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/file"
    client.run_command("lfs", "setstripe", "-i", 1, client.get_path(path))
    device_name = f"{site.config.source.file_system}-OST0001"
    with site.stop_target("OST0001"):
        client.unlink(path)
        pattern = f"osp.{device_name}-osc-MDT0000.ost_server_uuid"
        wait_until(lambda: "FULL" not in client.read_parameter(pattern))
        with pytest.raises(BarrierError, match="OST0001, which is down"):
            site.source.prepare_barrier()
    status = client.read_parameter(f"obdfilter.{device_name}.recovery_status")
    assert re.search(r"completed_clients: (\d+)/\1\b", status), status
