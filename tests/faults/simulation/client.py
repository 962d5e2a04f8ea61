"""The client of the in-memory source."""

import stat

from tests.faults import workload
from tests.faults.model import STRIPE_BYTES, Operation, is_excluded

WORKLOADS = [
    workload.DATA_ACTIONS | {"write_open_file": 2, "remove_tree": 0.5, "set_time": 1},
    workload.DATA_ACTIONS | {"create_file": 0.5, "write_large_file": 0.5, "create_link": 0.5},
    workload.NAMESPACE_ACTIONS | {"rewrite_file": 2},
    workload.NAMESPACE_ACTIONS
    | workload.ATTRIBUTE_ACTIONS
    | workload.DATA_ACTIONS
    | {"hold_file_open": 1},
]
# Many files with small changes, which overflow the budget of a window.
BURST_ACTIONS = workload.DATA_ACTIONS | {"change_many_files": 8, "create_file": 3}
LOG_RECORD_BYTES = 50_000


class MemoryClient(workload.RandomClient):
    max_entry_count = 20

    def _connect_source(self, source):
        return source

    def _send_operation(self, operation):
        return self._client.apply_operation(operation)

    def execute_operation(self, *arguments, **fields):
        operation, model = Operation(*arguments, **fields), self.model
        if operation.name in ("write", "truncate") and self._client.unavailable_servers:
            inode = model.inodes.get(operation.path) or model.open_inodes[operation.handle_id]
            if inode.fid % 2:
                return  # Its storage server is down.
        super().execute_operation(*arguments, **fields)

    def change_many_files(self):
        for _ in range(6):
            changes = [self.replace_content] * 2 + [self.append_to_file, self.rewrite_file]
            self._choose_item(changes)()

    def replace_content(self):
        path = self._choose_path(stat.S_IFREG)
        if self.model.inodes[path].data:
            self.execute_operation("truncate", path, length=0)
        length, seed = self._choose_item([100, 3000, 8192, 70_000]), self.random.randrange(2)
        self.execute_operation("write", path, length=length, value=seed)

    def move_excluded_directory(self, patterns):
        """Move one out of an excluded path, or else fill a new one there for a later call."""
        paths = [path for path in self._list_paths(stat.S_IFDIR) if is_excluded(path, patterns)]
        if paths and self.random.random() < 0.6:
            path = self._choose_item(paths)
            self.execute_operation("rename", path, self._choose_free_path(outside=path))
            return
        parents = [path for path in self._shared_directories if is_excluded(path, patterns)]
        path = f"{self._choose_item(parents + paths)}/{self.name}-{self.random.randrange(1000)}"
        if path not in self.model.inodes and path.count("/") < workload.MAX_DEPTH:
            self.create_directory(path)
            self.create_file(f"{path}/file")

    def repeat_log_writes(self):
        """Append to, truncate or overwrite a log. Each record has one of only two contents."""
        path = f"{self._choose_item(self._shared_directories)}/{self.name}-log"
        if path not in self.model.inodes:
            self.create_file(path)
        if not stat.S_ISREG((inode := self.model.inodes[path]).mode):
            return
        count = min(len(inode.data) // LOG_RECORD_BYTES, 5)
        index = self._choose_item([count, count, self.random.randint(0, count)])
        offset, value = index * LOG_RECORD_BYTES, self.random.choice([0, 0, 1])
        if self.random.random() < 0.25:
            self.execute_operation("truncate", path, length=offset)
        else:
            self.execute_operation(
                "write", path, offset=offset, length=LOG_RECORD_BYTES, value=value
            )

    def _write_data(self, handle_id):
        if self.random.random() < 0.3:
            return super()._write_data(handle_id)
        # With few ranges and contents, a write often restores an earlier version.
        offset = self._choose_item([0, 0, STRIPE_BYTES - 4096, STRIPE_BYTES + 4096])
        return self.execute_operation(
            "write", handle_id=handle_id, offset=offset, length=8192, value=self.random.randrange(2)
        )
