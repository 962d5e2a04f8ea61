"""A receiver uses no repository that it cannot use safely."""

import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from fidsync.cli import receiver as command
from fidsync.protocol import receiver as messages
from fidsync.receiver.handlers import HANDLERS
from fidsync.receiver.node import Receiver
from fidsync.receiver.peers import GetLeaderStatus, LeaderStatus, Peers
from fidsync.repository.repository import Repository
from fidsync.repository.store import directory
from fidsync.repository.store.base import StoreError
from fidsync.rpc.workers import WorkerGroup
from tests.repository.model import Window


@pytest.fixture
def config(create_cluster):
    return create_cluster(receivers=2, start=False).config


def create_receiver(config):
    return Receiver(config, config.receivers[0], WorkerGroup([], None))


def refuse_store():
    return mock.patch.object(directory, "check_mount_options", side_effect=StoreError("unsafe"))


def test_receiver_commits_nothing_until_it_accepts_the_store(config):
    Window(Repository.open(config.repository, create=True)).publish()
    receiver, request = create_receiver(config), messages.AddHold("audit", 1)
    with refuse_store():
        assert not receiver._initialize_repository()
    with pytest.raises(StoreError, match="unsafe"):
        receiver._handle_request(HANDLERS[messages.AddHold], request)
    assert not receiver.leadership.handlers[GetLeaderStatus](GetLeaderStatus()).is_healthy

    assert receiver._initialize_repository()
    assert receiver._handle_request(HANDLERS[messages.AddHold], request) == 1


def test_maintenance_waits_while_the_store_is_refused(config, monkeypatch):
    Repository.open(config.repository, create=True)
    for name in ("configure_logging", "maintain_repository", "time"):
        monkeypatch.setattr(command, name, mock.Mock())
    command.time.sleep.side_effect = TimeoutError
    with refuse_store(), pytest.raises(TimeoutError):
        command._maintain_repository(config, config.receivers[0], mock.Mock())
    command.maintain_repository.assert_not_called()


@pytest.mark.parametrize("is_healthy", [False, True])
def test_receiver_creates_no_repository_beside_that_of_a_healthy_peer(config, is_healthy):
    status = LeaderStatus(leader_name="receiver1", is_healthy=is_healthy, sequence=5, clock_ns=0)
    with mock.patch.object(Peers, "call", return_value=status):
        assert create_receiver(config)._initialize_repository() != is_healthy
    assert Path(config.repository).exists() != is_healthy


def test_unused_repository_is_refused_while_that_of_a_peer_has_a_source(config):
    receiver = create_receiver(config)
    assert receiver._initialize_repository()
    assert not receiver._compare_with_peers()
    receiver._requests.check_initialization()
    status = LeaderStatus("receiver1", is_healthy=True, sequence=5, clock_ns=0, has_source=True)
    with mock.patch.object(Peers, "call", return_value=status):
        assert not receiver._compare_with_peers()
        with pytest.raises(StoreError, match="mounted"):
            receiver._handle_request(HANDLERS[messages.GetManifest], messages.GetManifest())
        assert not receiver.leadership.handlers[GetLeaderStatus](GetLeaderStatus()).is_healthy

        Window(Repository.open(config.repository)).publish()
        assert receiver._compare_with_peers()
    receiver._requests.check_initialization()
    assert receiver.leadership.handlers[GetLeaderStatus](GetLeaderStatus()).has_source


@pytest.mark.parametrize("is_mounted", [False, True])
def test_lone_receiver_creates_no_repository_in_its_former_mount_point(
    config, monkeypatch, is_mounted
):
    root = Path(config.repository)
    mount_points = {"/", str(root.resolve())}
    monkeypatch.setattr(os.path, "ismount", lambda path: str(path) in mount_points)
    assert create_receiver(config)._initialize_repository()
    shutil.rmtree(root)
    root.mkdir()
    if not is_mounted:
        mount_points.remove(str(root.resolve()))

    receiver = create_receiver(config)
    assert receiver._initialize_repository() == is_mounted
    assert any(root.iterdir()) == is_mounted
    assert any("no longer mounted" in error for error in receiver._list_errors()) != is_mounted
