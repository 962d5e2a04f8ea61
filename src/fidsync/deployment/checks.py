"""Tests of a deployment, as one site sees it."""

import os
import secrets
import shlex
import stat
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Literal

import msgspec
from msgspec.structs import replace

from fidsync.config import Config, LustreConfig, NodeConfig, SimulatorNodeConfig, TlsConfig
from fidsync.control.survey import Survey, list_differences, survey_nodes
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.protocol.receiver import GetManifest, ReplicationState
from fidsync.protocol.settings import Role
from fidsync.repository.commits.publication import check_source
from fidsync.repository.format.finalization import get_finalized_version
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import describe_shorter_retention
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping, ProtocolVersionError, create_tls_context
from fidsync.rpc.tls import read_expiry_time
from fidsync.rpc.versions import PROTOCOL_VERSIONS
from fidsync.source.factory import open_source
from fidsync.source.lustre.checks import list_setup_problems

Site = Literal["primary", "backup"]
Result = Literal["ok", "warning", "error"]

_EXPIRY_WARNING = timedelta(days=60)
_RENEWAL_REMEDY = "run `fidsync init` in a new directory, and install its tls/ at both sites"
_CONCURRENT_CALL_COUNT = 64
_DEADLINE_SECONDS = 30.0


class Finding(msgspec.Struct, frozen=True):
    result: Result
    subject: str
    description: str
    remedy: str | None = None


def check_deployment(config: Config, sites: list[Site]) -> list[Finding]:
    tls_configs = {"primary": config.primary_tls, "backup": config.backup_tls}
    findings = [finding for site in sites for finding in _check_tls(site, tls_configs[site])]
    has_certificates = not has_error(findings)
    findings += _check_node_counts(config)
    if has_certificates:  # Otherwise every call would fail for the same reason.
        findings += _check_services(config, sites, tls_configs[sites[0]])
    return findings


def has_error(findings: list[Finding]) -> bool:
    return any(finding.result == "error" for finding in findings)


def _check_node_counts(config: Config) -> Iterator[Finding]:
    for key, nodes in {"senders": config.senders, "receivers": config.receivers}.items():
        remedy = f"add a [[{key}]] table"
        if not nodes:
            yield Finding("error", key, "none is configured", remedy)
        elif len(nodes) == 1:
            yield Finding(
                "warning", key, f"replication stops while {nodes[0].name} is down", remedy
            )


def _check_tls(site: Site, tls: TlsConfig) -> Iterator[Finding]:
    subject = f"{site}_tls"
    try:
        create_tls_context(tls, is_server=True)
        expiry_time = read_expiry_time(tls)
    except FidsyncError as error:
        remedy = (
            f"install the {site} site's files from `fidsync init`, or select a site with --site"
        )
        yield Finding("error", subject, str(error), remedy)
        return
    remaining = expiry_time - datetime.now(UTC)
    description = f"the certificate is valid until {expiry_time:%Y-%m-%d}"
    if remaining <= timedelta():
        description = f"the certificate expired on {expiry_time:%Y-%m-%d}"
        yield Finding("error", subject, description, _RENEWAL_REMEDY)
    elif remaining < _EXPIRY_WARNING:
        yield Finding("warning", subject, description, _RENEWAL_REMEDY)
    else:
        yield Finding("ok", subject, description)
    yield from _check_key_mode(subject, tls.key_file)


def _check_key_mode(subject: str, path: str) -> Iterator[Finding]:
    if os.stat(path).st_mode & stat.S_IRWXO:
        description = "every user can read the key, and with it all files of the backup"
        yield Finding("error", subject, description, f"run `chmod o= {shlex.quote(path)}`")


def _ping_node(tls: TlsConfig, node: NodeConfig | SimulatorNodeConfig) -> Finding:
    try:
        Client(node.address, tls).call(Ping(), _DEADLINE_SECONDS)
    except ProtocolVersionError as error:
        return Finding("error", node.name, str(error))
    except FidsyncError as error:
        remedy = "start the node, open its port in the firewall, and give it the same ca_file"
        return Finding("error", node.name, str(error), remedy)
    return Finding("ok", node.name, f"replies at {node.address}")


