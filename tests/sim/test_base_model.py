"""Random operations on base files and ordinary ones, against a model in dictionaries."""

import copy
import errno
import random
import stat
from collections import Counter
from dataclasses import dataclass, field

import msgspec
import polars as pl
import pytest
from blake3 import blake3
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.fid import ROOT_FID
from fidsync.sim import database
from fidsync.sim.base import namespace, overlay
from fidsync.sim.client.tree import read_all_files
from fidsync.sim.layout import STRIPE_BYTES
from fidsync.sim.metadata import reader
from tests.sim.file_system import read_entries, take_cut


@dataclass
class ModelInode:
    mode: int
    data: bytes = b""
    xattrs: dict = field(default_factory=dict)
    symlink_target: bytes | None = None


class Model:
    """It starts as a copy of the tree, and shares no code with the servers."""

    def __init__(self, client):
        self.inodes, self.entries, fids_by_path = {}, {}, {}
        for path, attributes, data in read_all_files(client):
            fid = fids_by_path[path] = attributes.fid
            self.inodes[fid] = ModelInode(
                attributes.mode, data, attributes.xattrs, attributes.symlink_target
            )
            if path:
                parent_path, _, name = path.rpartition(b"/")
                self.entries[fids_by_path[parent_path], name] = fid

    def list_rows(self):
        return sorted((*key, fid) for key, fid in self.entries.items())

    def list_fids(self, file_type):
        return [fid for fid, inode in self.inodes.items() if stat.S_IFMT(inode.mode) == file_type]

    def list_directory(self, fid):
        return {name: child for (parent, name), child in self.entries.items() if parent == fid}

    def count_links(self):
        counts = Counter([ROOT_FID, *self.entries.values(), *self.list_fids(stat.S_IFDIR)])
        counts.update(key[0] for key, fid in self.entries.items() if self.is_directory(fid))
        return counts

    def is_directory(self, fid):
        return stat.S_ISDIR(self.inodes[fid].mode)

    def is_below(self, fid, ancestor_fid):
        parent_fids = {child: parent for (parent, _), child in self.entries.items()}
        while fid not in (ROOT_FID, ancestor_fid):
            fid = parent_fids[fid]
        return fid == ancestor_fid

    def remove_entry(self, key):
        if (fid := self.entries.pop(key)) not in self.entries.values():
            del self.inodes[fid]


