import contextlib
import random
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError, UnrestorableError
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.keyring import KeyFile, Keyring, create_key_file
from fidsync.repository.store.slot_repair import SlotRepair

SEGMENT_BYTES = 16 << 10
STORED_SEGMENT_BYTES = SEGMENT_BYTES + 32


def open_encrypted(backend, key_path):
    if not key_path.exists():
        create_key_file(key_path)
    return EncryptedStore(backend, key_path)


@pytest.fixture
def backend(tmp_path):
    return open_store(str(tmp_path / "store"))


@pytest.fixture
def store(backend, tmp_path):
    store = open_encrypted(backend, tmp_path / "key")
    store.initialize()
    return store


@pytest.mark.parametrize(("key", "segment_bytes"), [("a", SEGMENT_BYTES), ("a.pack", 128 << 10)])
def test_objects_and_ranges_round_trip(store_url, tmp_path, key, segment_bytes):
    store = open_encrypted(open_store(store_url), tmp_path / "key")
    store.initialize()
    bounds = [0, 1, segment_bytes - 1, segment_bytes, segment_bytes + 1, 2 * segment_bytes]
    for size in bounds:
        store.put(key, data := random.Random(size).randbytes(size))
        assert store.get(key) == data
        pairs = [(start, end) for start in bounds for end in bounds if start < end <= size]
        ranges = [(key, start, end - start) for start, end in pairs]
        assert store.get_ranges(ranges) == [data[start:end] for start, end in pairs]
        for offset, length in [(size, 1), (0, size + 1), (9 * segment_bytes, 1), (-1, 2), (0, 0)]:
            with pytest.raises(CorruptDataError, match="no range"):
                store.get_range(key, offset, length)


def test_every_modification_is_detected(store, backend):
    data = bytes(2 * SEGMENT_BYTES + 5)
    versions = []
    for key in ("other", "key", "key"):
        store.put(key, data)
        versions.append(backend.get(key))
    other_object, previous, stored = versions
    first_end, second_end = 8 + STORED_SEGMENT_BYTES, 8 + 2 * STORED_SEGMENT_BYTES
    modified_objects = [
        other_object,
        data,
        stored + b"x",
        previous[:first_end] + stored[first_end:],
        stored[:8] + stored[first_end:second_end] + stored[8:first_end] + stored[second_end:],
        *(stored[:end] for end in (0, 8, 9, first_end, second_end, second_end + 20, -1)),
    ]
    for index in (0, 8, 100, first_end - 1, first_end, len(stored) - 1):
        modified_objects.append(stored[:index] + bytes([stored[index] ^ 1]) + stored[index + 1 :])
    for modified in modified_objects:
        backend.put("key", modified)
        with pytest.raises(CorruptDataError, match="object key is corrupt"):
            store.get("key")
    assert store.get_range("key", 1, SEGMENT_BYTES) == data[:SEGMENT_BYTES]
    with pytest.raises(CorruptDataError, match="segment 2"):
        store.get_range("key", 2 * SEGMENT_BYTES, 1)


def test_concurrent_receivers_create_one_master_key(backend, tmp_path):
    stores = [open_encrypted(backend, tmp_path / f"key{index % 2}") for index in range(8)]
    with ThreadPoolExecutor(len(stores)) as executor:
        calls = {store: executor.submit(store.initialize) for store in stores}
    opened = [store for store, call in calls.items() if not call.exception()]
    assert len(opened) == 4
    assert len({store.keyring.get_master_key() for store in opened}) == 1


@pytest.mark.parametrize("prefix", ["encryption/slots/", "copies/encryption/slots/"])
@pytest.mark.parametrize("damaged_slot", [None, b"", b"x" * 40, b"x" * 41])
def test_damaged_copy_of_the_master_key_is_repaired(store, backend, tmp_path, prefix, damaged_slot):
    store.put("key", b"data")
    [slot_key] = backend.list_keys(prefix)
    slot = backend.get(slot_key)
    backend.delete(slot_key)
    if damaged_slot is not None:
        backend.put(slot_key, damaged_slot)
    assert open_encrypted(backend, tmp_path / "key").get("key") == b"data"
    assert backend.get(slot_key) == slot


def test_key_is_refused_for_an_unencrypted_repository(repository, tmp_path):
    keys = repository.store.list_keys("")
    with pytest.raises(ConfigurationError, match="is not encrypted"):
        open_encrypted(repository.store, tmp_path / "key").initialize()
    assert repository.store.list_keys("") == keys


@pytest.mark.parametrize("content", [b"", b"password", b"\xff" * 64])
def test_malformed_key_file_is_refused(backend, tmp_path, content):
    (tmp_path / "key").write_bytes(content)
    with pytest.raises(ConfigurationError, match="64 hexadecimal digits"):
        open_encrypted(backend, tmp_path / "key")


@pytest.fixture
def new_keyring(store, backend, tmp_path):
    create_key_file(tmp_path / "new")
    store.keyring.add_key_file(tmp_path / "new")
    return Keyring(backend, tmp_path / "new")


def test_open_during_a_revocation_recreates_no_slot(backend, new_keyring, tmp_path, monkeypatch):
    def delete_objects(keys):
        for key in keys:
            backend.delete(key)
            with contextlib.suppress(ConfigurationError):
                Keyring(backend, tmp_path / "key").get_master_key()

    monkeypatch.setattr(backend, "delete_objects", delete_objects)
    assert new_keyring.remove_other_key_files() == 1
    slot_key = KeyFile(tmp_path / "key").slot_key
    assert not {slot_key, f"copies/{slot_key}"}.intersection(backend.list_keys(""))


