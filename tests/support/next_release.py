"""Derives the next release from this one, by the rules in CONTRIBUTING.md.

It has one more protocol version, a field in a reply that this release ignores, and a field in a
request and in the manifest that this release refuses.
"""

import re
import shutil
from pathlib import Path

import fidsync
from fidsync.rpc.versions import PROTOCOL_VERSIONS

NEXT_VERSION = PROTOCOL_VERSIONS.stop
NEW_PLAN_FIELD = "field_of_the_next_release"

_PLAN_WRITER = f"""
import msgspec

_create_old_plan = Coordinator._create_plan


def _create_new_plan(self, state, *arguments):
    plan = _create_old_plan(self, state, *arguments)
    if state.finalized_version < {NEXT_VERSION}:
        return plan
    return msgspec.structs.replace(plan, {NEW_PLAN_FIELD}=True)


Coordinator._create_plan = _create_new_plan
OpenPlan.get_protocol_version = lambda self: {NEXT_VERSION} if self.plan.{NEW_PLAN_FIELD} else 0
"""


def build_next_release(directory):
    """Return the `PYTHONPATH` that selects it."""
    package = directory / "fidsync"
    shutil.copytree(Path(fidsync.__file__).parent, package)

    def replace_once(name, pattern, replacement):
        text, count = re.subn(pattern, replacement, (package / name).read_text())
        assert count == 1, f"{name} has {count} matches of {pattern}"
        (package / name).write_text(text)

    def add_field(name, class_name, declaration):
        replace_once(name, rf"class {class_name}\(.*\n", rf"\g<0>    {declaration}\n")

    versions = range(PROTOCOL_VERSIONS[-1], NEXT_VERSION + 1)
    replace_once("rpc/versions.py", r"(?<=\nPROTOCOL_VERSIONS = ).*", repr(versions))
    add_field("protocol/receiver.py", "ReplicationState", "optional_hint: int = 1")
    declaration = f"{NEW_PLAN_FIELD}: bool | msgspec.UnsetType = msgspec.UNSET"
    add_field("repository/format/position.py", "Plan", declaration)
    replace_once("sender/coordinator/cycle.py", r"\Z", _PLAN_WRITER)
    return str(directory)
