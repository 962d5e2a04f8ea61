"""Asks the running nodes for their settings, and compares those with a configuration."""

from collections.abc import Container, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

from fidsync.config import Config, TlsConfig
from fidsync.control.settings import (
    compute_digests,
    is_reloadable,
    list_different_keys,
    list_role_nodes,
)
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.protocol.settings import Digests, GetSettings, NodeSettings, Role
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import ReplyT, Request

_CONCURRENT_CALL_COUNT = 64
_DEADLINE_SECONDS = 30.0


class Survey(NamedTuple):
    """Each mapping is by node name."""

    settings: dict[str, NodeSettings]
    addresses: dict[str, str]
    errors: dict[str, FidsyncError]


class Difference(NamedTuple):
    node_name: str
    description: str
    remedy: str
    prevents_reload: bool


def call_nodes(
    calls: Iterable[tuple[str, Request[ReplyT]]], tls: TlsConfig
) -> list[ReplyT | FidsyncError]:
    """Send each request to its address, concurrently."""

    def call_node(call: tuple[str, Request[ReplyT]]) -> ReplyT | FidsyncError:
        with closing(Client(call[0], tls)) as client:
            try:
                return client.call(call[1], _DEADLINE_SECONDS)
            except FidsyncError as error:
                return error

    with ThreadPoolExecutor(_CONCURRENT_CALL_COUNT) as executor:
        return list(executor.map(call_node, calls))


def survey_nodes(
    config: Config, roles: Sequence[Role], tls: TlsConfig, skipped_names: Container[str] = ()
) -> Survey:
    """Also ask the senders and receivers that only the running nodes list."""
    survey = Survey({}, {}, {})
    names = {node.address: node.name for role in roles for node in list_role_nodes(config, role)}
    addresses = [address for address, name in names.items() if name not in skipped_names]
    while addresses:
        replies = call_nodes(
            [(item, GetSettings(includes_details=True)) for item in addresses], tls
        )
        known_count = len(names)
        for address, reply in zip(addresses, replies, strict=True):
            if isinstance(reply, FidsyncError):
                survey.errors.setdefault(names[address], reply)
                continue
            if reply.name != names[address]:
                message = f"{address} is the address of {reply.name}"
                survey.errors.setdefault(names[address], UnreachableError(message))
            if reply.role in roles:
                survey.settings[reply.name] = reply
                survey.addresses.setdefault(reply.name, address)
            if reply.values and reply.role != "agent":
                senders = reply.values.senders if "sender" in roles else []
                for node in senders + (reply.values.receivers if "receiver" in roles else []):
                    if node.name not in survey.settings:
                        names.setdefault(node.address, node.name)
        addresses = list(names)[known_count:]
    for name in survey.settings:
        survey.errors.pop(name, None)
    return survey


def is_configured(settings: NodeSettings, config: Config) -> bool:
    return any(node.name == settings.name for node in list_role_nodes(config, settings.role))


def list_differences(nodes: Iterable[NodeSettings], config: Config) -> Iterator[Difference]:
    """Nodes that differ from each other cannot all equal `config`, so this names them too."""
    digests: dict[Role, Digests] = {}
    for node in nodes:
        if node.role not in digests:
            digests[node.role] = compute_digests(config, node.role)
        for fields in _compare_node(node, digests[node.role], is_configured(node, config)):
            yield Difference(node.name, *fields)


def _compare_node(
    node: NodeSettings, digests: Digests, is_listed: bool
) -> Iterator[tuple[str, str, bool]]:
    file, copy_remedy = node.file, "install the same file on every host"
    if file and file.error:
        yield file.error, copy_remedy, True
    if not is_listed:
        is_removable = bool(file and not file.has_node)
        remedy = "run `fidsync reload`" if is_removable else f"stop it, or {copy_remedy}"
        yield "it is running, but the configuration omits it", remedy, not is_removable
        return
    if file and not file.has_node:
        yield "the file on its host omits it", copy_remedy, True
    elif file and (keys := list_different_keys(file.digests, digests)):
        yield f"the file on its host differs in {', '.join(keys)}", copy_remedy, True
    keys = list_different_keys(node.digests, digests) + (file.changed_keys if file else [])
    keys = list(dict.fromkeys(keys))
    for needs_restart, remedy in [(False, "run `fidsync reload`"), (True, "restart it")]:
        if selected := [key for key in keys if is_reloadable(key) != needs_restart]:
            yield f"it runs with another value of {', '.join(selected)}", remedy, needs_restart
