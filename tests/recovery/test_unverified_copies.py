"""Files that HSM released again before their copy in the backup was compared."""

import dataclasses
import json

from fidsync.source.interface import SkipReason
from tests.recovery.model import Node
from tests.support.trees import assert_trees_equal

WARNING = "unverified copy"


@dataclasses.dataclass
class ReleasedNode(Node):
    skip_reason: str | None = None


def set_skip_reason(model, path, reason):
    fields = vars(model[path]) | {"skip_reason": reason and reason.value}
    model.nodes[model.resolve_path(path)] = ReleasedNode(**fields)


def test_restore_names_unverified_copies_and_writes_their_data(model, run_command, tmp_path):
    model.add_directory("run")
    for path in ("run/single", "linked", "verified"):
        model.add_file(path, path.encode())
    model.link("linked", "run/link")
    for path in ("run/single", "linked"):
        set_skip_reason(model, path, SkipReason.UNVERIFIED)
    model.publish()
    result = run_command("restore", "--json", tmp_path / "output", expected_exit_code=3)
    assert json.loads(result.stdout)["unverified_files"] == ["linked", "run/link", "run/single"]
    assert WARNING in result.stderr and "run/single" in result.stderr
    assert_trees_equal(tmp_path / "output", model.describe_tree())


def test_mirror_names_a_file_that_becomes_an_unverified_copy(model, run_command, tmp_path):
    model.add_file("released", b"data")
    for reason in (None, SkipReason.UNVERIFIED, None):
        set_skip_reason(model, "released", reason)
        model.publish()
        warnings = run_command("mirror", "--once", tmp_path / "mirror").stderr
        assert (WARNING in warnings and "released" in warnings) == bool(reason)
        assert_trees_equal(tmp_path / "mirror", model.describe_tree())
