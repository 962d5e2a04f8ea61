"""The execution of tasks, in a worker process or in the main process of a sender."""

from typing import Any, NamedTuple

from fidsync import telemetry, tracing
from fidsync.config import Config, NodeConfig
from fidsync.errors import UnreachableError
from fidsync.rpc.cancellation import CancelledError
from fidsync.rpc.membership import Member
from fidsync.rpc.router import Handlers
from fidsync.rpc.workers import WorkerChannel
from fidsync.sender.tasks.context import TaskContext
from fidsync.sender.tasks.handlers import HANDLERS, execute_task
from fidsync.sender.uplink import Uplink
from fidsync.source.factory import reopen_source
from fidsync.source.interface import Source


class WorkerReport(NamedTuple):
    sent_bytes: int  # Since the previous report.
    has_uploads: bool
    suspect_server_names: list[str] | None  # See `TaskServer.take_suspects`.


class SenderState(NamedTuple):
    """What a worker needs from its main process."""

    receivers: list[Member]
    max_bytes_per_second: float | None  # This worker's share.
    isolation_error: str | None


class TaskServer:
    def __init__(self, config: Config, source: Source, uplink: Uplink) -> None:
        self.handlers: Handlers = dict.fromkeys(HANDLERS, self._execute_task)
        self.isolation_error: str | None = None
        self._suspect_names: list[str] | None = None
        self._consumer = config.replication.consumer
        self.source = source
        self._uplink = uplink

    def take_suspects(self) -> list[str] | None:
        """Return the servers that are down, or None unless a task has failed since the last call.

        A duplicate can cancel a task before its call to an unreachable server times out.
        """
        names, self._suspect_names = self._suspect_names, None
        return names

    def _execute_task(self, task: Any) -> object:
        if error := self.isolation_error:  # The task would report files as unavailable.
            raise UnreachableError(error)
        with telemetry.measure("task", type(task).__name__):
            tracing.annotate_span(window_id=task.window.plan_id)
            context = TaskContext(task.window, self.source, self._consumer, self._uplink)
            try:
                return execute_task(context, task)
            except (CancelledError, UnreachableError):
                self._suspect_names = context.source.list_down_servers()
                raise


def serve_tasks(
    config: Config,
    node: NodeConfig,
    source: Source,
    channel: WorkerChannel[WorkerReport, SenderState],
) -> None:
    reported_bytes = 0

    def create_report() -> WorkerReport:
        nonlocal reported_bytes
        previous_bytes, reported_bytes = reported_bytes, uplink.queue.stored_bytes
        return WorkerReport(
            reported_bytes - previous_bytes, uplink.queue.has_uploads, tasks.take_suspects()
        )

    def apply_state(state: SenderState) -> None:
        uplink.receivers.set_members(state.receivers)
        uplink.queue.max_bytes_per_second = state.max_bytes_per_second
        tasks.isolation_error = state.isolation_error

    def get_process_index() -> int:
        return channel.worker_index * len(config.senders) + config.senders.index(node)

    def apply_config(new_config: Config) -> None:
        nonlocal config
        tasks.source, config = reopen_source(tasks.source, config, new_config), new_config
        uplink.set_receivers(config, get_process_index())

    # For a pause, the coordinator cancels the tasks.
    uplink = Uplink(config, lambda: None, get_process_index())
    tasks = TaskServer(config, source, uplink)
    channel.serve_requests(
        node.address, config.primary_tls, tasks.handlers, create_report, apply_state, apply_config
    )
