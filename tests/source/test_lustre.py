"""Behavior that only a real Lustre file system has."""

import os
import re
import stat
from contextlib import closing

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, parse_fid
from fidsync.errors import ConfigurationError
from fidsync.failback.unreplicated import create_private_attributes
from fidsync.source.factory import open_source
from fidsync.source.lustre.agent.llapi import convert_inode_number
from fidsync.source.operations import Create, Link, Remove, Rename, SetAttributes, Write
from fidsync.source_errors import UnreadableFileError
from tests.source import client_node, workload

OBD_FAIL_MDS_READPAGE_PACK = 0x105


def list_unlogged_changes(site, cursor):
    name = site.create_snapshot()
    changes = site.source.list_unlogged_changes(cursor, name)
    site.source.destroy_snapshot(name)
    return changes


def test_write_and_hole_punch_inside_a_barrier_are_found(lustre_site):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    written, punched = f"{root}/written", f"{root}/punched"
    for path in (written, punched):
        client.write_file(path, b"x" * 10_000)
    cursor = list_unlogged_changes(site, None).cursor

    barrier = site.source.freeze(60)
    client.call(client_node.overwrite_data, client.get_path(written), b"y")
    client.call(client_node.punch_hole, client.get_path(punched), 0, 4096)
    assert site.source.thaw(barrier), "the indexes changed, so the changes were logged"

    expected = BitMap64([site.get_fid(written), site.get_fid(punched)])
    for _ in range(2):  # A cursor remains valid until its successor is released.
        changes = list_unlogged_changes(site, cursor)
        assert expected <= changes.fids
    site.source.release_unlogged_changes(changes.cursor)
    assert list_unlogged_changes(site, changes.cursor).fids is not None
    assert list_unlogged_changes(site, cursor).fids is None


def test_ost_that_missed_the_first_cut_lists_only_later_changes(lustre_site):
    site, client, path = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/file"
    client.run_command("lfs", "setstripe", "-i", 1, client.get_path(path))
    client.write_file(path, b"old")
    with site.stop_target("OST0001"):
        cursor = list_unlogged_changes(site, None).cursor
    changes = list_unlogged_changes(site, cursor)
    assert site.get_fid(path) not in changes.fids
    client.write_file(path, b"new", offset=0)
    assert site.get_fid(path) in list_unlogged_changes(site, changes.cursor).fids


def test_partly_migrated_directory_has_one_fid(lustre_site):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    client.mkdir(directory := f"{root}/migrated")
    old_fid = site.get_fid(directory)
    client.call(workload.interrupt_migration, client.get_path(directory), 1)
    new_fid, names = site.get_fid(directory), client.call(os.listdir, client.get_path(directory))
    snapshot = site.source.open_snapshot(site.create_snapshot())

    fids = BitMap64([old_fid, new_fid])
    assert snapshot.resolve_migrations(fids) == {old_fid: new_fid, new_fid: new_fid}
    assert set(snapshot.read_inodes(fids)["fid"]) == {new_fid}
    entries = pl.concat(snapshot.list_directories(fids))
    expected = [(new_fid, name.encode(), site.get_fid(f"{directory}/{name}")) for name in names]
    assert sorted(entries.rows()) == sorted(expected)
    assert set(snapshot.list_links(BitMap64(entries["fid"]))["parent_fid"]) == {new_fid}
    client.call(workload.complete_migration, client.get_path(directory), 1)


def test_striped_directory_has_its_times_after_a_lookup_of_its_stripes(lustre_site):
    site, client, directory = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/a"
    client.run_command("lfs", "mkdir", "-c", 2, path := client.get_path(directory))
    client.write_file(f"{directory}/file", b"")
    layout = client.run_command("lfs", "getdirstripe", path)
    stripe_fids = BitMap64(map(parse_fid, re.findall(r"\[0x\S+\]", layout)))
    assert len(stripe_fids) == 2
    snapshot = site.source.open_snapshot(site.create_snapshot())
    assert snapshot.read_inodes(stripe_fids).is_empty()
    inodes = snapshot.read_inodes(BitMap64([site.get_fid(directory)]))
    expected = (2, client.call(os.stat, path).st_mtime_ns)
    assert inodes.select("link_count", "mtime_ns").rows() == [expected]


