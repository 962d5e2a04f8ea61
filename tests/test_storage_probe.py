import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from fidsync.protocol.receiver import ProbeStorage
from fidsync.receiver.node import Receiver
from fidsync.repository.store.base import StoreError


def test_concurrent_probes_share_a_write_but_no_failure(create_cluster, monkeypatch):
    monkeypatch.setattr("fidsync.receiver.node._PROBE_REUSE_SECONDS", 60)
    monkeypatch.setattr("fidsync.receiver.node._STUCK_PROBE_SECONDS", 60)
    config = create_cluster(start=False).config
    receiver = Receiver(config, config.receivers[0])
    receiver.repository.chain.initialize()
    receiver.repository.store.put = Mock(side_effect=StoreError("disk failed"))
    for _ in range(2):
        with pytest.raises(StoreError, match="disk failed"):
            receiver._probe_storage(receiver.repository, ProbeStorage())

    receiver.repository.store.put = Mock(side_effect=lambda *_: time.sleep(0.05))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(receiver._probe_storage, [receiver.repository] * 8, [ProbeStorage()] * 8))
    assert receiver.repository.store.put.call_count == 1
