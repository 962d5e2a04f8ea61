"""Deletes or corrupts objects that the newest manifest needs."""

import contextlib
import functools

from fidsync.errors import CorruptDataError
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_backend
from tests.faults.history import ObjectDamaged
from tests.faults.tables import list_copy_keys, read_run_rows


class ObjectDamager:
    """Each `damage_` method returns whether it found an intact object to damage."""

    def __init__(self, cluster, generator):
        self._cluster = cluster
        self._random = generator

    def damage_one_copy(self):
        with self._pin_manifest() as (_, manifest, runs):
            pages = manifest.point_pages + manifest.run_pages
            groups = [
                [get_manifest_key(manifest.sequence)],
                [page.key for page in pages],
                [run.object_key for run in runs],
            ]
            self._random.shuffle(groups)
            for key in (key for keys in groups for key in self._shuffle_intact_keys(keys)):
                self._cluster.history.record_event(ObjectDamaged(key, is_lost=False))
                self._damage_file(self._random.choice(list_copy_keys(key)))
                return True
        return False

    def damage_run(self, idle_fids):
        with self._pin_manifest() as (repository, _, runs):
            runs = {run.object_key: run for run in runs}
            for key in self._shuffle_intact_keys(runs):
                # The repair of an entry also reads the inode that it names.
                rows = read_run_rows(repository.store, runs[key], ["fid"])
                names_idle_file = any(row["fid"] in idle_fids for row in rows if row["fid"])
                self.destroy_object(key, names_idle_file or runs[key].overlaps_fids(idle_fids))
                return True
        return False

    def damage_pack(self, idle_fids):
        with self._pin_manifest() as (repository, _, runs):
            runs = [run for run in runs if run.table == "chunks"]
            for run in self._random.sample(runs, len(runs)):
                rows = read_run_rows(repository.store, run, ["fid", "pack_key"])
                for key in self._shuffle_intact_keys({row["pack_key"] for row in rows} - {None}):
                    fids = frozenset(
                        row["fid"]
                        for other in runs
                        if other.overlaps_fids(idle_fids)
                        for row in read_run_rows(repository.store, other, ["fid", "pack_key"])
                        if row["pack_key"] == key and row["fid"] in idle_fids
                    )
                    self.destroy_object(key, bool(fids), fids)
                    return True
        return False

    def list_unrepaired_keys(self):
        """Return the live metadata objects whose copies differ or are missing."""
        damaged_keys = {event.key for event in self._cluster.history.read_events(ObjectDamaged)}
        with self._pin_manifest() as (_, manifest, runs):
            keys = [page.key for page in manifest.point_pages + manifest.run_pages]
            keys += [run.object_key for run in runs]
            return [key for key in keys if key in damaged_keys and not self._has_equal_copies(key)]

    @functools.cached_property
    def _store(self):
        return self._cluster.open_repository().store

    @contextlib.contextmanager
    def _pin_manifest(self):
        with self._cluster.repository_lock:
            repository = self._cluster.open_repository()
            with repository.pin_manifest() as manifest:
                yield repository, manifest, repository.catalog.list_runs(manifest)

    def _shuffle_intact_keys(self, keys):
        lost_keys = {e.key for e in self._cluster.history.read_events(ObjectDamaged) if e.is_lost}
        keys = sorted(set(keys) - lost_keys)
        return filter(self._has_equal_copies, self._random.sample(keys, len(keys)))

    def _has_equal_copies(self, key):
        try:
            return len({self._store.get(copy) for copy in list_copy_keys(key)}) == 1
        except (ObjectMissingError, CorruptDataError):
            return False

    def destroy_object(self, key, has_idle_files, idle_fids=None):
        self._cluster.history.record_event(ObjectDamaged(key, True, has_idle_files, idle_fids))
        for copy_key in list_copy_keys(key):
            self._damage_file(copy_key)

    def _damage_file(self, key):
        store = self._store
        if isinstance(store, EncryptedStore):  # Damage affects the ciphertext.
            store = open_backend(store.url)
        data, method = bytearray(store.get(key)), self._random.randrange(3)
        offset = int(self._random.random() * len(data))
        data[offset] ^= 1
        if method:
            store.put(key, data if method == 1 else data[:offset])
        else:
            store.delete(key)


def damage_cached_file(path, other_path, generator):
    data = path.read_bytes()
    offset = generator.randrange(len(data) or 1)
    flipped = data[:offset] + bytes(byte ^ 1 for byte in data[offset:][:1]) + data[offset + 1 :]
    choices = [None, b"", data[:offset], flipped, bytes(len(data)), other_path.read_bytes()]
    if (damaged := generator.choice(choices)) is None:
        path.unlink()
    else:
        path.write_bytes(damaged)
