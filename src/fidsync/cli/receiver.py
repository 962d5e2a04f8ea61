"""`fidsync receiver`."""

import contextlib
import functools
import threading
import time

from fidsync.background import ErrorReporter
from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import Config, NodeConfig, find_node, load_config
from fidsync.errors import FidsyncError
from fidsync.monitoring.backup import BackupObserver
from fidsync.monitoring.logs import configure_logging
from fidsync.monitoring.service import start_monitoring
from fidsync.processes import BackgroundProcess
from fidsync.receiver.caching import open_cached_store
from fidsync.receiver.leadership import LeaderClient
from fidsync.receiver.node import Receiver
from fidsync.receiver.peers import Peers
from fidsync.repository.maintenance.runner import run_maintenance
from fidsync.repository.query.scanner import RECEIVER_ROW_CACHE_BYTES
from fidsync.repository.repository import Repository
from fidsync.rpc.server import reduce_thread_switch_interval


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run a receiver at the backup site, in the foreground. It is safe to kill at any time."""
    config = load_config(config_path)
    node = find_node(config.receivers, name)
    configure_logging(name)
    maintenance = BackgroundProcess(
        "maintenance", functools.partial(_maintain_repository, config, node)
    )
    reduce_thread_switch_interval()
    receiver = Receiver(config, node)
    start_monitoring(config, node, lambda: receiver.leadership.maintenance_totals)
    observer = BackupObserver(receiver.repository, lambda: receiver.leadership.is_leader)
    receiver.run(observer.handlers, maintenance.supervise_process)


def _maintain_repository(config: Config, node: NodeConfig, report_error: ErrorReporter) -> None:
    configure_logging(node.name)
    peers = Peers(config, node)
    while True:
        with contextlib.suppress(FidsyncError):  # The receiver creates it, or reports the error.
            repository = Repository(open_cached_store(config, peers)[0])
            repository.chain.read_newest()
            repository.store.initialize()  # It refuses a store on which commits are unsafe.
            break
        time.sleep(1)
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
    )
