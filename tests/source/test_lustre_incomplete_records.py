"""Replicates the changes for which a real Lustre file system writes no usable record."""

import pytest

from fidsync.changelog.fid import format_fid
from tests.source import workload
from tests.source.deployment import start_deployment

pytestmark = pytest.mark.timeout(3600)

OBD_FAIL_MDS_CHANGELOG_FAIL_WRITE = 0x18F


@pytest.fixture(scope="module")
def root(lustre_site):
    client, root = lustre_site.client, lustre_site.create_directory()
    client.run_command("lfs", "mkdir", "-c", 2, client.get_path(f"{root}/striped"))
    client.call(workload.interrupt_migration, client.get_path(f"{root}/striped"), 1)
    for name in ("moved", "unlogged"):
        client.mkdir(f"{root}/{name}")
        client.write_file(f"{root}/{name}/file", b"content")
    client.mkdir(f"{root}/parent")
    client.mkdir(f"{root}/parent/remote", shard_index=1)
    return root


@pytest.fixture(scope="module")
def deployment(lustre_site, root, tmp_path_factory):
    with start_deployment(lustre_site, tmp_path_factory.mktemp("deployment")) as deployment:
        yield deployment
        assert not deployment.list_log_events("full comparison required")


def test_striped_directory_that_was_migrating_at_the_first_cut(lustre_site, root, deployment):
    client, directory = lustre_site.client, f"{root}/striped"
    for number in range(4):
        client.unlink(f"{directory}/static{number}")
        client.rename(f"{directory}/static1{number}", f"{directory}/renamed{number}")
    deployment.verify_next_point()
    client.call(workload.complete_migration, client.get_path(directory), 1)
    deployment.verify_next_point()
    deployment.verify_repository()


def test_directory_that_is_replaced_with_its_stripe(lustre_site, root, deployment):
    client, directory = lustre_site.client, f"{root}/moved"
    client.run_command("lfs", "mv", "-m", 1, client.get_path(directory))
    deployment.verify_next_point()
    client.write_file(f"{directory}/new", b"logged under a FID that is gone")
    deployment.verify_next_point()
    deployment.verify_repository()


def test_changes_whose_records_cannot_be_written(lustre_site, root, deployment):
    client, directory = lustre_site.client, f"{root}/unlogged"
    with client.inject_failure(OBD_FAIL_MDS_CHANGELOG_FAIL_WRITE):
        with pytest.raises(OSError):
            client.symlink("target", f"{directory}/symlink")
        with pytest.raises(OSError):
            client.chmod(f"{directory}/file", 0o600)
    assert lustre_site.get_fid(f"{directory}/symlink"), "Lustre undid the operation"
    deployment.verify_next_point()
    deployment.verify_repository()


def test_entry_that_is_removed_without_its_inode(lustre_site, root, deployment):
    client, parent = lustre_site.client, f"{root}/parent"
    client.require_local_servers()
    client.run_command("lfs", "rm_entry", client.get_path(f"{parent}/remote"))
    deployment.verify_next_point()

    # LFSCK recreates the missing parent of the nameless directory in lost+found.
    name = f"[{format_fid(lustre_site.get_fid(parent))}]-P-0"
    client.rmdir(parent)
    options = ["-M", f"{lustre_site.config.source.file_system}-MDT0000", "-t", "namespace"]
    client.run_command("lctl", "lfsck_start", *options, "--all", "--reset")
    client.run_command("lctl", "lfsck_query", *options, "--wait")
    client.run_command("rm", "-r", client.get_path(f"/.lustre/lost+found/MDT0000/{name}"))
    deployment.verify_next_point()
    deployment.verify_repository()
