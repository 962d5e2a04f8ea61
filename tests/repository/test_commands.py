import msgspec
from pyroaring import BitMap64

from fidsync.repository.repository import Repository
from tests.repository.model import KEEP_NOTHING, History, Window


def test_hold_release_and_prune(create_cluster):
    cluster = create_cluster(settings={"retention": msgspec.to_builtins(KEEP_NOTHING)}, start=False)
    repository = Repository.open(cluster.config.repository, create=True)
    history = History(repository)
    history.publish_windows(4)

    expected = {"label": "audit", "point_id": 2, "partial_point_id": None, "locked_until": None}
    assert cluster.run_json("hold", "audit", "--point", 2) == expected
    assert "already holds point 2" in cluster.run("hold", "audit", expected_exit_code=2).stderr
    manifest = repository.read_manifest()
    assert "would be pruned: 2" in cluster.run("prune", "--dry-run").stdout
    assert repository.read_manifest() == manifest

    result = cluster.run_json("prune")
    assert result["point_ids"] == [1, 3]
    assert result["deleted_object_count"] > 0
    history.check_points()
    assert "was pruned" in cluster.run("hold", "late", "--point", 1, expected_exit_code=1).stderr

    cluster.run("release", "audit")
    assert "no hold" in cluster.run("release", "audit", expected_exit_code=2).stderr


def test_promote_holds_the_last_partial_point_and_the_complete_one(create_cluster):
    cluster = create_cluster(start=False)
    repository = Repository.open(cluster.config.repository, create=True)
    Window(repository).publish()
    for _ in range(2):
        Window(repository).publish(unread_fids=BitMap64([1]))
    result = cluster.run_json("promote", "--yes")
    assert (result["point_id"], result["partial_point_id"]) == (1, 3)
    assert sorted(repository.read_manifest().holds.values()) == [1, 3]
