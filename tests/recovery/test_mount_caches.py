"""The read-ahead and the caches of a mount, and the names that `mount --all` adds."""

import asyncio
import datetime
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from unittest import mock

import pytest
from pyfuse3 import FUSEError

from fidsync.recovery.mount import directories
from fidsync.recovery.mount.disk_cache import PAGE_BYTES, DiskCachedStore
from fidsync.recovery.mount.filesystem import PointFileSystem
from fidsync.recovery.mount.timeline import TimelineFileSystem
from fidsync.recovery.points.times import format_time
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_backend
from tests.recovery.model import Model
from tests.recovery.mount_requests import list_directory, lookup_path, read_path
from tests.recovery.test_identity import diverged_model  # noqa: F401
from tests.recovery.test_mount import mount_point
from tests.recovery.test_mount import pytestmark as requires_fuse
from tests.repository.conftest import s3_environment, s3_url  # noqa: F401
from tests.support.cli import run_fidsync
from tests.support.s3_proxy import S3Proxy
from tests.support.trees import assert_trees_equal
from tests.support.waiting import wait_until

PACK_KEY = "data/object.pack"


@pytest.fixture
def cache_file(tmp_path):
    with tempfile.TemporaryFile(dir=tmp_path, buffering=0) as file:
        yield file


def open_file_system(repository):
    view = repository.open_view(repository.read_manifest(), None)
    return PointFileSystem(repository, view, lambda: None)


def count_calls(owner, name):
    return mock.patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def wait_for_writes(cache):
    wait_until(lambda: not cache._requests)


@pytest.mark.parametrize("slot_count", [0, 2, 8])
def test_disk_cache_returns_the_stored_bytes_within_its_size(model, cache_file, slot_count):
    generator, store = random.Random(slot_count), model.repository.store
    store.put(PACK_KEY, data := generator.randbytes(5 * PAGE_BYTES))
    cache = DiskCachedStore(store, cache_file, slot_count * PAGE_BYTES + 100)
    for _ in range(50):
        ranges = [
            (PACK_KEY, generator.randrange(len(data)), generator.choice([1, 5000, 3 * PAGE_BYTES]))
            for _ in range(3)
        ]
        assert cache.get_clipped_ranges(ranges) == [data[start:][:n] for _, start, n in ranges]
    cache.close()
    assert os.fstat(cache_file.fileno()).st_size <= slot_count * PAGE_BYTES


