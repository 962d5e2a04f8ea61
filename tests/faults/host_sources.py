"""What publishes the points that the hosts of a restore, mirror or `verify` read."""

import stat

from fidsync.control.client import request_sync
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_backend
from fidsync.sim.client import SimulatorClient
from tests.faults.features import read_source
from tests.faults.tree_workload import SOURCE_PATTERNS, modify_source
from tests.recovery.model import Model
from tests.support.backup import MANUAL_CUTS

FILE_PATTERN = "*7"  # It matches a tenth of the numbered files.


class ModelSource:
    """Has more types of files than a cluster's workload, and its runs have small row groups."""

    cluster = None

    def __init__(self, procedure):
        self.repository = Repository.open(str(procedure.directory / "repository"), create=True)
        self._model = Model(self.repository, procedure.random.random())
        self._features = procedure.features
        self._features.draw_patterns([FILE_PATTERN, "/a/b", "c"])
        self._features.repository_urls.add(self.repository.store.url)
        self._model.exclude_patterns = self._features.patterns
        self.modify_tree, self.publish_point = self._model.mutate_randomly, self._model.publish

    def write_file(self, name):
        model, data = self._model, self._model.random.randbytes(100)
        if model.get_key(name) not in model.entries:
            model.add_file(name)
        if stat.S_ISREG(model[name].mode):  # A random rename can give its name to another type.
            model[name].write_chunk(0, data)
        return data

    def read_tree(self):
        """Include the excluded paths, which the model would omit with fidsync's matcher."""
        self._model.exclude_patterns = []
        tree = self._model.describe_tree()
        self._model.exclude_patterns = self._features.patterns
        return tree


class ClusterSource:
    def __init__(self, procedure):
        procedure.features.draw_patterns([FILE_PATTERN, *SOURCE_PATTERNS])
        self.cluster = procedure.create_cluster(settings={"replication": MANUAL_CUTS})
        procedure.features.faults.create_files(self.cluster)
        self._random = procedure.random
        self._client = procedure.enter_context(SimulatorClient(self.cluster.config))
        self.publish_point()
        self.repository = Repository.open(self.cluster.config.repository)

    def modify_tree(self, operation_count):
        modify_source(self.cluster, self._random, operation_count)

    def write_file(self, name):
        self._client.write_file(name, data := self._random.randbytes(100))
        return data

    def publish_point(self):
        return request_sync(self.cluster.config, 120)

    def read_tree(self):
        return read_source(self.cluster)


def corrupt_chunks(store, chunks):
    """Overwrite each incompressible chunk in its pack, or the ciphertext at about that offset."""
    backend = open_backend(store.url)
    packs = {key: store.get(key) for key in store.list_keys("data/") if key.endswith(".pack")}
    for chunk in chunks:
        [key] = [key for key in packs if chunk in packs[key]]
        stored, offset = bytearray(backend.get(key)), packs[key].index(chunk)
        stored[offset : offset + len(chunk)] = bytes(len(chunk))
        backend.put(key, stored)
