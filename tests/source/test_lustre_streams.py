"""What the streams of a real Lustre file system report, and when they are read."""

import io
import os
import re
import subprocess

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.send_stream import read_data_on_mdt_changes, read_storage_changes
from tests.source import client_node
from tests.source.test_lustre import list_unlogged_changes
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(1800)

FILE_COUNT = 64
FILE_BYTES = 8192
PAUSE_BULK_FAILURE = 0x214  # OBD_FAIL_OST_BRW_PAUSE_BULK delays a write by `fail_val` seconds.
LAYOUTS = {"OST0000": "-c 1 -i 0", "MDT0000": "-E 1M -L mdt -E eof"}


def create_files(site, target):
    root = site.create_directory()
    site.client.run_command(
        "lfs", "setstripe", *LAYOUTS[target].split(), site.client.get_path(root)
    )
    paths = [f"{root}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        site.client.write_file(path, os.urandom(FILE_BYTES), should_sync=False)
    site.client.run_command("sync")
    return paths


def change_files(site, paths):
    """Apply each kind of change to one file, and return the FIDs of the changed ones."""
    client = site.client
    changes = [
        lambda path: client.write_file(path, b"overwritten", offset=0),
        lambda path: client.write_file(path, bytes(FILE_BYTES), offset=0),
        lambda path: client.truncate(path, 0),
        lambda path: client.truncate(path, FILE_BYTES // 2),
        lambda path: client.truncate(path, 100 * FILE_BYTES),
        lambda path: client.call(client_node.punch_hole, client.get_path(path), 0, 4096),
        lambda path: client.utime(path, 10**18),
    ]
    for change, path in zip(changes, paths[4::8], strict=False):
        change(path)
    client.unlink(paths[-1])
    return BitMap64(map(site.get_fid, paths[4::8][: len(changes)]))


@pytest.mark.parametrize("target", LAYOUTS)
def test_agent_reports_no_neighbor_that_an_earlier_stream_had(lustre_site, target):
    cursor = list_unlogged_changes(lustre_site, None).cursor
    paths = create_files(lustre_site, target)
    fids = BitMap64(map(lustre_site.get_fid, paths[:-1]))
    changes = list_unlogged_changes(lustre_site, cursor)
    assert fids <= changes.fids
    expected = change_files(lustre_site, paths)
    for _ in range(2):  # The second cut replaces one that was not published.
        assert list_unlogged_changes(lustre_site, changes.cursor).fids & fids == expected


@pytest.mark.parametrize("target", LAYOUTS)
def test_only_an_mdt_recognizes_new_neighbors_by_their_version(lustre_site, target):
    client, dataset = lustre_site.client, lustre_site.find_target(target).device
    paths, snapshots = create_files(lustre_site, target), []
    fids = BitMap64(map(lustre_site.get_fid, paths[:-1]))

    def read_next_stream():
        snapshots.append(f"{dataset}@test{len(snapshots)}")
        client.run_command("zfs", "snapshot", snapshots[-1])
        command = ["zfs", "send", "-Lc", "-i", *snapshots[-2:]]
        return client.call(subprocess.check_output, command) if snapshots[1:] else b""

    try:
        read_next_stream()
        client.write_file(paths[-1], b"newer than the others", offset=0)
        streams = [read_next_stream(), read_next_stream()]
        expected = change_files(lustre_site, paths)
        streams.append(read_next_stream())
    finally:
        client.run_command("zfs", "destroy", f"{snapshots[0]}%")
    parse_stream = read_storage_changes if target == "OST0000" else read_data_on_mdt_changes
    history = NeighborFilter()
    *_, reported = (parse_stream(io.BytesIO(stream), history).fids & fids for stream in streams)
    if target == "OST0000":
        assert expected <= reported and len(reported) > FILE_COUNT // 4
    else:  # The change of only the times has a record.
        assert expected[:-1] <= reported <= expected


def test_stream_of_an_mdt_is_read_only_after_a_write_to_it(lustre_site):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    path = f"{root}/file"
    client.run_command("lfs", "setstripe", *LAYOUTS["MDT0000"].split(), client.get_path(path))
    client.write_file(path, os.urandom(FILE_BYTES))

    def count_stream_bytes():
        return site.source._router.call_target("MDT0000", messages.CountStreamBytes("MDT0000"))

    cursor, byte_count = list_unlogged_changes(site, None).cursor, count_stream_bytes()
    client.write_file(f"{root}/other", b"on an OST")
    client.rename(f"{root}/other", f"{root}/renamed")
    cursor = list_unlogged_changes(site, cursor).cursor
    assert count_stream_bytes() == byte_count
    for change in (
        lambda: client.call(client_node.overwrite_data, client.get_path(path), b"new"),
        lambda: client.call(client_node.punch_hole, client.get_path(path), 0, 4096),
        lambda: client.truncate(path, 5000),
    ):
        change()
        changes = list_unlogged_changes(site, cursor)
        assert site.get_fid(path) in changes.fids
        cursor = changes.cursor
    client.run_command("lctl", "set_param", "mds.MDS.mdt_io.stats=clear")
    cursor = list_unlogged_changes(site, cursor).cursor
    client.call(client_node.overwrite_data, client.get_path(path), b"hidden by a reset")
    client.run_command("lctl", "set_param", "mds.MDS.mdt_io.stats=clear")
    assert site.get_fid(path) in list_unlogged_changes(site, cursor).fids


def test_executing_write_makes_the_state_of_an_mdt_unknown(lustre_site):
    client, request = lustre_site.client, messages.GetWriteState("MDT0000")
    path = f"{lustre_site.create_directory()}/file"
    client.run_command("lfs", "setstripe", *LAYOUTS["MDT0000"].split(), client.get_path(path))
    client.write_file(path, os.urandom(FILE_BYTES))

    def is_state_known():
        return "start_time" in lustre_site.source._router.call_target("MDT0000", request)

    wait_until(is_state_known, 60)
    with client.inject_failure(PAUSE_BULK_FAILURE):
        client.run_command("lctl", "set_param", "fail_val=20")
        script = 'dd if=/dev/zero of="$0" bs=4k count=1 conv=notrunc,fsync >/dev/null 2>&1 &'
        client.run_command("sh", "-c", script, client.get_path(path))
        wait_until(lambda: not is_state_known(), 15, interval_seconds=1)
    wait_until(is_state_known, 60)


def test_only_the_snapshot_has_raised_call_limits(lustre_site):
    lustre_site.client.require_local_servers()
    snapshot = lustre_site.source.open_snapshot(lustre_site.create_snapshot())
    snapshot.read_inodes(BitMap64([ROOT_FID]))
    text = lustre_site.client.run_command("lctl", "get_param", "md[ct].*.max_*rpcs_in_flight")
    limits = {True: set(), False: set()}
    for file_system, limit in re.findall(r"\.(\w+)-MDT.*=(\d+)", text):
        limits[file_system == lustre_site.config.source.file_system].add(int(limit))
    assert limits == {True: {7, 8}, False: {127, 128}}
