"""Each check of a procedure's features rejects a wrong result."""

import contextlib
import json
import os
import subprocess
from unittest import mock

import pytest

from fidsync.repository.repository import Repository
from tests.faults import failback_checker
from tests.faults.features import FEATURE_NAMES, Features, check_pending_paths, draw_feature_names
from tests.faults.source_faults import DIRECTORY_LINKS, check_inconsistency_alert
from tests.support.trees import omit_paths, read_tree

RESTORED_LINK, OTHER_LINK = (path.decode() for path in DIRECTORY_LINKS)


@pytest.fixture
def features(tmp_path):
    features = Features(["path_rules"], tmp_path, seed=1)
    features.draw_patterns(["g"])
    return features


@pytest.fixture
def source_tree(tmp_path):
    for path in (RESTORED_LINK, OTHER_LINK):
        (tmp_path / "tree" / path).mkdir(parents=True)
    for path in ("included", "g", "faults/g"):
        (tmp_path / "tree" / path).write_text(path)
    return read_tree(tmp_path / "tree")


def test_seeds_draw_every_combination_and_the_forced_features():
    assert len({tuple(draw_feature_names(seed)) for seed in range(200)}) == 2 ** len(FEATURE_NAMES)
    assert all("encryption" in draw_feature_names(seed, ["encryption"]) for seed in range(20))


@pytest.mark.parametrize(
    ("omitted_paths", "lost_paths", "message"),
    [
        (["g", "faults/g", OTHER_LINK], [OTHER_LINK], None),
        (["g", "faults/g", RESTORED_LINK], [RESTORED_LINK], None),
        (["faults/g", OTHER_LINK], [OTHER_LINK], "unexpected: b'g'"),
        (["g", "faults/g", OTHER_LINK, "included"], [OTHER_LINK], "missing: b'included'"),
        (["g", "faults/g"], [], "unexpected: b'faults/other/directory'"),
        (["g", "faults/g", OTHER_LINK, RESTORED_LINK], [], "missing: b'faults/other/directory'"),
        (["g", "faults/g", OTHER_LINK], [], "lost_paths="),
    ],
)
def test_copy_lacks_only_excluded_paths_and_one_named_link(
    features, source_tree, monkeypatch, omitted_paths, lost_paths, message
):
    copy_tree = omit_paths(source_tree, map(str.encode, omitted_paths))
    monkeypatch.setattr("tests.faults.features.read_tree", lambda _: copy_tree)
    with pytest.raises(AssertionError, match=message) if message else contextlib.nullcontext():
        features.check_copy("copy", source_tree, list(map(str.encode, lost_paths)))


@pytest.mark.parametrize("name", FEATURE_NAMES)
def test_unused_feature_is_reported(tmp_path, name):
    with Features([name], tmp_path, seed=1) as features, pytest.raises(AssertionError, match=name):
        features.check_coverage()


def test_plaintext_repository_is_reported(tmp_path):
    url = Repository.open(str(tmp_path / "repository"), create=True).store.url
    with Features(["encryption"], tmp_path, seed=1) as features:
        features.repository_urls.add(url)
        with pytest.raises(AssertionError, match="plaintext"):
            features.check_coverage()


@pytest.mark.parametrize("paths", [[], ["/unrelated"], [f"/{OTHER_LINK}", "/unrelated"]])
def test_verify_may_report_only_the_planted_inconsistency(features, paths):
    features.faults.inconsistent_paths = DIRECTORY_LINKS
    report = {"damaged_objects": [], "problems": [{"paths": paths}]}
    with pytest.raises(AssertionError):
        features.check_verify(subprocess.CompletedProcess([], 3, json.dumps(report), ""))


@pytest.mark.parametrize("messages", [[], [f"inconsistent at /{OTHER_LINK};"]])
def test_alert_must_name_every_path(messages):
    alerts = [{"name": "source_inconsistent", "message": message} for message in messages]
    with pytest.raises(AssertionError):
        check_inconsistency_alert({"alerts": alerts}, DIRECTORY_LINKS)


@pytest.mark.parametrize("paths", [[], ["faults/pending", "unrelated"]])
def test_only_the_planted_file_may_be_pending(paths):
    with pytest.raises(AssertionError):
        check_pending_paths({"pending_files": [{"path": path} for path in paths]}, "burst")


@pytest.mark.parametrize(
    ("changed_fids", "message"),
    [
        ({b"g": None}, "lost .b'g'"),
        ({b"faults/g": None, b"included": b"faults/g"}, "lost .b'faults/g'"),
        ({b"g": b"new", b"included": b"g"}, "only the source has .b'g'"),
    ],
)
def test_failback_must_keep_excluded_files_and_leave_no_others(
    features, source_tree, monkeypatch, changed_fids, message
):
    fids = {path: path for path in source_tree}
    readers = {
        "read_source": lambda _: {path: source_tree[path] for path in fids if fids[path]},
        "read_fids": lambda _: fids,
        "read_versions": lambda _: {path: (fid, 1) for path, fid in fids.items()},
    }
    for name, function in readers.items():
        monkeypatch.setattr(failback_checker, name, function)
    checker = failback_checker.FailbackChecker(features)
    checker.add_former_primary(None, failback_checker.read_versions(None), [])
    fids |= changed_fids
    with pytest.raises(AssertionError, match=message):
        checker.check_source(None, features.omit_excluded_paths(source_tree))


@pytest.mark.parametrize(
    ("moved_path", "is_accepted"),
    [("first/new", True), ("second/new", False), ("other/new", False), ("first/other", False)],
)
def test_file_is_moved_aside_from_where_that_pass_put_its_directory(
    features, tmp_path, monkeypatch, moved_path, is_accepted
):
    """A client renames `first` to the excluded `g`. After one pass, jobs rename it to `second`."""

    def read_fids(_cluster):
        return {path: os.lstat(root / os.fsdecode(path)).st_ino for path in read_tree(root)}

    def read_versions(_cluster):
        fids = read_fids(None)
        return {path: (fids[path], 1) for path in fids if (root / os.fsdecode(path)).is_file()}

    root, name = tmp_path / "source", "fidsync-unreplicated-1"
    for path in ("first", "other", "faults/g"):
        (root / path).mkdir(parents=True)
    monkeypatch.setattr(failback_checker, "read_source", lambda _: read_tree(root))
    monkeypatch.setattr(failback_checker, "read_fids", read_fids)
    monkeypatch.setattr(failback_checker, "read_versions", read_versions)
    monkeypatch.setattr("tests.support.failback.SimulatorClient", client_type := mock.MagicMock())
    client = client_type.return_value.__enter__.return_value
    client.read_file.return_value = json.dumps({"path": f"/{moved_path}"}).encode()
    checker, live_fids = failback_checker.FailbackChecker(features), read_fids(None)
    (root / "first").rename(root / "g")
    (root / "g/new").write_text("unreplicated")
    checker.add_former_primary(None, {}, [], live_fids)
    (root / "g").rename(root / "first")
    (root / name / "files" / moved_path).parent.mkdir(parents=True)
    (root / name / "changes-1.jsonl").touch()
    (root / "first/new").rename(root / name / "files" / moved_path)
    checker.record_moves(None)
    (root / "first").rename(root / "second")
    live_tree = features.omit_excluded_paths(omit_paths(read_tree(root), [name.encode()]))
    rejection = pytest.raises(AssertionError, match=f"wrongly moved aside: ..b'{moved_path}'")
    with contextlib.nullcontext() if is_accepted else rejection:
        checker.check_source(mock.Mock(), live_tree)