class RandomClient:
    """Applies each operation to the file system and to the model."""

    def __init__(self, client, seed):
        self.model = Model(client)
        self.known_fids = BitMap64(self.model.inodes)
        self._random = random.Random(seed)
        self._api, self._run_task = client.fids, client.run_task
        self._base_keys = list(self.model.entries)
        # Most operations go to these, so that they meet the effects of earlier ones.
        link_counts = self.model.count_links()
        self._busy_fids = {
            fid for fid in self.model.list_fids(stat.S_IFREG) if link_counts[fid] > 1
        } | set(self.model.list_fids(stat.S_IFLNK))
        self._removed_keys = []

    def apply_random_operation(self):
        operations = [self._rename, self._unlink, self._link, self._write] * 3
        operations += [self._create, self._truncate, self._set_attributes, self._remove_directory]
        self._random.choice([*operations, self._rename_directory])()

    def _choose_entry(self, predicate):
        items = [item for item in self.model.entries.items() if predicate(item[1])]
        busy_items = [item for item in items if item[1] in self._busy_fids]
        key, fid = self._random.choice(self._random.choice([items, busy_items or items]))
        self._busy_fids.add(fid)
        return key, fid

    def _choose_file(self):
        return self._choose_entry(lambda fid: not self.model.is_directory(fid))

    def _choose_regular_fid(self):
        return self._choose_entry(lambda fid: stat.S_ISREG(self.model.inodes[fid].mode))[1]

    def _choose_target(self):
        """Return a new name, one of the base, or one that was removed."""
        parent_fid = self._random.choice(self.model.list_fids(stat.S_IFDIR))
        new_key = parent_fid, b"new-%d" % self._random.randrange(3)
        keys = self._random.choice([[new_key], self._base_keys, self._removed_keys or [new_key]])
        key = self._random.choice(keys)
        return key if key[0] in self.model.inodes else new_key

    def _try_task(self, task, error_number):
        """Return whether the task succeeded, which it must unless `error_number` is set."""
        if not error_number:
            self._run_task(task)
            return True
        with pytest.raises(OSError, match=rf"Errno {error_number}\]"):
            self._run_task(task)
        return False

    def _remove_entry(self, key):
        self.model.remove_entry(key)
        self._removed_keys.append(key)

    def _create(self):
        key, is_directory = self._choose_target(), self._random.random() < 0.3
        task = self._api.mkdir(*key) if is_directory else self._api.create_file(*key, b"new")
        if self._try_task(task, key in self.model.entries and errno.EEXIST):
            fid = self.model.entries[key] = self._run_task(self._api.lookup(*key))
            assert fid not in self.known_fids
            self.known_fids.add(fid)
            self._busy_fids.add(fid)
            self.model.inodes[fid] = ModelInode(
                *([stat.S_IFDIR | 0o755] if is_directory else [stat.S_IFREG | 0o644, b"new"])
            )

    def _link(self):
        (_, fid), key = self._choose_file(), self._choose_target()
        if self._try_task(self._api.link(fid, *key), key in self.model.entries and errno.EEXIST):
            self.model.entries[key] = fid

    def _unlink(self):
        key, _ = self._choose_file()
        self._run_task(self._api.unlink(*key))
        self._remove_entry(key)
        assert not self._run_task(self._api.find_entry(*key))

    def _rename(self):
        (key, fid), new_key = self._choose_file(), self._choose_target()
        replaced_fid = self.model.entries.get(new_key)
        if replaced_fid and self.model.is_directory(replaced_fid):
            return
        self._run_task(self._api.rename(*key, *new_key))
        if replaced_fid != fid:
            if replaced_fid:
                self._remove_entry(new_key)
            self.model.entries[new_key] = fid
            self._remove_entry(key)

    def _rename_directory(self):
        (key, fid), new_key = self._choose_entry(self.model.is_directory), self._choose_target()
        error_number = self.model.is_below(new_key[0], fid) and errno.EINVAL
        is_unused = new_key not in self.model.entries
        if is_unused and self._try_task(self._api.rename(*key, *new_key), error_number):
            self.model.entries[new_key] = fid
            self._remove_entry(key)

    def _remove_directory(self):
        key, fid = self._choose_entry(self.model.is_directory)
        children = self.model.list_directory(fid)
        assert self._run_task(self._api.listdir(fid)) == children
        for name, child_fid in list(children.items())[:8]:
            self._try_task(self._api.rmdir(*key), errno.ENOTEMPTY)
            if not self.model.is_directory(child_fid):
                self._run_task(self._api.unlink(fid, name))
                self._remove_entry((fid, name))
        error_number = self.model.list_directory(fid) and errno.ENOTEMPTY
        if self._try_task(self._api.rmdir(*key), error_number):
            self._remove_entry(key)

    def _choose_offset(self):
        return self._random.randrange(120) + (self._random.random() < 0.05) * STRIPE_BYTES

    def _write(self):
        inode = self.model.inodes[fid := self._choose_regular_fid()]
        offset, data = self._choose_offset(), self._random.randbytes(self._random.randint(1, 40))
        self._run_task(self._api.write_file(fid, offset, data))
        inode.data = (
            inode.data[:offset].ljust(offset, b"\0") + data + inode.data[offset + len(data) :]
        )

    def _truncate(self):
        inode, size = self.model.inodes[fid := self._choose_regular_fid()], self._choose_offset()
        self._run_task(self._api.truncate(fid, size))
        inode.data = inode.data[:size].ljust(size, b"\0")

    def _set_attributes(self):
        inode = self.model.inodes[fid := self._choose_regular_fid()]
        permissions, value = self._random.getrandbits(9), self._random.randbytes(4)
        self._run_task(self._api.set_attributes(fid, mode=permissions))
        self._run_task(self._api.setxattr(fid, b"user.test", value))
        inode.mode, inode.xattrs = stat.S_IFREG | permissions, inode.xattrs | {b"user.test": value}


