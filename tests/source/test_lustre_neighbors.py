"""The filter of unchanged objects, on streams that a model of an OST's dnodes generates."""

import io
import random
import stat
import struct
from dataclasses import dataclass, replace

import pytest

from fidsync.changelog.fid import pack_fid
from fidsync.source.lustre.agent import neighbors
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.send_stream import read_data_on_mdt_changes, read_storage_changes
from fidsync.source.lustre.layouts import DATA_ON_MDT_HEADERS

SEQUENCE, START_TIME, UNLIMITED = 0x200000400, 1_800_000_000, 2**64 - 1
BLOCK_SIZE = 32


@dataclass(frozen=True)
class Dnode:
    version: int | None
    ctime: int = START_TIME - 10**6
    mode: int = stat.S_IFREG | 0o666
    size: int = 4096
    sparse_tail_bytes: int = 0  # Between its last block and `size`.
    write_count: int = 0
    hole_count: int = 0
    layout: bytes = b""  # On an MDT.
    has_obsolete_list: bool = False  # Its spill block has other attributes than the list.


def encode_xattrs(xattrs):
    pairs = b""
    for name, value in xattrs.items():
        body = name + bytes(-len(name) % 4) + struct.pack(">II", 10, len(value))
        body += value + bytes(-len(value) % 4)
        pairs += struct.pack(">III", 12 + len(body), 0, len(name)) + body
    return struct.pack(">BB2xII", 1, 1, 0, 1) + pairs + bytes(8)


def encode_object(number, dnode, base):
    fid = struct.pack("<QI4x", SEQUENCE, number + 1)
    xattrs = {b"trusted.lma": bytes(8) + fid, b"trusted.fid": fid}
    xattrs |= {b"trusted.version": dnode.version.to_bytes(8, "little")} if dnode.version else {}
    xattrs |= {b"trusted.lov": dnode.layout} if dnode.layout else {}
    bonus = struct.pack("<IH2xQQ72xQ64x", 0x2F505A, 1 << 10, dnode.mode, dnode.size, dnode.ctime)
    spill_block = encode_xattrs(xattrs).ljust(512, b"\0")
    if dnode.has_obsolete_list:
        bonus, spill_block = bonus + spill_block, bytes(512)
    records = struct.pack("<I4xQI8xI3xB276x", 1, number, 19, len(bonus), 4) + bonus
    end_offset = dnode.size - dnode.sparse_tail_bytes
    records += struct.pack("<I4xQQQ280x", 4, number, end_offset, UNLIMITED)
    records += struct.pack("<I4xQQ288x", 7, number, 512) + spill_block
    if dnode.hole_count != base.hole_count:
        records += struct.pack("<I4xQQQ280x", 4, number, 0, UNLIMITED)
    if dnode.write_count != base.write_count:
        records += struct.pack("<I4xQ8xQQ272x", 3, number, 0, 512) + bytes(512)
    return records


