"""Open bugs of `fidsync reload`."""

import signal

from fidsync.repository.repository import Repository
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.support.waiting import wait_until
from tests.test_reload import find_coordinator, reload_nodes


@parametrize_trigger("misses_reload", "a sender with outdated `[paths]` can take the lease")
def test_successor_of_the_coordinator_applies_the_reloaded_paths(create_cluster, misses_reload):
    cluster = create_cluster(senders=2)
    coordinator_name = wait_until(lambda: find_coordinator(cluster))
    successor = cluster.get_node("sender1" if coordinator_name == "sender0" else "sender0")
    cluster.update_settings({"paths": {"exclude": ["/a"]}})
    if misses_reload:
        successor.send_signal(signal.SIGSTOP)
    try:
        reload_nodes(cluster, expected_exit_code=3 if misses_reload else 0)
    finally:
        successor.send_signal(signal.SIGCONT)
    cluster.kill_node(coordinator_name)
    wait_until(lambda: find_coordinator(cluster) == successor.name)
    cluster.run("sync")
    position = Repository.open(cluster.config.repository).read_manifest().position
    with check_promise():
        assert position.exclude_patterns == ["/a"]
