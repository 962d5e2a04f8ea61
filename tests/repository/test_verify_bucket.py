"""The progress of `verify` belongs to one bucket, not to its URL."""

from unittest import mock

import pytest

from fidsync.recovery.verification.checkpoint import Checkpoint, CheckpointFile, CheckpointObject
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.s3 import S3Store
from tests.support.waiting import wait_until


def upload_again(store, key):
    """Copy the object as another program does, once the server's clock is in a later second."""
    data, time_ns = store.get(key), store.read_upload_time_ns(key)
    wait_until(lambda: store.put(key, data) or store.read_upload_time_ns(key) != time_ns)


@pytest.mark.parametrize("kind", ["object", "file", "file of a read-only bucket"])
def test_checkpoint_is_not_resumed_on_a_replaced_bucket(s3_url, tmp_path, kind):
    (store := S3Store(s3_url)).initialize()
    if kind == "object":
        location = CheckpointObject(store, "verify/checkpoint")
    else:
        location = CheckpointFile(tmp_path / "checkpoint", store)
    error = StoreError("access denied") if "read-only" in kind else None
    with mock.patch.object(store, "put", wraps=store.put, side_effect=error):
        location.write_checkpoint(checkpoint := Checkpoint(repository_id="", point_id=None))
    assert location.is_same_storage(checkpoint)
    for key in store.list_keys(""):
        upload_again(store, key)
    assert not location.is_same_storage(checkpoint)
