"""A receiver's check of its store, which decides whether it is a member."""

from unittest import mock

import pytest

from fidsync.protocol.receiver import ListReceivers, PutObject
from fidsync.receiver.handlers import HANDLERS
from fidsync.receiver.node import Receiver
from fidsync.repository.store.base import StoreError, compute_checksum
from fidsync.repository.store.directory import DirectoryStore
from fidsync.rpc.workers import WorkerGroup


def test_receiver_is_a_member_only_while_it_can_write(create_cluster, monkeypatch):
    def is_member_after_check():
        receiver._check_store_if_suspect()
        receiver._send_heartbeat()
        return bool(receiver._members.handlers[ListReceivers](ListReceivers()))

    config = create_cluster(start=False).config
    receiver = Receiver(config, config.receivers[0], WorkerGroup([], None))
    assert receiver._initialize_repository()
    assert is_member_after_check()  # The object of the check exists from now on.
    request = PutObject("data/000000000001/0.pack", compute_checksum(b"x"), memoryview(b"x"))
    with mock.patch.object(DirectoryStore, "_write_file", side_effect=OSError(5, "EIO")) as write:
        assert is_member_after_check() and not write.called  # An idle store gets no request.
        with pytest.raises(StoreError, match="EIO"):
            receiver._handle_request(HANDLERS[PutObject], request)
        assert not is_member_after_check()
        monkeypatch.setattr("fidsync.receiver.worker._ERROR_REPORT_SECONDS", 0)
        assert not is_member_after_check()  # It gets no more requests, but its check still fails.
    assert is_member_after_check()
