import errno
import os
import stat

import pytest

from fidsync.repository.format import catalog, runs
from fidsync.repository.maintenance import levels
from fidsync.repository.query import scanner as scan
from fidsync.repository.repository import Repository
from tests.repository.s3_server import run_s3_server


@pytest.fixture
def repository(tmp_path):
    return Repository.open(str(tmp_path / "repository"), create=True)


@pytest.fixture
def small_limits(monkeypatch):
    """Make a few rows span several row groups, batches, runs, levels and pages."""
    monkeypatch.setattr(runs, "ROW_GROUP_ROWS", 5)
    monkeypatch.setattr(scan, "BATCH_MEMORY_BYTES", 1000)
    monkeypatch.setattr(levels, "RUN_ROWS", 6)
    monkeypatch.setattr(levels, "LEVEL_RATIO", 2)
    monkeypatch.setattr(levels, "FANOUT", 2)
    monkeypatch.setattr(catalog, "POINTS_PER_PAGE", 3)
    monkeypatch.setattr(catalog, "RUNS_PER_PAGE", 8)


@pytest.fixture(scope="session")
def s3_environment(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as environment:
        yield environment


@pytest.fixture
def s3_url(s3_environment, monkeypatch, tmp_path):
    for name, value in s3_environment.items():
        monkeypatch.setenv(name, value)
    return f"s3://backup/{tmp_path.name}"


@pytest.fixture(params=["directory", "s3"])
def store_url(request, tmp_path):
    return request.getfixturevalue("s3_url") if request.param == "s3" else str(tmp_path / "store")


@pytest.fixture
def full_disk(monkeypatch):
    """Fail the `fsync` of every regular file, as delayed allocation does on a full disk."""

    def sync_file(descriptor):
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, "fsync", sync_file)
