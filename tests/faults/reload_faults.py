"""Reloads the running nodes with a changed configuration. A part of `Injector`."""

import time

from tests.faults.data_faults import choose_path_rules
from tests.faults.history import RulesChanged
from tests.faults.server_faults import ServerFaults

EXIT_TIMEOUT_SECONDS = 3


class ReloadFaults(ServerFaults):
    """A node that another fault has stopped misses the reload until the faults are healed."""

    def reload_path_rules(self, _name):
        cluster, rules = self._cluster, choose_path_rules(self._random)
        cluster.history.record_event(RulesChanged(rules["exclude"], keeps_previous=True))
        cluster.write_path_rules(rules)
        cluster.reload_nodes(cluster.list_names("sender"))
        self._undo_actions.insert(0, self._confirm_path_rules)  # It runs after all others.
        return ["configuration"]

    def remove_node(self, name):
        """Healing starts the node again, and adds it to the lists of the others."""
        cluster = self._cluster
        if len(cluster.list_names(cluster.nodes[name].role)) == 1:
            return []
        other_names = set(cluster.list_names("sender", "receiver")) - {name}
        with cluster.omit_node(name):
            cluster.reload_nodes([name])
            cluster.reload_nodes(other_names)
            deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
            while cluster.nodes[name].get_pid() and time.monotonic() < deadline:
                time.sleep(0.02)
            cluster.kill_nodes([name])
        cluster.unreloaded_names |= other_names
        return [name]

    def _confirm_path_rules(self):
        patterns, point_id = self._cluster.config.paths.exclude, self._trial.record_sync()
        self._cluster.history.record_event(RulesChanged(patterns, first_point_id=point_id))
