"""The contract of a store, on both backends, and what is particular to each."""

import contextlib
import itertools
import os
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fidsync.errors import ConfigurationError, CorruptDataError
from fidsync.repository.store import s3
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.factory import open_store
from tests.repository.faulty_proxy import run_faulty_proxy


@pytest.fixture
def store(store_url):
    store = open_store(store_url)
    store.initialize()
    return store


def test_put_replaces_and_delete_is_idempotent(store):
    store.put("a/b/c", b"old")
    store.put("a/b/c", memoryview(b"0123456789"))
    assert store.get("a/b/c") == b"0123456789"
    assert store.get_range("a/b/c", 7, 3) == b"789"
    store.delete("a/b/c")
    store.delete("a/b/c")
    with pytest.raises(ObjectMissingError, match="a/b/c"):
        store.get("a/b/c")
    with pytest.raises(ObjectMissingError, match="a/b/c"):
        store.get_range("a/b/c", 0, 1)


@pytest.mark.parametrize(("offset", "length"), [(8, 3), (10, 1), (-1, 2), (0, 2**62), (3, -1)])
def test_range_outside_the_object_is_corruption(store, offset, length):
    store.put("key", b"0123456789")
    with pytest.raises(CorruptDataError, match="no range"):
        store.get_range("key", offset, length)


def test_exactly_one_concurrent_create_succeeds_even_with_equal_data(store):
    with ThreadPoolExecutor(8) as executor:
        for key in map("a/{}".format, range(5)):
            assert sum(executor.map(store.create, [key] * 8, [b"same"] * 8)) == 1
    assert not store.create("a/0", b"other")
    assert store.get("a/0") == b"same"


def test_listing_is_sorted_and_matches_any_prefix(store):
    keys = ["a/1.x", "a/1/b/c", "a/1/d", "a/10/e", "ab/f"]
    for key in reversed(keys):
        store.put(key, b"")
    assert store.list_keys("a") == keys
    assert store.list_keys("a/1") == keys[:4]
    assert store.list_keys("a/1/") == keys[1:3]
    assert store.list_keys("absent/") == []
    for index, key in enumerate(keys):
        assert store.list_keys("a", start_after=key) == keys[index + 1 :]


def test_bulk_reads_and_deletions(store):
    for key in "abc":
        store.put(key, key.encode() + b"123")
    assert store.get_ranges([("c", 0, 2), ("a", 1, 3), ("c", 3, 1)]) == [b"c1", b"123", b"3"]
    assert store.get_clipped_ranges([("a", 2, 100), ("b", 0, 1)]) == [b"23", b"b"]
    with pytest.raises(CorruptDataError, match="no range"):
        store.get_ranges([("a", 0, 1), ("b", 2, 100)])
    store.delete_objects(["a", "absent", "c"])
    assert [key for key in "abc" if key in store.list_keys("")] == ["b"]


@pytest.mark.parametrize("key", ["../outside", "/absolute", "a//b", "a/./b", "", "a\0b"])
def test_key_cannot_escape_the_store(store, key):
    with pytest.raises(CorruptDataError, match="normalized"):
        store.get(key)


@pytest.mark.parametrize("url", ["", "ftp://backup"])
def test_unsupported_url_is_refused(url):
    with pytest.raises(ConfigurationError, match="s3://BUCKET/PREFIX"):
        open_store(url)


def test_directory_write_syncs_the_file_and_every_directory(repository, monkeypatch):
    root, synced = Path(repository.store.url), []
    path = root / "data/1/object"
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append((os.fstat(fd).st_ino, path.exists())))
    repository.store.put("data/1/object", b"data")
    expected = [(root, False), (root / "data", False), (path, False), (path.parent, True)]
    assert synced == [(item.stat().st_ino, is_visible) for item, is_visible in expected]
    assert not any(stat.S_IMODE(item.stat().st_mode) & 0o077 for item, _ in expected)


