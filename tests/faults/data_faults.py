"""The faults that concern files, objects and rules rather than nodes. A part of `Injector`."""

import shutil
import stat
import subprocess
from contextlib import suppress
from pathlib import Path

from fidsync.sim.client import SimulatorClient
from tests.faults.damage import ObjectDamager, damage_cached_file
from tests.faults.model import CHECKED_ROOT

BURST_LINK_BYTES_PER_SECOND = 1 << 20
UNREADABLE_FILE_COUNT = 8
# Clients rename and link entries between all of these. None matches the idle subtree.
PATTERNS = [
    f"{CHECKED_ROOT}/shard0",
    f"{CHECKED_ROOT}/shard1",
    f"{CHECKED_ROOT}/shard*/**/a",
    f"{CHECKED_ROOT}/shard*/*/[bc]",
    f"{CHECKED_ROOT}/shard*/*-temporary",
    f"{CHECKED_ROOT}/shard*/*-d",
]


def choose_path_rules(generator):
    return {
        "exclude": generator.sample(PATTERNS, generator.choice([0, 1, 2, 2, 3])),
        "priority": generator.sample(PATTERNS, generator.randrange(2)),
    }


class DataFaults:
    def __init__(self, trial, generator):
        self._trial = trial
        self._cluster = trial.cluster
        self._random = generator
        self._undo_actions = []  # Run after the nodes are healed.
        self.damager = ObjectDamager(trial.cluster, generator)

    def damage_one_copy(self, _name):
        return ["repository"] if self.damager.damage_one_copy() else []

    def destroy_run(self, _name):
        return ["repository"] if self.damager.damage_run(self._trial.idle_fids) else []

    def destroy_pack(self, _name):
        return ["repository"] if self.damager.damage_pack(self._trial.idle_fids) else []

    def damage_cache(self, _name):
        paths = list(Path(self._cluster.config.cache.directory).glob("*/*"))
        for path in paths:
            with suppress(FileNotFoundError):  # Receivers also delete them.
                damage_cached_file(path, self._random.choice(paths), self._random)
        return ["repository"] if paths else []

    def change_path_rules(self, _name):
        self._cluster.set_path_rules(**choose_path_rules(self._random))
        return self._cluster.list_names("sender")

    def write_burst(self, _name):
        original_rate = self._cluster.get_link_settings().bytes_per_second
        self._undo_actions.append(lambda: self._cluster.set_link(bytes_per_second=original_rate))
        self._cluster.set_link(bytes_per_second=BURST_LINK_BYTES_PER_SECOND)
        with (client := self._get_client("burster")).action_lock:
            client.write_large_file()
        return ["files"]

    def make_files_unreadable(self, _name):
        with self._trial.pause_clients():
            fids = [
                inode.fid
                for name, client in self._trial.clients.items()
                for inode in [*client.model.inodes.values(), *client.model.open_inodes.values()]
                if stat.S_ISREG(inode.mode) and name in ("logger", "rewriter", "burster")
            ]
        fids = self._random.sample(fids, min(len(fids), UNREADABLE_FILE_COUNT))

        def set_unreadable(is_unreadable):
            with SimulatorClient(self._trial.config, timeout_seconds=60) as client:
                client.run_tasks(client.fids.set_unreadable(fid, is_unreadable) for fid in fids)

        self._undo_actions.append(lambda: set_unreadable(False))
        set_unreadable(True)
        return ["files"] if fids else []

    def restore_shard_disk(self, name):
        """Lose the record of an unlink whose name was on another shard, and stays removed."""
        cluster, client = self._cluster, self._get_client("unlinker")
        shard_index, directories = int(name.removeprefix("mds")), self._trial.shared_directories
        shard_index %= len(directories)  # An added shard has no shared directory.
        name = f"mds{shard_index}"
        path = f"{directories[shard_index - 1]}/unlinker-file"
        with client.action_lock:
            client.execute_operation(
                "rename", client.create_file(f"{directories[shard_index]}/unlinker-file"), path
            )
        cluster.update_senders()
        self._trial.wait_for_window()
        directory, copy_directory = cluster.nodes[name].data_directory, cluster.directory / "copy"
        with self._trial.pause_clients():
            # Without senders, no cut follows the copy.
            cluster.kill_nodes([*cluster.list_names("sender"), name])
            shutil.copytree(directory, copy_directory)
            cluster.start_nodes(name)
            client.execute_operation("unlink", path)
            cluster.kill_nodes([name])
            subprocess.run(["find", directory, "-mindepth", "1", "-delete"], check=True)
            shutil.copytree(copy_directory, directory, dirs_exist_ok=True)
            subprocess.run(["sync", directory, *directory.rglob("*")], check=True)
            shutil.rmtree(copy_directory)
        return [name, *cluster.list_names("sender")]

    def _get_client(self, name):
        trial = self._trial
        return trial.clients.get(name) or trial.create_client(name, trial.shared_directories)
