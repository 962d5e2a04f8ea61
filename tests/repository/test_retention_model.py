"""Random histories, pruned and compacted, keep the last exact version of each pending path."""

import os
import random
import stat

import pytest
from msgspec.structs import replace

from fidsync.repository.retention import policy
from fidsync.repository.retention.policy import prune_points
from tests.recovery.model import Model
from tests.repository.model import KEEP_NOTHING, create_maintenance
from tests.repository.test_retention_of_pending_paths import defer_write, list_point_ids

DIRECTORY_PATHS = ["a", "b", "a/d", "b/d"]
FILE_PATHS = [f"{parent}/{name}" for parent in DIRECTORY_PATHS for name in "xy"]
ACTION_WEIGHTS = {
    "replace": 4,
    "write": 3,
    "defer": 4,
    "replicate": 2,
    "rename": 2,
    "link": 2,
    "unlink": 1,
    "exchange": 2,
    "toggle_listing": 1,
}


def change_tree(model, generator):
    path, other_path = generator.sample(FILE_PATHS, 2)
    fid = model.entries.get(model.get_key(path))
    [action] = generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values())
    match action if fid else "replace":
        case "replace":
            fid = model.add_file(path, b"data")
            model.pending |= {fid: 4} if generator.random() < 0.6 else {}
        case "write":
            defer_write(model, path)
            del model.pending[fid]
        case "defer":
            defer_write(model, path)
        case "replicate":
            model.pending.pop(fid, None)
        case "rename":
            model.rename(path, other_path)
        case "link":
            model.link(path, other_path)
        case "unlink":
            model.unlink(path)
        case "exchange":
            first, second = generator.choice([DIRECTORY_PATHS[:2], DIRECTORY_PATHS[2:]])
            for old_path, new_path in [(first, "moved"), (second, first), ("moved", second)]:
                model.rename(old_path, new_path)
        case "toggle_listing":
            fid = model.resolve_path(generator.choice(DIRECTORY_PATHS))
            if model.pending.pop(fid, None) is None and generator.random() < 0.5:
                model.pending[fid] = 0
    model.pending = {f: n for f, n in model.pending.items() if f in model.entries.values()}


def update_versions(model, point_id, last_versions):
    """`last_versions` has the content and its points by path, by entry key and by FID."""
    present_keys = set()
    for path, fid in model.list_paths().items():
        if not stat.S_ISREG(model.nodes[fid].mode):
            continue
        names = path.split(b"/")
        path_fids = {model.resolve_path(b"/".join(names[: i + 1])) for i in range(len(names))}
        content = fid, model.nodes[fid].size
        for key in (path, model.get_key(path), fid):
            present_keys.add(key)
            if fid in model.pending:
                continue
            if key == path and path_fids & model.pending.keys():
                last_versions.pop(key, None)  # It is superseded, but an ancestor is unlistable.
                continue
            if last_versions.get(key, [None])[0] != content:
                last_versions[key] = content, set()
            last_versions[key][1].add(point_id)
    return {key: version for key, version in last_versions.items() if key in present_keys}


@pytest.mark.parametrize("seed", range(int(os.environ.get("RETENTION_SEED_COUNT", 3))))
def test_last_versions_stay(repository, small_limits, monkeypatch, seed):
    monkeypatch.setattr(policy, "_MIN_PARTIAL_POINT_COUNT", 0)
    model, generator = Model(repository), random.Random(seed)
    maintenance, last_versions = create_maintenance(repository), {}
    for path in DIRECTORY_PATHS:
        model.add_directory(path)
    model.publish()
    burst_fid = model.add_file("burst", b"data")
    for _ in range(30):
        for _ in range(generator.choice([1, 2, 4])):
            change_tree(model, generator)
        model.pending[burst_fid] = 4
        point_id = model.publish()
        last_versions = update_versions(model, point_id, last_versions)
        if generator.random() < 0.5:
            # Held points stand for those that are too recent to expire.
            recent_ids = list_point_ids(repository)[-generator.choice([1, 1, 3, 6]) :]
            holds = {f"recent:through-{point_id}": recent_ids[0]}
            repository.chain.commit(lambda manifest, holds=holds: replace(manifest, holds=holds))
            prune_points(repository, KEEP_NOTHING)
            for _ in range(generator.choice([0, 2, 6])):
                maintenance.compact_once()
            retained_ids = set(list_point_ids(repository))
            assert retained_ids.issuperset(recent_ids)
            pending_keys = {
                key
                for path, fid in model.list_paths().items()
                if fid in model.pending
                for key in (path, model.get_key(path), fid)
            }
            lost_keys = {key for key, (_, ids) in last_versions.items() if not ids & retained_ids}
            assert not lost_keys & pending_keys
