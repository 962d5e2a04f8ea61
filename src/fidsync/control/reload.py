"""Makes the running senders and receivers apply their files. Every step can be repeated."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from fidsync.config import Config
from fidsync.control.settings import list_role_nodes
from fidsync.control.survey import (
    Survey,
    call_nodes,
    is_configured,
    list_differences,
    survey_nodes,
)
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.hosts import fold_messages
from fidsync.protocol.settings import Reload, Role

REPLICATOR_ROLES: tuple[Literal["sender", "receiver"], ...] = ("sender", "receiver")


class NodeResult(msgspec.Struct, frozen=True):
    name: str
    result: Literal["reloaded", "unchanged", "removed", "failed"]
    description: str


def reload_nodes(config: Config, roles: Sequence[Role]) -> list[NodeResult]:
    """Change no node unless each one that answers has this configuration, and can apply it."""
    for role in roles:
        if not list_role_nodes(config, role):
            raise ConfigurationError(f"the configuration has no {role}s")
    survey = survey_nodes(config, roles, config.primary_tls)
    _require_applicable_files(survey, config)
    kept_names = [name for name, item in survey.settings.items() if is_configured(item, config)]
    removed_names = [name for name in survey.settings if name not in kept_names]
    for role in {survey.settings[name].role for name in removed_names}:
        if not any(survey.settings[name].role == role for name in kept_names):
            raise UnreachableError(
                f"nothing was reloaded, because no {role} of the configuration answers; start one"
            )
    # Only the old lists of the others name the removed nodes, so those go first.
    results = _send_requests(survey, removed_names, config)
    if all(item.result == "removed" for item in results):
        results += _send_requests(survey, kept_names, config)
    configured_names = {node.name for node in config.senders + config.receivers}
    for name, error in survey.errors.items():
        if name in configured_names:
            remedy = "install the file and start it, or repeat the reload once it answers"
            results.append(NodeResult(name, "failed", f"{error}; {remedy}"))
        else:
            results.append(NodeResult(name, "removed", "it does not answer; keep it stopped"))
    return results


def _require_applicable_files(survey: Survey, config: Config) -> None:
    obstacles = [
        (item.node_name, f"{item.description}; {item.remedy}")
        for item in list_differences(survey.settings.values(), config)
        if item.prevents_reload
    ]
    if obstacles:
        causes = ". ".join(f"{names}: {text}" for names, text in fold_messages(obstacles))
        raise ConfigurationError(f"nothing was reloaded. {causes}")


def _send_requests(survey: Survey, names: list[str], config: Config) -> list[NodeResult]:
    files = {name: file for name in names if (file := survey.settings[name].file)}
    calls = [(survey.addresses[name], Reload(file.digests)) for name, file in files.items()]
    results = []
    for (name, file), reply in zip(
        files.items(), call_nodes(calls, config.primary_tls), strict=True
    ):
        if isinstance(reply, FidsyncError):
            results.append(NodeResult(name, "failed", f"{reply}; repeat the reload"))
        elif not file.has_node:
            results.append(NodeResult(name, "removed", "it has ended; disable its service"))
        elif file.changed_keys:
            results.append(NodeResult(name, "reloaded", ", ".join(file.changed_keys)))
        else:
            results.append(NodeResult(name, "unchanged", "it already has these settings"))
    return results
