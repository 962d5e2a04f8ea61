"""Finds the settings of this node that would hide changes or prevent snapshots."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

from fidsync.changelog.fid import ROOT_FID, format_fid
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.agent.metadata import REQUIRED_MASK, read_changelog_users
from fidsync.source.lustre.agent.node import (
    Node,
    find_parameters,
    list_mounts,
    read_parameter,
    run_tool,
)
from fidsync.source.lustre.agent.sequences import list_sequence_ranges
from fidsync.source.lustre.messages import MGS, ROOT_TARGET, SetupProblem

_ZFS_MODULE_DIRECTORY = Path("/sys/module/zfs")
_LABEL_FILE_SYSTEMS = {"selinuxfs", "smackfs"}  # Mounted while their security module is active.
_MIN_VERSION = (2, 15)  # Older change log users have no name and no mask.

# What limits the speed before each version of Lustre.
_VERSION_COSTS = (
    ((2, 16), "a snapshot's client can open only 7 files at a time on each MDT"),
    ((2, 17), "the change log can halve the MDTs' peak rate of creations"),
    ((2, 18), "every lookup by FID passes through MDT0000"),
)

# Parameter, effect of a value other than 0, and whether that effect is fatal.
_ZERO_PARAMETERS = (
    ("mdt/{}/enable_dir_auto_split", "automatic directory splits are not supported", True),
    ("mdd/{}/changelog_gc", "Lustre can deregister fidsync and discard its records", False),
)


def list_node_problems(node: Node, request: messages.ListSetupProblems) -> list[SetupProblem]:
    problems = list(_check_client(node))
    for target in node.list_targets():
        if target == MGS:
            problems += [*_check_nodemaps(), *_check_management_server(node)]
        elif not find_parameters(f"osd-zfs/{node.get_device_name(target)}"):
            description = f"{target} is not on ZFS, so it has no snapshots"
            problems.append(SetupProblem(description, "format it with --backfstype=zfs"))
        else:
            problems += _check_dataset(node, target)
            if target.startswith("MDT"):
                problems += _check_metadata_target(node, target, request.consumer)
    return problems


def _check_metadata_target(node: Node, target: str, consumer: str) -> Iterator[SetupProblem]:
    device_name = node.get_device_name(target)
    version = read_parameter("version")
    if _parse_version(version) < _MIN_VERSION:
        yield SetupProblem(f"{target} runs Lustre {version}", "upgrade to 2.15 or later")
    elif _parse_version(version) < (2, 18) and target == ROOT_TARGET:
        yield SetupProblem(
            f"{target} runs Lustre {version}: {_describe_old_version(version)}",
            "upgrade the servers, and the clients that have an agent, to 2.18 or later",
            is_fatal=False,
        )
    for template, effect, is_fatal in _ZERO_PARAMETERS:
        parameter = template.format(device_name)
        if (value := read_parameter(parameter)) != "0":
            name = template.format(node.get_device_name("MDT*")).replace("/", ".")
            remedy = f"run `lctl set_param -P '{name}=0'` on the MGS"
            yield SetupProblem(f"{name} is {value}: {effect}", remedy, is_fatal)
    user = read_changelog_users(device_name)[1].get(consumer)
    if user and (missing_types := REQUIRED_MASK - (user.mask or frozenset())):
        yield SetupProblem(
            f"the mask of change log user cl{user.user_id}-{consumer} on {target} lacks "
            f"{', '.join(sorted(missing_types))}",
            f"run `lctl --device {device_name} changelog_deregister cl{user.user_id}`; "
            "a sender then registers the user with the required mask",
        )
    if target == ROOT_TARGET:
        starts = [start for start, _, _ in list_sequence_ranges(node)]
        if max(starts) + (1 << 30) > llapi.MAX_INVERTIBLE_SEQUENCE:
            yield SetupProblem(
                f"an MDT allocates FID sequences from {max(starts):#x}, and the limit is 2^40",
                "this file system is not supported",
            )


def _describe_old_version(version: str) -> str:
    return "; ".join(
        cost for fixed_version, cost in _VERSION_COSTS if _parse_version(version) < fixed_version
    )


def _check_dataset(node: Node, target: str) -> Iterator[SetupProblem]:
    dataset = node.get_dataset(target)
    effect = f"the changed objects of {target} cannot be mapped to files"
    value = run_tool("zfs", "get", "-H", "-o", "value", "xattr", dataset).strip()
    version = _parse_version((_ZFS_MODULE_DIRECTORY / "version").read_text())
    if value != "sa" and (value != "on" or version < (2, 3)):  # Before 2.3, "on" means "dir".
        yield SetupProblem(
            f"{dataset} does not have xattr=sa: {effect}",
            f"run `zfs set xattr=sa {dataset}`, and rewrite its existing files with `lfs migrate`",
        )
    if target.startswith("OST") and version < (2, 3):
        yield SetupProblem(
            f"OpenZFS before 2.3 reads the spill blocks of {target} one at a time: on hard disks, "
            "its stream can follow only a few scattered changes per second",
            f"upgrade OpenZFS; `zfs set dnodesize=1k {dataset}` helps only for new objects",
            is_fatal=False,
        )
    effects = {
        "zfs_send_unmodified_spill_blocks": effect,
        "send_holes_without_birth_time": f"new holes on {target} can be missed",
    }
    for name, effect in effects.items():
        if (path := _ZFS_MODULE_DIRECTORY / "parameters" / name).read_text().strip() != "1":
            yield SetupProblem(f"{name} is 0: {effect}", f"run `echo 1 > {path}` on its server")


def _check_management_server(node: Node) -> Iterator[SetupProblem]:
    pools = {name: mount.device.partition("/")[0] for name, mount in node.list_targets().items()}
    for target in sorted(pools.keys() - {MGS}):
        if pools[target] == pools[MGS]:
            yield SetupProblem(
                f"the MGS shares the pool of {target}: mounting a snapshot waits for one commit of "
                "that pool per target",
                "move the MGS to its own pool if `fidsync check --time-cut` reports a slow mount",
                is_fatal=False,
            )
    rules = read_parameter(f"mgs/MGS/live/{node.file_system}")
    if match := re.search(r"\S+\.srpc\.flavor\.\S+=sk\w+", rules):
        yield SetupProblem(
            f"{match[0]}: a shared key does not cover the names under which snapshots are mounted",
            "use Kerberos; shared-key security is not supported",
        )


def _check_nodemaps() -> Iterator[SetupProblem]:
    if read_parameter("nodemap/active") == "1":
        for path in find_parameters("nodemap/*/audit_mode"):
            if path.read_text().strip() == "0":
                name = path.parent.name
                yield SetupProblem(
                    f"nodemap {name} has audit_mode=0: its clients' changes are not logged",
                    f"run `lctl nodemap_modify --name {name} --property audit_mode --value 1`",
                )


def _check_client(node: Node) -> Iterator[SetupProblem]:
    if not (mount := node.find_client_mount()):
        return
    yield from _check_client_settings(node)
    try:
        llapi.load_library()
    except OSError as error:
        yield SetupProblem(f"cannot load {error}", "install the Lustre client utilities")
    for role, probe in {"byfid_ops": _open_by_fid, "chlg_ops": _read_changelog}.items():
        try:
            probe(node)
        except PermissionError:
            yield SetupProblem(
                f"root on {os.uname().nodename} lacks the role {role} for {mount.path}",
                f"give the client's nodemap admin=1 and trusted=1, and add {role} to its rbac",
            )


def _check_client_settings(node: Node) -> Iterator[SetupProblem]:
    name = f"llite.{node.file_system}-*.sync_on_close"
    if any(path.read_text().strip() == "0" for path in find_parameters(name.replace(".", "/"))):
        yield SetupProblem(
            f"{name} is 0: a point can lack the data of a file that was closed before its cut",
            f"run `lctl set_param -P '{name}=1'` on the MGS, or call fsync in the jobs",
            is_fatal=False,
        )
    if not _LABEL_FILE_SYSTEMS & {mount.type for mount in list_mounts()}:
        yield SetupProblem(
            f"{os.uname().nodename} runs neither SELinux nor Smack: points omit their labels",
            "if files have such labels, enable that module on each client that has an agent",
            is_fatal=False,
        )


def _open_by_fid(node: Node) -> None:
    os.listdir(node.get_client_mount().path / f".lustre/fid/[{format_fid(ROOT_FID)}]")


def _read_changelog(node: Node) -> None:
    with open(f"/dev/changelog-{node.get_device_name(ROOT_TARGET)}", "rb") as device:
        device.peek()


def _parse_version(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(".")[:2]))
