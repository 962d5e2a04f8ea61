"""The configuration that a node's main process runs with, and its replacement by a reload."""

import logging
import os
import threading
import time
from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from fidsync.background import start_thread
from fidsync.config import Config, find_node, read_config
from fidsync.control.settings import (
    compute_digests,
    is_reloadable,
    list_changed_keys,
    list_role_nodes,
)
from fidsync.errors import ConfigurationError
from fidsync.protocol.settings import (
    FileState,
    GetSettings,
    NodeSettings,
    Reload,
    Role,
    RunningValues,
)
from fidsync.rpc.router import Handlers

logger = logging.getLogger(__name__)

_EXIT_DELAY_SECONDS = 0.2  # For the reply to the request that removes the node.


class RunningConfig:
    def __init__(self, path: Path, config: Config, role: Role, name: str) -> None:
        self.config = config
        self.node = find_node(list_role_nodes(config, role), name)  # A reload cannot change it.
        self.handlers: Handlers = {GetSettings: self._get_settings, Reload: self._reload_file}
        self.prepare_exit: Callable[[], None] = lambda: None
        # It raises `ConfigurationError` if the second configuration must not replace the first.
        self.check_change: Callable[[Config, Config], None] = lambda _old, _new: None
        self._path = path.absolute()
        self._role = role
        self._version = version("fidsync")  # An upgrade replaces the package before the restart.
        self._digests = compute_digests(config, role)
        self._listeners: list[Callable[[Config], None]] = []
        self._lock = threading.Lock()

    def add_listener(self, apply_config: Callable[[Config], None]) -> None:
        """Each reload calls `apply_config`, also with an unchanged configuration."""
        self._listeners.append(apply_config)

    def _get_settings(self, request: GetSettings) -> NodeSettings:
        config = self.config
        settings = NodeSettings(
            name=self.node.name, role=self._role, version=self._version, digests=self._digests
        )
        if not request.includes_details:
            return settings
        values = RunningValues(
            config.senders,
            config.receivers,
            config.replication,
            config.paths,
            replace(config.monitoring, webhook_url=None),
            config.datasets,
        )
        try:
            file = self._describe_file(read_config(self._path))
        except ConfigurationError as error:
            file = FileState(path=os.fsencode(self._path), error=str(error))
        return replace(settings, values=values, file=file)

    def _describe_file(self, config: Config) -> FileState:
        role, name = self._role, self.node.name
        self.check_change(self.config, config)
        has_node = any(node.name == name for node in list_role_nodes(config, role))
        return FileState(
            path=os.fsencode(self._path),
            has_node=has_node,
            digests=compute_digests(config, role),
            changed_keys=list_changed_keys(self.config, config, role, name) if has_node else [],
        )

    def _reload_file(self, request: Reload) -> None:
        with self._lock:
            file = self._describe_file(config := read_config(self._path))
            if file.digests != request.digests:
                raise ConfigurationError(f"{self._path} has changed during the reload")
            if not (config.senders or self._role == "receiver") or not config.receivers:
                raise ConfigurationError(f"{self._path} has no senders or no receivers")
            if keys := [key for key in file.changed_keys if not is_reloadable(key)]:
                raise ConfigurationError(f"a change of {', '.join(keys)} needs a restart")
            if not file.has_node:
                logger.warning("ending the node, which the configuration no longer has")
                start_thread(self._end_process)
                self.prepare_exit()
                return
            for apply_config in self._listeners:
                apply_config(config)
            self.config, self._digests = config, file.digests
            logger.info("configuration reloaded", extra={"changed_keys": file.changed_keys})

    def _end_process(self) -> None:
        with self._lock:
            time.sleep(_EXIT_DELAY_SECONDS)
            logging.shutdown()
            os._exit(0)