def test_delayed_repair_does_not_undo_a_revocation(backend, new_keyring, tmp_path):
    slot = backend.get(slot_key := KeyFile(tmp_path / "key").slot_key)
    new_keyring.remove_other_key_files()
    backend.put(slot_key, slot)
    with pytest.raises(ConfigurationError, match="was revoked"):
        Keyring(backend, tmp_path / "key").get_master_key()
    assert [new_keyring.remove_other_key_files() for _ in range(2)] == [1, 0]

    new_keyring.add_key_file(tmp_path / "key")
    assert Keyring(backend, tmp_path / "key").get_master_key() == new_keyring.get_master_key()


@pytest.fixture
def mount_repository(store, tmp_path):
    """Return a function that replaces the root of `store` by one with another master key."""
    other_store = open_encrypted(open_store(str(tmp_path / "other")), tmp_path / "key")
    other_store.initialize()
    other_store.put("existing", b"data")

    def replace_root():
        (tmp_path / "store").rename(tmp_path / "hidden")
        (tmp_path / "other").rename(tmp_path / "store")

    return replace_root


@pytest.mark.parametrize("method", ["put", "create"])
def test_stale_master_key_encrypts_no_object(store, backend, tmp_path, mount_repository, method):
    mount_repository()
    with pytest.raises(StoreError, match="master key"):
        getattr(store, method)("new", b"data")
    assert backend.list_keys("new") == []
    getattr(store, method)("new", b"data")
    assert open_encrypted(backend, tmp_path / "key").get("new") == b"data"


def test_write_during_a_mount_is_not_acknowledged(store, backend, mount_repository, monkeypatch):
    create = backend.create
    monkeypatch.setattr(backend, "create", lambda *args: mount_repository() or create(*args))
    with pytest.raises(StoreError, match="master key"):
        store.create("new", b"data")


def test_stale_master_key_is_not_reported_as_corruption(store, mount_repository):
    mount_repository()
    with pytest.raises(StoreError, match="master key"):
        store.get("existing")
    assert store.get("existing") == b"data"


def test_running_process_writes_after_its_key_file_is_revoked(store, backend, tmp_path):
    new_store = open_encrypted(backend, tmp_path / "new-key")
    store.keyring.add_key_file(tmp_path / "new-key")
    new_store.keyring.remove_other_key_files()
    store.put("new", b"data")
    assert new_store.get("new") == b"data"


MANIFEST_KEYS = ["manifests/000000000001.json", "manifests/000000000002.json"]


def write_manifests(store):
    for key in MANIFEST_KEYS:
        store.put(key, b"manifest")


def read_slots(backend):
    keys = backend.list_keys("encryption/slots/") + backend.list_keys("copies/encryption/slots/")
    return {key: backend.get(key) for key in keys}


def delete_key_objects(backend):
    backend.delete_objects([key for key in backend.list_keys("") if "encryption/" in key])


@pytest.mark.parametrize("damaged_slot", [None, b"", bytes(40)])
def test_running_process_rewrites_the_slots_of_all_key_files(store_url, tmp_path, damaged_slot):
    store = open_encrypted(backend := open_store(store_url), tmp_path / "key")
    store.initialize()
    write_manifests(store)
    create_key_file(tmp_path / "new")
    store.keyring.add_key_file(tmp_path / "new")
    (repair := SlotRepair(store)).repair_slots()
    expected = read_slots(backend)
    delete_key_objects(backend)
    for key in [] if damaged_slot is None else expected:
        backend.put(key, damaged_slot)

    repair.repair_slots()
    assert len(expected) == 4 and read_slots(backend) == expected


def test_repair_does_not_rewrite_a_revoked_slot(store, backend, new_keyring, tmp_path):
    write_manifests(store)
    (repair := SlotRepair(store)).repair_slots()
    new_keyring.remove_other_key_files()
    repair.repair_slots()
    delete_key_objects(backend)
    repair.repair_slots()

    slot_key = KeyFile(tmp_path / "new").slot_key
    assert read_slots(backend).keys() == {slot_key, f"copies/{slot_key}"}


def test_repair_keeps_the_slots_of_another_repository(store, backend, mount_repository, tmp_path):
    write_manifests(store)
    write_manifests(open_encrypted(open_store(str(tmp_path / "other")), tmp_path / "key"))
    (repair := SlotRepair(store)).repair_slots()
    mount_repository()
    expected = read_slots(backend)
    with pytest.raises(StoreError, match="no manifest"):
        repair.repair_slots()
    assert read_slots(backend) == expected


def test_slots_that_cannot_be_rewritten_are_reported(store, backend, tmp_path, monkeypatch):
    write_manifests(store)
    delete_key_objects(backend)
    monkeypatch.setattr(backend, "create", Mock(side_effect=StoreError("access denied")))
    with pytest.raises(UnrestorableError, match=r"no key slot is intact.*access denied"):
        SlotRepair(store).repair_slots()
    with pytest.raises(FidsyncError, match="is encrypted, but all its key slots"):
        open_encrypted(backend, tmp_path / "key").get(MANIFEST_KEYS[0])