def _add_version(ping: Finding, survey: Survey) -> Finding:
    if settings := survey.settings.get(ping.subject):
        return replace(ping, description=f"{ping.description}; version {settings.version}")
    if ping.result == "ok" and (cause := survey.errors.get(ping.subject)):
        return Finding("error", ping.subject, f"its settings are unknown: {cause}")
    return ping


def _check_services(config: Config, sites: list[Site], tls: TlsConfig) -> Iterator[Finding]:
    nodes = config.list_nodes() if "primary" in sites else config.receivers
    with ThreadPoolExecutor(_CONCURRENT_CALL_COUNT) as executor:
        pings = list(executor.map(partial(_ping_node, tls), nodes))
    reachable_names = {ping.subject for ping in pings if ping.result == "ok"}
    roles: list[Role] = ["sender", "receiver", "agent"] if "primary" in sites else ["receiver"]
    survey = survey_nodes(config, roles, tls, {n.name for n in nodes} - reachable_names)
    yield from (_add_version(ping, survey) for ping in pings)
    for difference in list_differences(survey.settings.values(), config):
        yield Finding("error", difference.node_name, difference.description, difference.remedy)

    manifests: dict[str, Manifest | ReplicationState] = {}
    for node in config.receivers:
        if node.name in reachable_names:
            try:
                manifests[node.name] = Client(node.address, tls).call(
                    GetManifest(), _DEADLINE_SECONDS
                )
            except FidsyncError as error:
                yield _describe_failure(node.name, error, "give it access to the repository")
    if "backup" in sites:
        try:
            manifests["this host"] = newest = _probe_repository(config.repository)
            yield Finding("ok", "repository", f"{config.repository} is readable and writable")
            if message := describe_shorter_retention(newest.retention, config.retention):
                yield Finding("warning", "retention", message)
            if newest.retention and describe_shorter_retention(config.retention, newest.retention):
                message = "the repository keeps less than [retention] demands"
                yield Finding("warning", "retention", message, "run `fidsync reload`")
            if get_finalized_version(newest) < PROTOCOL_VERSIONS[-1]:
                message = f"protocol version {PROTOCOL_VERSIONS[-1]} is not finalized"
                remedy = "once all hosts have this release, run `fidsync finalize-upgrade`"
                yield Finding("warning", "repository", message, remedy)
            if config.encryption.key_file:
                yield from _check_key_mode("encryption", config.encryption.key_file)
        except FidsyncError as error:
            remedy = "start a receiver, which creates it, and run this command as the same user"
            yield _describe_failure("repository", error, remedy)
    if len({manifest.repository_id for manifest in manifests.values()}) > 1:
        views = [f"{name} sees {manifest.repository_id}" for name, manifest in manifests.items()]
        remedy = "put the repository on storage that all receivers share"
        yield Finding("error", "repository", f"the IDs differ: {', '.join(views)}", remedy)
    if reachable_names.issuperset(node.name for node in config.list_source_nodes()):
        yield from _check_source(config, list(manifests.values()))


def _describe_failure(subject: str, error: FidsyncError, access_remedy: str) -> Finding:
    if isinstance(error, ConfigurationError):  # Its message has the remedy.
        return Finding("error", subject, str(error))
    is_corrupt = isinstance(error, CorruptDataError)
    remedy = 'follow "Corrupt newest manifest" in the runbook' if is_corrupt else access_remedy
    return Finding("error", subject, str(error), remedy)


def _probe_repository(url: str) -> Manifest:
    repository = Repository.open(url)
    repository.store.initialize()  # Refuses an unsafe S3 server or NFS mount.
    key = f"check-{secrets.token_hex(8)}"
    repository.store.put(key, b"check")
    repository.store.delete(key)
    return repository.read_manifest()


def _check_source(
    config: Config, manifests: list[Manifest | ReplicationState]
) -> Iterator[Finding]:
    try:
        if isinstance(config.source, LustreConfig):
            for problem in list_setup_problems(config):
                result: Result = "error" if problem.is_fatal else "warning"
                yield Finding(result, "source", problem.description, problem.remedy)
        with closing(open_source(config)) as source:
            source.check_servers()
            identity = source.get_identity()
        for manifest in manifests:
            check_source(manifest, identity, config.replication.consumer)
        yield Finding("ok", "source", f"its identity is {identity}")
    except FidsyncError as error:
        yield Finding("error", "source", str(error))
