"""Finds the settings of this node that would hide changes or prevent snapshots."""

import re
from collections.abc import Iterator

from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.agent.metadata import REQUIRED_MASK, read_changelog_users
from fidsync.source.lustre.agent.node import Node, find_parameters, read_parameter, run_tool
from fidsync.source.lustre.messages import MGS, ROOT_TARGET, SetupProblem

_MIN_VERSION = (2, 16)  # Older records name a stripe, not its directory, as the parent.

# Parameter, effect of a value other than 0, and whether that effect is fatal.
_ZERO_PARAMETERS = (
    ("mdd/{}/enable_shard_pfid", "records name directory stripes as parents", True),
    ("mdt/{}/enable_dir_auto_split", "automatic directory splits are not supported", True),
    ("lod/{}-mdtlov/dom_stripesize", "writes to Data-on-MDT files would be missed", True),
    ("mdd/{}/changelog_gc", "Lustre can deregister fidsync, forcing a full comparison", False),
)


def list_node_problems(node: Node, request: messages.ListSetupProblems) -> list[SetupProblem]:
    problems = list(_check_client(node))
    for target in node.list_targets():
        if target == MGS:
            problems += _check_nodemaps()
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
    if tuple(map(int, version.split(".")[:2])) < _MIN_VERSION:
        yield SetupProblem(f"{target} runs Lustre {version}", "upgrade to 2.16 or later")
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
        ranges = read_parameter(f"fld/srv-{device_name}/fldb")
        starts = [int(start, 16) for start in re.findall(r"\[(0x\w+)-.*:mdt", ranges)]
        if max(starts) + (1 << 30) > llapi.MAX_INVERTIBLE_SEQUENCE:
            yield SetupProblem(
                f"an MDT allocates FID sequences from {max(starts):#x}, and the limit is 2^40",
                "this file system is not supported",
            )


def _check_dataset(node: Node, target: str) -> Iterator[SetupProblem]:
    dataset = node.get_dataset(target)
    effect = f"the changed objects of {target} cannot be mapped to files"
    setting = run_tool("zfs", "get", "-H", "-o", "value,source", "xattr", dataset).split()
    if setting[0] != "sa" and setting != ["on", "local"]:  # OpenZFS 2.3 prints "sa" as "on".
        remedy = f"run `zfs set xattr=sa {dataset}`"
        yield SetupProblem(f"{dataset} does not have xattr=sa: {effect}", remedy)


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
    if node.find_client_mount():
        try:
            llapi.load_library()
        except OSError as error:
            yield SetupProblem(f"cannot load {error}", "install the Lustre client utilities")
