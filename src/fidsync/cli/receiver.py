"""`fidsync receiver`."""

import contextlib
import functools
import threading
import time

from fidsync.background import Backoff, ErrorReporter, ErrorSet, start_loop
from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import Config, NodeConfig, find_node, load_config
from fidsync.errors import FidsyncError
from fidsync.memory import retain_freed_buffers
from fidsync.monitoring.backup import BackupObserver
from fidsync.monitoring.logs import configure_logging
from fidsync.monitoring.service import start_monitoring
from fidsync.processes import BackgroundProcess, raise_descriptor_limit
from fidsync.receiver.caching import open_cached_store, start_member_polling
from fidsync.receiver.leadership import LeaderClient
from fidsync.receiver.node import Receiver
from fidsync.receiver.peers import Peers
from fidsync.receiver.worker import ReceiverState, WorkerReport, assign_lanes, serve_requests
from fidsync.repository.maintenance.runner import run_maintenance
from fidsync.repository.query.scanner import RECEIVER_ROW_CACHE_BYTES
from fidsync.repository.repository import Repository
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.slot_repair import SlotRepair
from fidsync.rpc.server import reduce_thread_switch_interval
from fidsync.rpc.workers import WorkerChannel, WorkerGroup, count_workers

_SLOT_CHECK_INTERVAL_SECONDS = 5.0
_MAX_SLOT_CHECK_INTERVAL_SECONDS = 60.0


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run a receiver at the backup site, in the foreground. It is safe to kill at any time."""
    config = load_config(config_path)
    node = find_node(config.receivers, name)
    configure_logging(name)
    raise_descriptor_limit()  # Each worker of each sender has its own connections.
    maintenance = BackgroundProcess(
        "maintenance", functools.partial(_maintain_repository, config, node)
    )
    lanes = assign_lanes(count_workers(node, config.senders + config.receivers))
    workers = WorkerGroup[WorkerReport, ReceiverState](
        lanes, functools.partial(_run_worker, config, node)
    )
    reduce_thread_switch_interval()
    receiver = Receiver(config, node, workers)
    handlers = start_monitoring(config, node, lambda: receiver.leadership.maintenance_totals)
    observer = BackupObserver(receiver.repository, lambda: receiver.leadership.is_leader)

    def supervise_maintenance(report_error: ErrorReporter) -> None:
        errors = ErrorSet(report_error)
        _start_slot_repair(receiver, errors)
        maintenance.supervise_process(functools.partial(errors.set_error, ""))

    receiver.run({**handlers, **observer.handlers}, supervise_maintenance)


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


def _maintain_repository(config: Config, node: NodeConfig, report_error: ErrorReporter) -> None:
    configure_logging(node.name)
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
    leader = LeaderClient(repository, peers)
    run_maintenance(
        repository,
        config.retention,
        peers.own_index,
        len(config.receivers),
        threading.Event(),
        report_error,
        leader.poll_leadership,
        leader,
        config.scrub,
    )
