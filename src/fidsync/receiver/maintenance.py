"""Runs the tasks of a receiver's maintenance process with the settings of its main process."""

import contextlib
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NoReturn

import msgspec

from fidsync.background import ErrorReporter
from fidsync.config import NodeConfig, RetentionConfig, ScrubConfig
from fidsync.errors import FidsyncError
from fidsync.receiver.leadership import LeaderClient
from fidsync.receiver.peers import Peers
from fidsync.repository.maintenance.runner import run_maintenance
from fidsync.repository.repository import Repository
from fidsync.rpc.protocol import BackupSiteRequest

_POLL_SECONDS = 1.0
_START_POLL_SECONDS = 0.05


class MaintenanceSettings(msgspec.Struct, frozen=True):
    receivers: list[NodeConfig]
    retention: RetentionConfig
    scrub: ScrubConfig


class GetMaintenanceSettings(BackupSiteRequest[MaintenanceSettings]):
    pass


def maintain_repository(
    repository: Repository, peers: Peers, report_error: ErrorReporter
) -> NoReturn:
    """Replace the tasks after a reload. Any of them is safe to abandon, and beside its successor.

    The process's own configuration is that of the node's start. Its retention could extend a
    policy that the operator has shortened since.
    """
    leader = LeaderClient(repository, peers)
    settings, stop, tasks = None, threading.Event(), Future[None]()

    def start_tasks(settings: MaintenanceSettings, stop: threading.Event) -> Future[None]:
        peers.set_receivers(settings.receivers)
        return ThreadPoolExecutor(1).submit(
            run_maintenance,
            repository,
            settings.retention,
            peers.list_names().index(peers.own_name),
            len(settings.receivers),
            stop,
            lambda message: None if stop.is_set() else report_error(message),
            leader.poll_leadership,
            leader,
            settings.scrub,
        )

    while True:
        with contextlib.suppress(FidsyncError):
            current = peers.call(peers.own_name, GetMaintenanceSettings(), _POLL_SECONDS)
            if current != settings:
                stop.set()
                settings, stop = current, threading.Event()
                tasks = start_tasks(current, stop)
        if tasks.done():
            tasks.result()  # Its error ends this process, which its supervisor restarts.
        time.sleep(_POLL_SECONDS if settings else _START_POLL_SECONDS)
