from unittest.mock import Mock

import pytest

from fidsync.repository.commits.chain import ManifestChain
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.store.directory import DirectoryStore
from fidsync.repository.store.redundancy import get_copy_key


@pytest.mark.parametrize("is_writer_alive", [True, False])
def test_reader_completes_a_commit_only_after_the_writer_timeout(
    tmp_path, monkeypatch, is_writer_alive
):
    store, copy_key = DirectoryStore(tmp_path), get_copy_key(get_manifest_key(0))
    ManifestChain(store).initialize()
    data = store.get(copy_key)
    store.delete(copy_key)
    store.writer_timeout_seconds = 60 if is_writer_alive else 0.01
    store.create = Mock(wraps=store.create)
    if is_writer_alive:
        monkeypatch.setattr("random.uniform", lambda *_: store.put(copy_key, data) or 1)

    assert ManifestChain(store).read_newest().sequence == 0
    assert store.get(copy_key) == data
    assert store.create.called != is_writer_alive
