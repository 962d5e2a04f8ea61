"""`fidsync sender`."""

import functools

from fidsync.cli.options import ConfigOption, NameOption
from fidsync.config import Config, NodeConfig, load_config
from fidsync.control.running_config import RunningConfig
from fidsync.memory import retain_freed_buffers
from fidsync.monitoring.logs import configure_logging
from fidsync.monitoring.service import start_monitoring
from fidsync.processes import raise_descriptor_limit
from fidsync.rpc.membership import Lane
from fidsync.rpc.server import reduce_thread_switch_interval
from fidsync.rpc.workers import WorkerChannel, WorkerGroup, count_workers
from fidsync.sender.node import Sender
from fidsync.sender.worker import SenderState, WorkerReport, serve_tasks
from fidsync.source.factory import open_source, require_same_positions


def run_command(config_path: ConfigOption, name: NameOption) -> None:
    """Run a sender at the primary site, in the foreground. It is safe to kill at any time."""
    config = load_config(config_path)
    running = RunningConfig(config_path, config, "sender", name)
    node = running.node
    _prepare_process(node)
    raise_descriptor_limit()  # Each concurrent task has its own connections.
    lanes = [Lane.TASK] * count_workers(node, config.senders + config.receivers)
    workers = WorkerGroup[WorkerReport, SenderState](
        lanes, functools.partial(_run_worker, config, node)
    )
    sender = Sender(config, node, open_source(config), workers)
    running.add_listener(sender.apply_config)
    running.check_change = require_same_positions
    running.prepare_exit = sender.leave_site
    sender.run({**running.handlers, **start_monitoring(running)})


def _prepare_process(node: NodeConfig) -> None:
    configure_logging(node.name)
    reduce_thread_switch_interval()
    retain_freed_buffers()


def _run_worker(
    config: Config, node: NodeConfig, channel: WorkerChannel[WorkerReport, SenderState]
) -> None:
    _prepare_process(node)
    serve_tasks(config, node, open_source(config), channel)