def test_full_disk_is_named_and_leaves_no_partial_object(repository, full_disk):
    with pytest.raises(StoreError, match="No space left on device"):
        repository.store.put("object", b"data")
    assert list(repository.store.scan_keys("object")) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_root_creates_files_for_the_owner_of_the_repository(tmp_path):
    os.chown(tmp_path, 1234, 5678)
    open_store(str(tmp_path)).put("data/1/object", b"data")
    owners = [(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.rglob("*")]
    assert owners == [(1234, 5678)] * 3


def test_missing_root_is_not_recreated(tmp_path):
    with pytest.raises(StoreError):
        open_store(str(tmp_path / "unmounted")).put("data/1/object", b"data")
    assert list(tmp_path.iterdir()) == []


@pytest.fixture
def proxy(s3_url, monkeypatch):
    with run_faulty_proxy(monkeypatch) as server:
        yield server


def test_s3_create_recognizes_its_own_write_after_a_lost_reply(s3_url, proxy):
    proxy.lost_reply_count = 1
    assert open_store(s3_url).create("key", b"data")
    assert proxy.lost_reply_count == 0


def test_s3_server_that_ignores_create_if_absent_is_refused(s3_url, proxy):
    proxy.ignores_conditions = True
    with pytest.raises(StoreError, match="does not honor create-if-absent"):
        open_store(s3_url).initialize()


def test_minio_with_erasure_coding_is_refused_unless_fixed(s3_url, proxy, monkeypatch):
    health_reply = 200, {"X-Minio-Write-Quorum": "3"}
    proxy.override_reply = lambda request: request.path == "/minio/health/cluster" and health_reply
    with pytest.raises(ConfigurationError, match="can overwrite a commit"):
        open_store(s3_url).initialize()
    monkeypatch.setenv("FIDSYNC_MINIO_HAS_QUORUM_FIX", "1")
    open_store(s3_url).initialize()


def test_s3_uploads_have_the_checksum_that_object_lock_requires(s3_url, proxy):
    store = open_store(s3_url)
    store.put("a", b"data")
    store.create("b", b"data")
    assert ["x-amz-checksum-sha256" in request.headers for request in proxy.requests] == [True] * 2


def test_s3_read_outlasts_throttling(s3_url, proxy):
    store = open_store(s3_url)
    store.put("key", b"data")
    # The client's default is to give up after 11 requests.
    proxy.override_reply = lambda _request: len(proxy.requests) <= 12 and (503, {})
    assert store.get("key") == b"data"


def test_s3_create_ends_if_the_conflicting_object_never_appears(s3_url, proxy, monkeypatch):
    monkeypatch.setattr(s3, "_RETRY_SECONDS", 0.5)
    statuses = {"PUT": 412, "HEAD": 404}
    proxy.override_reply = lambda request: (
        len(proxy.requests) < 50 and (statuses[request.command], {})
    )
    with pytest.raises(StoreError, match="cannot write key"):
        open_store(s3_url).create("key", b"data")


def create_error_reply(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


@pytest.mark.parametrize(
    ("status", "code"),
    [
        (400, "RequestTimeout"),
        (404, "NoRoute"),
        (409, "OperationAborted"),
        (500, "InternalError"),
        (503, "SlowDown"),
    ],
)
def test_every_s3_operation_outlasts_a_transient_error(s3_url, proxy, status, code):
    def fail_once(operation, *arguments):
        replies = [create_error_reply(status, code)]
        proxy.override_reply = lambda _request: replies and replies.pop()
        result = operation(*arguments)
        assert not replies
        return result

    store = open_store(s3_url)
    fail_once(store.put, "a", b"data")
    assert fail_once(store.create, "b", b"data")
    assert fail_once(store.get, "a") == b"data"
    assert fail_once(store.get_range, "b", 1, 2) == b"at"
    assert fail_once(store.list_keys, "") == ["a", "b"]
    fail_once(store.delete, "a")
    fail_once(store.delete_objects, ["b"])
    assert store.list_keys("") == []


@pytest.mark.parametrize(("code", "request_count"), [("InternalError", 2), ("AccessDenied", 1)])
def test_s3_bulk_deletion_is_repeated_after_a_transient_error(s3_url, proxy, code, request_count):
    key = f"{s3_url.rpartition('/')[2]}/a"
    error = f"<Error><Key>{key}</Key><Code>{code}</Code><Message>Failed</Message></Error>"
    replies = [(200, {}, f"<DeleteResult>{error}</DeleteResult>".encode())]
    proxy.override_reply = lambda _request: replies and replies.pop()
    with pytest.raises(StoreError) if request_count == 1 else contextlib.nullcontext():
        open_store(s3_url).delete_objects(["a"])
    assert len(proxy.requests) == request_count


@pytest.mark.parametrize(("status", "code"), [(400, "InvalidArgument"), (507, "StorageFull")])
def test_permanent_s3_error_is_not_retried(s3_url, proxy, status, code):
    proxy.override_reply = lambda _request: create_error_reply(status, code)
    with pytest.raises(StoreError, match=code):
        open_store(s3_url).put("key", b"data")
    assert len(proxy.requests) == 1


def test_s3_reads_and_listings_continue_after_truncated_replies(s3_url, proxy):
    def truncate_every_other_body(request, body):
        is_truncated = body and next(body_counts) % 2 == 0
        request.wfile.write(body[: len(body) // 2] if is_truncated else body)

    store, keys, body_counts = (
        open_store(s3_url),
        [f"{i:04}" for i in range(1010)],
        itertools.count(),
    )
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(store.put, keys, itertools.repeat(b"data")))
    proxy.send_body = truncate_every_other_body
    assert store.get("0000") == b"data"
    assert store.get_range("0000", 1, 3) == b"ata"
    assert list(store.scan_keys("")) == keys
    assert next(body_counts) == 8


def test_s3_transfer_that_progresses_has_no_timeout(s3_url, proxy, monkeypatch):
    def send_slowly(request, body):
        for index in range(len(body)):
            request.wfile.write(body[index : index + 1])
            time.sleep(0.2)

    monkeypatch.setattr(s3, "_IDLE_TIMEOUT_SECONDS", 2)
    store = open_store(s3_url)
    proxy.override_reply = lambda request: request.path.endswith("large") and time.sleep(3)
    store.put("large", bytes(1 << 20))
    store.put("small", bytes(15))
    proxy.send_body = send_slowly
    assert store.get("small") == bytes(15)
    assert len(proxy.requests) == 3


def test_reply_404_of_a_gateway_is_not_a_missing_object(s3_url, proxy, monkeypatch):
    monkeypatch.setattr(s3, "_RETRY_SECONDS", 0.1)
    (store := open_store(s3_url)).put("key", b"data")
    proxy.override_reply = lambda _request: (404, {}, b"404 page not found")
    for read_object in (store.get, store.require_object, store.list_keys):
        with pytest.raises(StoreError, match="404") as raised:
            read_object("key")
        assert raised.type is StoreError


def test_invalid_range_of_a_missing_s3_object_is_not_retried(s3_url, monkeypatch):
    monkeypatch.setattr(s3, "_RETRY_SECONDS", 0.1)
    with pytest.raises(ObjectMissingError):
        open_store(s3_url).get_range("absent", 3, -1)


def test_missing_bucket_is_not_a_missing_object(s3_url):
    with pytest.raises(StoreError, match="bucket does not exist") as raised:
        open_store("s3://absent/prefix").get("key")
    assert raised.type is StoreError


def test_s3_errors_name_their_cause(s3_url, monkeypatch):
    with pytest.raises(StoreError, match="bucket does not exist"):
        open_store("s3://absent/prefix").initialize()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(StoreError, match="SignatureDoesNotMatch"):
        open_store(s3_url).list_keys("manifests/")


def test_prefixes_are_listed_together_past_other_keys(store, monkeypatch):
    monkeypatch.setattr(s3, "_PAGE_KEY_COUNT", 2)
    for index, name in itertools.product(range(8), "abc"):
        store.put(f"data/{index}/{name}", b"")
    prefixes = [f"data/{index}/" for index in (1, 2, 6, 9)]
    expected = [prefix + name for prefix in prefixes[:-1] for name in "abc"]
    assert sorted(store.scan_prefixes(prefixes)) == expected


def test_overlapping_and_distant_ranges_are_read_exactly(store, monkeypatch):
    monkeypatch.setattr(s3, "_MAX_GAP_BYTES", 4)
    for key in "ab":
        store.put(key, data := bytes(range(100)))
    ranges = [("b", 90, 10), ("a", 5, 20), ("a", 8, 2), ("a", 27, 1), ("a", 60, 3), ("a", 8, 2)]
    assert store.get_ranges(ranges) == [data[offset:][:length] for _, offset, length in ranges]