class Target:
    def __init__(self, count, parse_stream=read_storage_changes, **fields):
        self.dnodes = {number: Dnode(number + 1, **fields) for number in range(count)}
        self.version, self.time = count, START_TIME
        self.filter, self._parse_stream = NeighborFilter(), parse_stream
        self.snapshots = [dict(self.dnodes)]
        self.object_count = 0  # In the last stream.

    def change_dnode(self, number, **fields):
        self.version += 1
        fields = {"version": self.version, "ctime": self.time} | fields
        self.dnodes[number] = replace(self.dnodes[number], **fields)

    def write_data(self, number):
        self.change_dnode(number, write_count=self.dnodes[number].write_count + 1)

    def take_cut(self, base_index=-1):
        """Return the numbers of the reported objects."""
        base_index %= len(self.snapshots)
        base, self.time = self.snapshots[base_index], self.time + 100
        self.snapshots.append(dict(self.dnodes))
        blocks = {n // BLOCK_SIZE for n in base if base[n] != self.dnodes.get(n)}
        numbers = [number for number in self.dnodes if number // BLOCK_SIZE in blocks]
        guids, self.object_count = (len(self.snapshots), base_index + 1), len(numbers)
        stream = struct.pack("<IIQ8xQ8xQQ256x", 0, 0, 0x2F5BACBAC, self.time, *guids)
        stream += b"".join(encode_object(n, self.dnodes[n], base[n]) for n in numbers)
        changes = self._parse_stream(io.BytesIO(stream + struct.pack("<I308x", 5)), self.filter)
        assert changes.is_complete
        return {fid - pack_fid(SEQUENCE, 1) for fid in changes.fids}

    def settle_versions(self):
        for _ in range(2):
            self.write_data(max(self.dnodes))
            self.take_cut()
        return self


def create_metadata_target(count):
    return Target(count, read_data_on_mdt_changes, layout=DATA_ON_MDT_HEADERS[0])


def change_scattered_objects(target, offset):
    """Return the numbers of the written objects."""
    for number in (numbers := range(offset, 3000, 4 * BLOCK_SIZE)):
        target.write_data(number)
        del target.dnodes[number + 2 * BLOCK_SIZE]
    return set(numbers)


def test_ost_reports_each_neighbor_only_once():
    target = Target(3200)
    change_scattered_objects(target, 0)
    assert len(target.take_cut()) == target.object_count
    for offset in range(1, 4):
        assert change_scattered_objects(target, offset) == target.take_cut()
        assert target.object_count == 24 * (63 - offset)


def test_mdt_reports_no_neighbor_with_an_old_version():
    target = create_metadata_target(3200).settle_versions()
    assert change_scattered_objects(target, 0) == target.take_cut()
    assert target.object_count == 24 * 63


@pytest.mark.parametrize("number", [0, 62], ids=["new to the filter", "in an earlier stream"])
def test_change_of_only_the_times_is_reported_whatever_the_clock(number):
    target = Target(64).settle_versions()
    target.change_dnode(number, version=target.dnodes[number].version, ctime=5)
    assert number in target.take_cut()


@pytest.mark.parametrize("number", [0, 62], ids=["new to the filter", "in an earlier stream"])
@pytest.mark.parametrize(
    "fields",
    [
        {"size": 0},
        {"version": 1, "write_count": 1},
        {"version": 1, "hole_count": 1},
        {"version": None},
        {"version": 1, "has_obsolete_list": True},
    ],
    ids=str,
)
def test_one_sign_of_a_change_suffices(number, fields):
    target = create_metadata_target(64).settle_versions()
    target.change_dnode(number, ctime=5, **fields)
    assert target.take_cut() == {number}


def test_truncation_and_extension_with_equal_attributes_are_reported():
    """Many attributes displace the version from the spill block, and times have whole seconds."""
    target = create_metadata_target(64)
    target.change_dnode(0, version=None)
    target.take_cut()
    target.dnodes[0] = replace(target.dnodes[0], sparse_tail_bytes=2048)
    assert target.take_cut() == {0}


def test_snapshot_can_lack_a_lower_version_than_its_highest():
    target = create_metadata_target(64).settle_versions()
    delayed_version = target.version = target.version + 1
    target.write_data(63)
    target.take_cut()
    target.change_dnode(0, version=delayed_version, size=0, ctime=5)
    assert target.take_cut() == {0}


@pytest.mark.parametrize("create_target", [Target, create_metadata_target])
def test_stream_from_an_unknown_base_is_not_filtered(create_target):
    target = create_target(64).settle_versions()
    target.write_data(0)
    assert target.take_cut(base_index=0) == set(range(64))


def test_unpublished_cut_leaves_the_digests_of_its_base():
    target = Target(64).settle_versions()
    target.change_dnode(62, size=0)
    assert target.take_cut() == target.take_cut(base_index=-2) == {62}


@pytest.mark.parametrize("create_target", [Target, create_metadata_target])
@pytest.mark.parametrize("seed", range(10))
def test_no_change_is_dropped(seed, create_target, monkeypatch):
    monkeypatch.setattr(neighbors, "_DIGESTS_PER_PAGE", 8)
    monkeypatch.setattr(neighbors, "_MAX_PAGE_COUNT", 30)
    generator, target = random.Random(seed), create_target(320)
    base_index = dropped_count = 0
    for _ in range(60):
        for number in generator.sample(list(target.dnodes), 4):
            dnode, kind = target.dnodes[number], generator.randrange(4)
            if kind == 0:
                target.write_data(number)
            elif kind == 1:
                target.change_dnode(number, size=generator.randrange(3), ctime=5)
            elif kind == 2 and create_target is Target:  # An MDT logs a change of times.
                ctime = generator.choice([5, target.time]) + generator.randrange(3)
                target.change_dnode(number, version=dnode.version, ctime=ctime)
            else:
                del target.dnodes[number]
        if generator.random() < 0.05:
            target.filter = NeighborFilter()  # The agent restarts.
        base, reported = target.snapshots[base_index], target.take_cut(base_index)
        assert all(dnode == base[n] for n, dnode in target.dnodes.items() if n not in reported)
        dropped_count += target.object_count - len(reported)
        if generator.random() < 0.7:  # The cut is published.
            base_index = len(target.snapshots) - 1
    assert dropped_count


@pytest.mark.parametrize("create_target", [Target, create_metadata_target])
@pytest.mark.parametrize("max_page_count", [1, 5, 100])
@pytest.mark.parametrize("seed", range(3))
def test_return_to_an_earlier_state_is_reported(seed, max_page_count, create_target, monkeypatch):
    """Each object has only three states, so a stale digest would soon match again."""
    monkeypatch.setattr(neighbors, "_DIGESTS_PER_PAGE", 8)
    monkeypatch.setattr(neighbors, "_MAX_PAGE_COUNT", max_page_count)
    generator, target, base_index = random.Random(seed), create_target(0), 0
    target.dnodes = dict.fromkeys(range(96), Dnode(None, layout=DATA_ON_MDT_HEADERS[0]))
    target.snapshots = [dict(target.dnodes)]
    for _ in range(60):
        for number in generator.sample(range(0, 96, 12), 2):
            target.dnodes[number] = replace(target.dnodes[number], size=generator.randrange(3))
        base, reported = target.snapshots[base_index], target.take_cut(base_index)
        assert all(dnode == base[n] for n, dnode in target.dnodes.items() if n not in reported)
        if generator.random() < 0.7:  # The cut is published.
            base_index = len(target.snapshots) - 1


@pytest.mark.parametrize(
    ("layout", "is_reported"),
    [(DATA_ON_MDT_HEADERS[0], True), (b"on an OST", False), (b"", True)],
    ids=["data-on-mdt", "plain", "displaced"],
)
def test_truncation_on_an_mdt_is_reported_if_the_inode_may_have_data(layout, is_reported):
    target = Target(64, read_data_on_mdt_changes, layout=layout).settle_versions()
    target.change_dnode(0, size=0)
    assert target.take_cut() == ({0} if is_reported else set())


@pytest.mark.parametrize(
    "fields", [{"mode": stat.S_IFLNK | 0o777, "write_count": 1}, {}], ids=["symlink", "file"]
)
def test_version_of_a_migrated_inode_hides_no_truncation(fields):
    """A migration copies the version, which is a transaction number of another MDT."""
    target = create_metadata_target(96).settle_versions()
    target.change_dnode(40, version=10**9, **fields)
    target.settle_versions()
    target.change_dnode(0, size=0, ctime=5)
    assert target.take_cut() == {0}
