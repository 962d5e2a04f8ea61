"""A simulation whose receiver has the group commit and the cache, and the faults of commits."""

import random
import tempfile
import threading
from pathlib import Path
from types import SimpleNamespace

import cachetools
from msgspec.structs import replace

from fidsync.protocol.receiver import Publish
from fidsync.repository.commits.batching import BatchingChain
from fidsync.repository.commits.chain import KEPT_MANIFEST_COUNT
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.maintenance.collector import Collector
from fidsync.repository.repository import Repository
from fidsync.repository.store.cache import CachedStore
from fidsync.sender.tasks.context import call_inline
from tests.faults import history
from tests.faults.damage import ObjectDamager
from tests.faults.simulation.scheduler import Coroutine, LocalExecutor, yield_control
from tests.faults.simulation.steps import Simulation
from tests.faults.tables import list_copy_keys

LEADER_FAULTS = {"pause_leader": 1, "lose_unconfirmed_manifest": 2, "lose_cached_run": 1}


class CoroutineLock:
    """A waiter runs the holder. A holder outlives its caller, as a receiver's handler does."""

    def __init__(self):
        self._holder = None

    def __enter__(self):
        yield_control()  # Further updates can join the waiting one.
        while self._holder:
            self._holder.run_steps(1)
        self._holder = thread = threading.current_thread()
        thread.defers_kill = True

    def __exit__(self, *_):
        self._holder.defers_kill, self._holder = False, None


class InlineCachedStore(CachedStore):
    """Without threads and timeouts, whose timing a seed would not reproduce."""

    def __init__(self, store, directory):
        super().__init__(store, directory)
        self._disk_threads = self._fill_threads = SimpleNamespace(
            submit=lambda function, *arguments: call_inline(lambda: function(*arguments))
        )


class LeaderRepository(Repository):
    """Records by itself which runs each coroutine has read, to check the product's record."""

    def __init__(self, store, clock):
        super().__init__(store, BatchingChain)
        trusted = self.chain._trusted
        self.chain._trusted = cachetools.TTLCache(trusted.maxsize, trusted.ttl, clock.read_seconds)
        self.chain._commit_lock = CoroutineLock()
        create_view = self.create_plan_view

        def create_plan_view(base, check_runs):
            def record_runs(runs):
                runs = list(runs)
                if isinstance(thread := threading.current_thread(), Coroutine):
                    thread.read_run_keys[base.clock_ns].update(run.object_key for run in runs)
                check_runs(runs)

            return create_view(base, record_runs)

        self.create_plan_view = create_plan_view


class LeaderExecutor(LocalExecutor):
    """Reports a window that is published although a run that it has read was already lost."""

    def call(self, request):
        if not isinstance(request, Publish):
            return super().call(request)
        store = self._repository.store
        read_keys = threading.current_thread().read_run_keys[request.reads.base_clock_ns]
        lost_keys = [key for key in read_keys if len(store.check_objects(list_copy_keys(key))) == 2]
        is_published = Repository(store).read_manifest().position == request.position
        self.coverage["publications after the read of a lost run"] += bool(lost_keys)
        reply = super().call(request)
        if lost_keys and not is_published:
            message = f"point {request.position.point_id} builds on the lost run {min(lost_keys)}"
            self._source.record_event(history.PromiseViolated("damage", message))
        return reply


class ObjectDeleter(ObjectDamager):
    def _damage_file(self, key):
        self._store.delete(key)


class LeaderSimulation(Simulation):
    """Its history has only confirmed windows, because a fault can undo any other."""

    executor_class = LeaderExecutor

    def __init__(self, seed, clock, leader_fault_names=tuple(LEADER_FAULTS), **options):
        self._cache_directory = tempfile.TemporaryDirectory()
        self.cache_path = Path(self._cache_directory.name)
        super().__init__(seed, clock, **options)
        self._weights |= {name: LEADER_FAULTS[name] for name in leader_fault_names}
        self._store.records_tentative_windows = False
        self.deleter = ObjectDeleter(self, random.Random(seed))
        read_points = self._reader.read_new_points

        def read_confirmed_points(repeated_ids=()):
            if not self._store.has_unconfirmed_window():
                read_points(repeated_ids)

        self._reader.read_new_points = read_confirmed_points

    def open_leader_repository(self):
        return LeaderRepository(InlineCachedStore(self._store, self.cache_path), self.clock)

    def kill_coroutines(self):
        super().kill_coroutines()
        self._cache_directory.cleanup()

    def finish_replication(self):
        self._store.before_manifest = None
        super().finish_replication()

    def pause_leader(self):
        """The next commit recreates a manifest that another leader has passed and deleted."""

        def pass_manifest():
            repository = self.open_repository()
            for _ in range(KEPT_MANIFEST_COUNT + 1):
                repository.chain.commit(lambda base: replace(base, clock_ns=base.clock_ns + 1))
            Collector(repository).delete_old_manifests()
            self.coverage["commits of a stale leader"] += 1

        self._store.before_manifest = pass_manifest

    def lose_unconfirmed_manifest(self):
        if self._store.has_unconfirmed_window():
            sequence = self.open_repository().chain.find_newest_sequence()
            self._store.delete_objects(list_copy_keys(get_manifest_key(sequence)))
            self.coverage["lost manifests"] += 1

    def lose_cached_run(self):
        self.deleter.damage_run(self.source.idle_fids)
