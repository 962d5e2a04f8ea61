"""Sends each request to the agent whose node has the target, or the file system, mounted."""

import contextvars
import math
import random
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, as_completed, wait
from contextlib import suppress
from typing import Any, TypeVar

from fidsync.config import LustreConfig, TlsConfig
from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.shards import format_shard_name
from fidsync.source.lustre import messages
from fidsync.source.lustre.messages import MGS, NodeRoles
from fidsync.source_errors import UnknownServerError

T = TypeVar("T")

_MAX_THREAD_COUNT = 2048  # All targets take their snapshots at once, to keep the barrier short.
_PROBE_INTERVAL_SECONDS = 30.0
_MIN_SEARCH_INTERVAL_SECONDS = 0.25
_REPEATED_SEARCH_SECONDS = 1.0  # A dead server must not delay every call by the agent timeout.


class Router:
    """Learns the roles of the agents on demand, and forgets those of an agent that fails."""

    def __init__(self, config: LustreConfig, tls: TlsConfig) -> None:
        self.agents = [
            Client(node.address, tls, config.agent_timeout_seconds) for node in config.agents
        ]
        self.metadata_targets = list(map(format_shard_name, config.list_shard_indexes()))
        self.retired_targets = config.retired_targets
        self.executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)
        self._config = config
        self._roles: dict[Client, NodeRoles] = {}
        self._probes: dict[Client, Future[NodeRoles]] = {}
        self._probe_lock = threading.Lock()
        self._probe_time = -math.inf
        self._missing_roles: set[str] = set()

    def close(self) -> None:
        self.executor.shutdown(wait=False)
        for agent in self.agents:
            agent.close()

    def submit_call(self, function: Callable[..., T], *arguments: Any) -> Future[T]:
        """Call `function` on another thread, in the cancellation scope of this one."""
        return self.executor.submit(contextvars.copy_context().run, function, *arguments)

    def list_targets(self) -> list[str]:
        """Return the MDTs and OSTs that the MGS knows, so that none is omitted silently."""
        registered = self.call_target(MGS, messages.ListRegisteredTargets())
        targets = sorted(set(registered) - set(self.retired_targets))
        metadata_targets = [target for target in targets if target.startswith("MDT")]
        if metadata_targets != self.metadata_targets:
            raise UnknownServerError(
                f"{self._config.file_system} has {', '.join(metadata_targets)}, but the "
                f"configuration has {', '.join(self.metadata_targets)}; correct "
                "source.metadata_target_count or source.retired_targets, and run `fidsync reload`"
            )
        return targets

    def call_target(self, target: str, request: Request[ReplyT]) -> ReplyT:
        agent, *_ = self._find_agents(lambda roles: target in roles.targets, target)
        try:
            return self._call_agent(agent, request)
        except UnreachableError as error:
            raise UnreachableError(f"{target}: {error}") from error

    def call_targets(
        self, targets: Iterable[str], create_request: Callable[[str], Request[ReplyT]]
    ) -> list[ReplyT]:
        return self.map_targets(lambda name: self.call_target(name, create_request(name)), targets)

    def map_targets(self, function: Callable[[str], T], targets: Iterable[str]) -> list[T]:
        """Call `function` in parallel. An error is raised only after every call has ended."""
        calls = [self.submit_call(function, target) for target in targets]
        wait(calls)
        return [call.result() for call in calls]

    def call_reachable_targets(
        self, targets: Iterable[str], create_request: Callable[[str], Request[ReplyT]]
    ) -> list[ReplyT]:
        return _list_reachable_replies(self._execute_calls(targets, create_request))

    def list_unreachable_targets(self, targets: list[str]) -> list[str]:
        """Connect to `targets`. The second attempt finds a target that has failed over."""
        for _ in range(2):
            calls = self._execute_calls(targets, messages.PingTarget)
            _list_reachable_replies(calls)  # Raises any other error.
            targets = [t for t, call in zip(targets, calls, strict=True) if call.exception()]
        return targets

    def run_on_client(self, function: Callable[[Client], T]) -> T:
        """Call the idempotent `function` with a random client agent, and fail over to others."""
        agents = self._find_clients()
        random.shuffle(agents)
        for agent in agents[1:]:
            with suppress(UnreachableError):
                return self._run_on_agent(agent, function)
        return self._run_on_agent(agents[0], function)

    def call_client(self, request: Request[ReplyT]) -> ReplyT:
        return self.run_on_client(lambda agent: agent.call(request))

    def call_reachable_clients(self, request: Request[ReplyT]) -> list[ReplyT]:
        try:
            agents = self._find_clients()
        except UnreachableError:
            return []
        return _list_reachable_replies(
            [self.submit_call(self._call_agent, agent, request) for agent in agents]
        )

    def _execute_calls(
        self, targets: Iterable[str], create_request: Callable[[str], Request[ReplyT]]
    ) -> list[Future[ReplyT]]:
        calls = [
            self.submit_call(self.call_target, target, create_request(target)) for target in targets
        ]
        wait(calls)
        return calls

    def _call_agent(self, agent: Client, request: Request[ReplyT]) -> ReplyT:
        return self._run_on_agent(agent, lambda agent: agent.call(request))

    def _run_on_agent(self, agent: Client, function: Callable[[Client], T]) -> T:
        try:
            return function(agent)
        except UnreachableError:
            self._roles.pop(agent, None)
            raise

    def _find_clients(self) -> list[Client]:
        return self._find_agents(lambda roles: roles.is_client, "a client")

    def _find_agents(self, has_role: Callable[[NodeRoles], bool], role_name: str) -> list[Client]:
        """Return as soon as one agent has the role, without waiting for those that are down."""

        def list_agents() -> list[Client]:
            return [agent for agent, roles in self._roles.copy().items() if has_role(roles)]

        if agents := list_agents():
            if time.monotonic() > self._probe_time + _PROBE_INTERVAL_SECONDS:
                self._start_probes()  # A client that has recovered should take load again.
            return agents
        errors = []
        timeout = _REPEATED_SEARCH_SECONDS if role_name in self._missing_roles else None
        with suppress(TimeoutError):
            for probe in as_completed(self._start_probes(), timeout):
                try:
                    if has_role(probe.result()) and (agents := list_agents()):
                        self._missing_roles.discard(role_name)
                        return agents
                except UnreachableError as error:
                    errors.append(f"; {error}")
        self._missing_roles.add(role_name)
        raise UnreachableError(
            f"no reachable agent has mounted {role_name} of {self._config.file_system}"
            + "".join(errors[:3])
        )

    def _start_probes(self) -> list[Future[NodeRoles]]:
        """Concurrent callers share one search, or each missing target would probe every agent."""
        request_time = time.monotonic()
        with self._probe_lock:
            if self._probe_time < request_time:
                start_time = self._probe_time + _MIN_SEARCH_INTERVAL_SECONDS
                time.sleep(max(start_time - time.monotonic(), 0))
                self._probe_time = time.monotonic()
                for agent in self.agents:
                    if agent not in self._probes or self._probes[agent].done():
                        self._probes[agent] = self.executor.submit(self._probe_agent, agent)
            return list(self._probes.values())

    def _probe_agent(self, agent: Client) -> NodeRoles:
        roles = self._roles[agent] = agent.call(messages.GetRoles(self._config.file_system))
        return roles


def _list_reachable_replies(calls: list[Future[T]]) -> list[T]:
    return [call.result() for call in calls if not isinstance(call.exception(), UnreachableError)]