def check_snapshot(snapshot, model, fids):
    """`fids` includes those of deleted and of later files."""
    expected_rows, link_counts = model.list_rows(), model.count_links()
    assert sorted(read_entries(snapshot)) == expected_rows
    assert sorted(pl.concat(snapshot.list_directories(fids)).rows()) == expected_rows
    assert sorted(snapshot.list_links(fids).rows()) == expected_rows
    inodes = snapshot.read_inodes(fids)
    assert inodes["fid"].to_list() == sorted(model.inodes)
    for row in inodes.iter_rows(named=True):
        expected = model.inodes[row["fid"]]
        xattrs = msgspec.msgpack.decode(row["xattrs"]) if row["xattrs"] else {}
        assert ModelInode(row["mode"], expected.data, xattrs, row["symlink_target"]) == expected
        assert row["link_count"] == link_counts[row["fid"]]
        assert row["size"] == len(expected.data) or not stat.S_ISREG(row["mode"])

    contents = {fid: model.inodes[fid].data for fid in model.list_fids(stat.S_IFREG)}
    for offset, extra_length in [(0, 0), (0, -5), (0, 5), (7, 0)]:
        ranges = [(fid, offset, max(1, len(data) + extra_length)) for fid, data in contents.items()]
        expected = b"".join(contents[fid][offset:][:n].ljust(n, b"\0") for fid, _, n in ranges)
        assert snapshot.read_data(pl.DataFrame(ranges, RANGE_SCHEMA, orient="row")) == expected
    tails = pl.DataFrame({"fid": list(contents)[::10]}).with_columns(
        offset=0, length=50, prefix_length=20
    )
    parts = (contents[fid][:n].ljust(n, b"\0") for fid in tails["fid"] for n in (20, 50))
    assert snapshot.hash_tails(tails) == b"".join(blake3(part).digest() for part in parts)
    holes = {fid: bytes(len(data)) for fid, data in contents.items()}
    assert copy_ranges(contents, holes, snapshot.list_extents(fids)) == contents
    return inodes


def copy_ranges(contents, old_contents, ranges):
    """Return `old_contents` at the sizes of `contents`, with the `ranges` copied from that."""
    copies = {
        fid: bytearray(data[: len(contents[fid])].ljust(len(contents[fid]), b"\0"))
        for fid, data in old_contents.items()
    }
    for fid, offset, length in ranges.rows():
        if fid in copies:
            copies[fid][offset : offset + length] = contents[fid][offset : offset + length]
    return copies


@dataclass
class Cut:
    name: str
    model: Model
    cursor: bytes
    inodes: pl.DataFrame


def check_changes(snapshot, model, previous, written_fids):
    old_model, changed_fids = previous.model, snapshot.list_changed_inodes(previous.cursor)
    for fid, inode in model.inodes.items():
        old = old_model.inodes.get(fid)
        if not old or (old.mode, old.xattrs) != (inode.mode, inode.xattrs):
            assert fid in changed_fids
        assert fid in written_fids or inode.data == (old.data if old else b"")
    for parent_fid, _, fid in set(model.list_rows()) ^ set(old_model.list_rows()):
        assert {parent_fid, fid} & model.inodes.keys() <= set(changed_fids)
    assert set(changed_fids) <= model.inodes.keys()
    assert len(changed_fids | written_fids) < len(model.inodes) / 4

    fids = set(model.list_fids(stat.S_IFREG)) & old_model.inodes.keys()
    ranges = snapshot.list_changed_ranges(previous.inodes.filter(pl.col("fid").is_in(fids)))
    contents, old_contents = ({fid: m.inodes[fid].data for fid in fids} for m in (model, old_model))
    assert copy_ranges(contents, old_contents, ranges) == contents
    assert set(ranges["fid"]) <= set(written_fids)


@pytest.mark.parametrize(("seed", "shard_count"), [(0, 3), (1, 1)])
def test_random_operations_match_model(create_file_system, monkeypatch, seed, shard_count):
    monkeypatch.setattr(database, "MIN_CHECKPOINT_INTERVAL_ROWS", 50)
    monkeypatch.setattr(reader, "ENTRIES_PER_PAGE", 500)
    for module in (overlay, namespace):
        monkeypatch.setattr(module, "ROWS_PER_CHUNK", 150)
    file_system = create_file_system(shard_count, 2, base_files=2000)
    source, client, cuts = file_system.source, RandomClient(file_system.client, seed), []
    for round_index in range(5):
        for _ in range(100 if round_index else 10 * seed):
            client.apply_random_operation()
        name, _ = take_cut(source)
        changes = source.list_unlogged_changes(cuts[-1].cursor if cuts else None, name)
        snapshot, model = source.open_snapshot(name), copy.deepcopy(client.model)
        if round_index % 2 == 0:
            file_system.restart_servers()
            source.close()
        inodes = check_snapshot(snapshot, model, client.known_fids)
        if cuts:
            check_changes(snapshot, model, cuts[-1], changes.fids)
        assert source.count_inodes() == len(model.inodes)
        cuts.append(Cut(name, model, changes.cursor, inodes))

    for cut in cuts:
        inodes = check_snapshot(source.open_snapshot(cut.name), cut.model, client.known_fids)
        assert inodes.equals(cut.inodes)
    live_model = Model(file_system.client)
    assert (live_model.inodes, live_model.entries) == (client.model.inodes, client.model.entries)
