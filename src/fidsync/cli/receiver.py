"""`fidsync receiver`."""

import contextlib
import functools
import time

import pyarrow as pa

from fidsync.background import Backoff, ErrorReporter, ErrorSet, start_loop, start_thread
from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import Config, NodeConfig, load_config
from fidsync.control.running_config import RunningConfig
from fidsync.errors import FidsyncError
from fidsync.memory import release_freed_buffers, retain_freed_buffers
from fidsync.monitoring.backup import BackupObserver
from fidsync.monitoring.logs import configure_logging
from fidsync.monitoring.service import start_monitoring
from fidsync.processes import BackgroundProcess, raise_descriptor_limit
from fidsync.receiver.caching import open_cached_store, start_member_polling
from fidsync.receiver.maintenance import maintain_repository, merge_runs
from fidsync.receiver.node import Receiver
from fidsync.receiver.peers import Peers
from fidsync.receiver.worker import ReceiverState, WorkerReport, assign_lanes, serve_requests
from fidsync.repository.query.scanner import RECEIVER_ROW_CACHE_BYTES
from fidsync.repository.repository import Repository
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.slot_repair import SlotRepair
from fidsync.rpc.server import reduce_thread_switch_interval
from fidsync.rpc.workers import WorkerChannel, WorkerGroup, count_workers

_WORKERS_PER_MERGE_PROCESS = 4
_SLOT_CHECK_INTERVAL_SECONDS = 5.0
_MAX_SLOT_CHECK_INTERVAL_SECONDS = 60.0
_MEMORY_RELEASE_INTERVAL_SECONDS = 10.0  # Between merges, most of their buffers are free.


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run a receiver at the backup site, in the foreground. It is safe to kill at any time."""
    config = load_config(config_path)
    running = RunningConfig(config_path, config, "receiver", name)
    node = running.node
    configure_logging(name)
    raise_descriptor_limit()  # Each worker of each sender has its own connections.
    maintenance = BackgroundProcess(
        "maintenance", functools.partial(_maintain_repository, config, node)
    )
    lanes = assign_lanes(count_workers(node, config.senders + config.receivers))
    merge_processes = [
        BackgroundProcess("merge", functools.partial(_merge_runs, config, node))
        for _ in range(len(lanes) // _WORKERS_PER_MERGE_PROCESS)
    ]
    workers = WorkerGroup[WorkerReport, ReceiverState](
        lanes, functools.partial(_run_worker, config, node)
    )
    reduce_thread_switch_interval()
    receiver = Receiver(config, node, workers)
    running.add_listener(receiver.apply_config)
    handlers = start_monitoring(running, lambda: receiver.leadership.maintenance_totals)
    observer = BackupObserver(receiver.repository, lambda: receiver.leadership.is_leader)

    def supervise_maintenance(report_error: ErrorReporter) -> None:
        errors = ErrorSet(report_error)
        _start_slot_repair(receiver, errors)
        for index, process in enumerate(merge_processes):
            report = functools.partial(errors.set_error, f"merge process {index}")
            start_thread(functools.partial(process.supervise_process, report))
        maintenance.supervise_process(functools.partial(errors.set_error, ""))

    receiver.run({**running.handlers, **handlers, **observer.handlers}, supervise_maintenance)


def _start_slot_repair(receiver: Receiver, errors: ErrorSet) -> None:
    """This process keeps the master key, which a restarted maintenance process would lack."""
    if not isinstance(store := receiver.repository.store, EncryptedStore):
        return
    repair, name = SlotRepair(store), "key slot check"

    def check_slots() -> None:
        repair.repair_slots(is_leader=receiver.leadership.is_leader)

    start_loop(
        name,
        check_slots,
        _SLOT_CHECK_INTERVAL_SECONDS,
        max_delay_seconds=_MAX_SLOT_CHECK_INTERVAL_SECONDS,
        report_error=functools.partial(errors.set_error, name),
    )


def _run_worker(
    config: Config, node: NodeConfig, channel: WorkerChannel[WorkerReport, ReceiverState]
) -> None:
    configure_logging(node.name)
    reduce_thread_switch_interval()
    retain_freed_buffers()
    serve_requests(config, node, channel)


def _start_background_process(config: Config, node: NodeConfig) -> tuple[Repository, Peers]:
    """Configure this process, and wait until the repository exists."""
    configure_logging(node.name)
    retain_freed_buffers()
    pa.set_memory_pool(pa.system_memory_pool())  # The default keeps free pages for each thread.
    start_loop("memory release", release_freed_buffers, _MEMORY_RELEASE_INTERVAL_SECONDS)
    peers = Peers(config, node)
    backoff = Backoff(1.0)
    start_member_polling(config, node, peers)
    while True:
        with contextlib.suppress(FidsyncError):  # The receiver creates it, or reports the error.
            repository = Repository(open_cached_store(config, peers)[0])
            repository.chain.read_newest()
            repository.store.initialize()  # It refuses a store on which commits are unsafe.
            break
        time.sleep(backoff.record_failure())
    repository.scanner.resize_row_cache(RECEIVER_ROW_CACHE_BYTES)
    return repository, peers


def _merge_runs(config: Config, node: NodeConfig, report_error: ErrorReporter) -> None:
    merge_runs(*_start_background_process(config, node), report_error)


def _maintain_repository(config: Config, node: NodeConfig, report_error: ErrorReporter) -> None:
    maintain_repository(*_start_background_process(config, node), report_error)
