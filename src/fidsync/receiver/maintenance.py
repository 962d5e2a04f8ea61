"""Runs the tasks of a receiver's background processes with the settings of its main process."""

import contextlib
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from fidsync.background import ErrorReporter, start_loop
from fidsync.config import NodeConfig, RetentionConfig, ScrubConfig
from fidsync.errors import FidsyncError
from fidsync.receiver.leadership import LeaderClient, MergeClient
from fidsync.receiver.peers import Peers
from fidsync.repository.maintenance.runner import run_maintenance, run_merges
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import commit_longer_retention
from fidsync.rpc.protocol import BackupSiteRequest

_POLL_SECONDS = 1.0
_START_POLL_SECONDS = 0.05


class MaintenanceSettings(msgspec.Struct, frozen=True):
    receivers: list[NodeConfig]
    retention: RetentionConfig
    scrub: ScrubConfig
    reload_count: int = 0  # Including those that changed nothing.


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
        if (current := _fetch_settings(peers)) and current != settings:
            if settings and current == replace(settings, reload_count=current.reload_count):
                # `prune --save-retention` can have shortened the policy since the tasks began.
                with contextlib.suppress(FidsyncError):  # The next poll repeats it.
                    commit_longer_retention(repository, current.retention)
                    settings = current
            else:
                stop.set()
                settings, stop = current, threading.Event()
                tasks = start_tasks(current, stop)
        if tasks.done():
            tasks.result()  # Its error ends this process, which its supervisor restarts.
        time.sleep(_POLL_SECONDS if settings else _START_POLL_SECONDS)


def merge_runs(repository: Repository, peers: Peers, report_error: ErrorReporter) -> None:
    start_loop("settings poll", lambda: _fetch_settings(peers), _POLL_SECONDS)
    run_merges(repository, threading.Event(), report_error, MergeClient(repository, peers))


def _fetch_settings(peers: Peers) -> MaintenanceSettings | None:
    """Also update `peers`. Return None if the main process does not answer."""
    with contextlib.suppress(FidsyncError):
        settings = peers.call(peers.own_name, GetMaintenanceSettings(), _POLL_SECONDS)
        peers.set_receivers(settings.receivers)
        return settings
    return None
