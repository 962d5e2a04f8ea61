"""A failback refuses a tree that is far smaller than the last point."""

import os
import shutil

import pytest
from msgspec.structs import replace

from fidsync.errors import FidsyncError
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.recovery.test_mount import mount_point
from tests.recovery.test_mount import pytestmark as requires_fuse


def add_files(model, directory, count):
    model.add_directory(directory)
    for index in range(count):
        model.add_file(f"{directory}/{index}")


def publish_with_entry_count(model):
    count = len(model.entries)
    model.repository.chain.commit(lambda manifest: replace(manifest, entry_count=count))
    model.publish()


@pytest.fixture
def cluster(create_cluster, model):
    url = model.repository.store.url
    return create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)


def test_outdated_mirror_is_compared_with_the_last_point(cluster, model, run_command, tmp_path):
    add_files(model, "input", 1)
    publish_with_entry_count(model)
    run_command("mirror", "--once", "--workers=1", live := tmp_path / "live")
    add_files(model, "run", 120)
    publish_with_entry_count(model)
    model.repository.promote_backup()
    with pytest.raises(FidsyncError, match="has 2 entries, but point 2 has 12"):
        run_failback(cluster, "--from", live)


@requires_fuse
@pytest.mark.parametrize("has_exclusions", [False, True])
def test_mass_deletion_in_a_writable_mount(
    cluster, model, repository_arguments, tmp_path, has_exclusions
):
    if os.geteuid():
        pytest.skip("an overlay requires root")
    model.add_directory("run")
    add_files(model, "run/output", 120)
    if has_exclusions:
        model.exclude_patterns = ["/scratch"]
        add_files(model, "scratch", 200)
    publish_with_entry_count(model)
    model.repository.promote_backup()
    live = tmp_path / "live"
    with mount_point(live, *repository_arguments, "--writable", tmp_path / "overlay"):
        (live / "run/output").rename(live / "moved")
        (live / "run").rmdir()
        (live / "new").touch()
        run_failback(cluster, "--from", live, "--pre-copy")
        shutil.rmtree(live / "moved")
        with pytest.raises(FidsyncError, match=r"has [12] entries, but point 1 has 12"):
            run_failback(cluster, "--from", live)