def test_neighbors_in_a_pack_share_a_request(model, cache_file):
    store = model.repository.store
    store.put(PACK_KEY, bytes(2 * PAGE_BYTES))
    cache = DiskCachedStore(store, cache_file, 8 * PAGE_BYTES)
    with count_calls(type(store), "get_clipped_ranges") as requests:
        cache.get_ranges([(PACK_KEY, 0, 10), (PACK_KEY, PAGE_BYTES, 10)])
        wait_for_writes(cache)
        cache.get_range(PACK_KEY, PAGE_BYTES // 2, PAGE_BYTES)
    assert requests.call_count == 1


@pytest.mark.parametrize("damage", ["overwritten", "zeroed", "truncated"])
@pytest.mark.parametrize("is_encrypted", [False, True])
def test_damaged_disk_cache_gives_correct_data(tmp_path, cache_file, is_encrypted, damage):
    def open_repository(store):
        return Repository(EncryptedStore(store, tmp_path / "key") if is_encrypted else store)

    (tmp_path / "key").write_text(os.urandom(32).hex())
    (tmp_path / "key").chmod(0o600)
    model = Model(open_repository(backend := open_backend(str(tmp_path / "repository"))))
    model.repository.chain.initialize()
    model.add_file("file", data := model.random.randbytes(5000))
    model.publish()
    cache = DiskCachedStore(backend, cache_file, 100 * PAGE_BYTES)
    assert asyncio.run(read_path(open_file_system(open_repository(cache)), "/file")) == data
    wait_for_writes(cache)
    content = cache_file.read()
    assert (data in content) != is_encrypted
    cache_file.seek(0)
    cache_file.truncate()
    size = 0 if damage == "truncated" else len(content)
    cache_file.write(bytes(size) if damage == "zeroed" else model.random.randbytes(size))
    with mock.patch("fidsync.recovery.points.reader.report_to_scrub") as report:
        assert asyncio.run(read_path(open_file_system(open_repository(cache)), "/file")) == data
    report.assert_not_called()


def test_traversal_shares_queries_among_directories_and_files(model):
    async def read_tree():
        for directory in await list_directory(file_system, "/"):
            for name in await list_directory(file_system, directory):
                path = f"{directory}/{name}"
                assert await read_path(file_system, path) == path.encode()

    for directory in range(50):
        model.add_directory(f"{directory:02}")
        for index in range(10):
            model.add_file(path := f"{directory:02}/{index}", path.encode())
    model.publish()
    file_system = open_file_system(model.repository)
    with count_calls(View, "list_entries") as listings, count_calls(View, "read_chunks") as reads:
        asyncio.run(read_tree())
    assert listings.call_count <= 3
    assert reads.call_count <= 6


def test_one_open_reads_no_other_file(model):
    for index in range(100):
        model.add_file(f"{index}", b"data")
    model.publish()
    with count_calls(View, "read_chunks") as reads:
        asyncio.run(read_path(open_file_system(model.repository), "/50"))
    assert [call.args[1].height for call in reads.call_args_list] == [1]


def test_sequential_read_of_a_sparse_file_shares_queries(model):
    model.add_file("file", size=40 * BLOCK_BYTES + 5)
    expected = bytearray(model["file"].size)
    for offset in (3, BLOCK_BYTES, 17 * BLOCK_BYTES + 4096, 40 * BLOCK_BYTES):
        model["file"].write_extent(offset, data := model.random.randbytes(5))
        expected[offset : offset + 5] = data
    model.publish()
    with count_calls(View, "read_chunks") as reads:
        assert asyncio.run(read_path(open_file_system(model.repository), "/file")) == expected
    assert reads.call_count <= 4


@pytest.mark.parametrize("reopens", [False, True], ids=["one handle", "as an NFS server"])
def test_listing_of_several_pages(model, monkeypatch, reopens):
    async def list_tree():
        names = await list_directory(file_system, "/", reopens)
        return {name: await list_directory(file_system, name, reopens) for name in names}

    monkeypatch.setattr(directories, "PAGE_ENTRY_COUNT", 4)
    monkeypatch.setattr(directories, "_READAHEAD_ENTRY_COUNT", 10)
    expected = {f"{size:02}": [f"{index:02}" for index in range(size)] for size in range(15)}
    for directory, names in expected.items():
        model.add_directory(directory)
        for name in names:
            model.add_file(f"{directory}/{name}")
            model.add_file(f"{directory}/{name}.tmp")
    model.exclude_patterns = ["*.tmp"]
    model.publish()
    file_system = open_file_system(model.repository)
    assert asyncio.run(list_tree()) == expected
    for name, exists in {"00": True, "00a": False, "13": True, "13.tmp": False, "z": False}.items():
        attributes = asyncio.run(lookup_path(open_file_system(model.repository), f"14/{name}"))
        assert bool(attributes.st_ino) == exists


def test_caches_separate_points_with_one_id(model, diverged_model):  # noqa: F811
    async def read_versions():
        assert await read_path(file_system, f"{format_time(10)}/file") == b"lost"
        shutil.rmtree(root := Path(model.repository.store.url))
        shutil.copytree(diverged_model.repository.store.url, root)
        file_system._get_timeline(max_age_seconds=0)
        assert await read_path(file_system, f"{format_time(20)}/file") == b"kept"

    file_system = TimelineFileSystem(Repository.open(model.repository.store.url), lambda: None)
    asyncio.run(read_versions())


def test_unexpected_exception_is_an_io_error(model):
    model.add_file("file", b"data")
    model.publish()
    file_system = open_file_system(model.repository)
    with mock.patch.object(View, "read_chunks", side_effect=KeyError), pytest.raises(FUSEError):
        asyncio.run(read_path(file_system, "/file"))


@requires_fuse
def test_daily_names_select_the_last_point_of_each_date(model, repository_arguments, tmp_path):
    dates = [datetime.date.today() - datetime.timedelta(days) for days in (3, 1)]
    model.add_file("file")
    for date in dates:
        for hour in (6, 23):
            model["file"].write_chunk(0, f"{date} {hour:02}".encode())
            model.publish(int(time.mktime((*date.timetuple()[:3], hour, 0, 0, 0, 0, -1))) * 10**9)
    model.publish(time.time_ns())
    with mount_point(mountpoint := tmp_path / "mount", *repository_arguments, "--all"):
        assert os.listdir(mountpoint)[-3:] == ["daily", "latest", "yesterday"]
        assert os.listdir(mountpoint / "daily")[:-1] == list(map(str, dates))
        assert (mountpoint / "yesterday/file").read_text() == f"{dates[1]} 23"
        assert (mountpoint / f"daily/{dates[0]}/file").read_text() == f"{dates[0]} 23"


@requires_fuse
def test_several_mounts_of_a_bucket(s3_url, tmp_path):  # noqa: F811
    model = Model(Repository.open(s3_url, create=True))
    model.add_sample_tree()
    model.publish()
    (cache_directory := tmp_path / "cache").mkdir()
    arguments = "--repository", s3_url, "--cache-directory", cache_directory, "--cache-size"
    first, second = tmp_path / "first", tmp_path / "second"
    with mount_point(first, *arguments, "0B"), mount_point(second, *arguments, "4MiB"):
        for mountpoint in (first, second):
            assert_trees_equal(mountpoint, model.describe_tree())
        assert os.listdir(cache_directory) == []
    cache_directory.rmdir()
    for size, message in {"1GB": "--cache-directory", "-1": "is not a size"}.items():
        assert message in run_fidsync("mount", *arguments, size, first, expected_exit_code=2).stderr


@requires_fuse
def test_mount_ends_during_an_outage(s3_url, s3_environment, tmp_path):  # noqa: F811
    """A read and the deletion of the pin would each wait for the store for over two minutes."""
    model = Model(Repository.open(s3_url, create=True))
    model.add_file("file", b"data")
    model.publish()
    mountpoint = tmp_path / "mount"
    with (
        S3Proxy(s3_environment, delay_seconds=0) as proxy,
        mount_point(
            mountpoint, "--repository", s3_url, env=os.environ | proxy.environment
        ) as process,
    ):
        assert os.listdir(mountpoint) == ["file"]
        proxy.delay_seconds.value = 3600
        command, counts = ["cat", mountpoint / "file"], proxy._counts[:]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as reader:
            wait_until(lambda: proxy._counts[:] != counts)
            process.terminate()
            process.wait(timeout=30)
        assert reader.returncode == 1