def test_unreadable_stripe_is_not_listed_as_empty(lustre_site):
    site, client, directory = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/a"
    client.run_command("lfs", "mkdir", "-c", 2, client.get_path(directory))
    client.write_file(f"{directory}/file", b"")
    fids = BitMap64([site.get_fid(directory)])
    snapshot = site.source.open_snapshot(site.create_snapshot())
    snapshot.read_inodes(fids)  # Mounts it.
    with client.inject_failure(OBD_FAIL_MDS_READPAGE_PACK), pytest.raises(UnreadableFileError):
        list(snapshot.list_directories(fids))


def test_writes_are_found_after_objects_move_to_another_file(lustre_site):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    migrated, mirrored, split = (f"{root}/{name}" for name in ("migrated", "mirrored", "split"))
    for path in (migrated, mirrored):
        client.write_file(path, b"content")
    client.run_command("lfs", "migrate", "-c", 1, client.get_path(migrated))
    client.run_command("lfs", "mirror", "extend", "-N", client.get_path(mirrored))
    paths = map(client.get_path, (split, mirrored))
    client.run_command("lfs", "mirror", "split", "--mirror-id", 2, "-f", *paths)
    cursor = list_unlogged_changes(site, None).cursor
    for path in (migrated, split):
        client.call(client_node.overwrite_data, client.get_path(path), b"C")
    expected = BitMap64([site.get_fid(migrated), site.get_fid(split)])
    assert expected <= list_unlogged_changes(site, cursor).fids


def test_path_beyond_path_max_is_no_error(lustre_site):
    site, path = lustre_site, lustre_site.client.get_path(lustre_site.create_directory())
    fid = convert_inode_number(site.client.call(client_node.create_deep_symlink, path))
    try:
        assert site.source.resolve_fids(BitMap64([fid])) == {}
        snapshot = site.source.open_snapshot(site.create_snapshot())
    finally:
        site.client.run_command("rm", "-r", path)
    [stripe_fid] = snapshot.list_links(BitMap64([fid]))["parent_fid"]
    assert snapshot.resolve_migrations(BitMap64([fid, stripe_fid])) == {stripe_fid: 0}


def test_failback_writer_modifies_a_directory_beyond_path_max(lustre_site):
    site, path = lustre_site, lustre_site.client.get_path(lustre_site.create_directory())
    fid = convert_inode_number(site.client.call(client_node.create_deep_symlink, path))
    parent_number = site.client.run_command("find", path, "-name", "striped", "-printf", "%i")
    parent_fid = convert_inode_number(int(parent_number))
    attributes = create_private_attributes(stat.S_IFREG)

    def execute_operation(operation):
        arguments = site.client.get_path("/"), operation
        return site.client.call(client_node.execute_without_paths, *arguments)

    try:
        assert site.source.resolve_fids(BitMap64([parent_fid])) == {}
        file_fid = execute_operation(Create(parent_fid, b"file", attributes, []))
        execute_operation(Write(file_fid, [(0, b"data")]))
        execute_operation(SetAttributes(file_fid, attributes))
        execute_operation(Link(parent_fid, b"link", file_fid))
        execute_operation(Rename(parent_fid, b"symlink", fid, parent_fid, b"renamed"))
        execute_operation(Remove(parent_fid, b"renamed", fid, None))
        names = site.client.run_command("find", path, "-mindepth", 19, "-printf", "%f ").split()
        assert sorted(names) == ["file", "link"]
    finally:
        site.client.run_command("rm", "-r", path)


def test_backup_site_can_mount_a_snapshot_but_not_freeze(lustre_site):
    name, config = lustre_site.create_snapshot(), lustre_site.config
    with closing(open_source(replace(config, primary_tls=config.backup_tls))) as source:
        assert len(source.open_snapshot(name).read_inodes(BitMap64([ROOT_FID]))) == 1
        with pytest.raises(ConfigurationError, match="primary site"):
            source.freeze(2)
