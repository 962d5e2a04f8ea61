"""The filter of unchanged objects, on streams that a model of an OST's dnodes generates."""

import io
import random
import struct
from dataclasses import dataclass, replace

import pytest

from fidsync.changelog.fid import pack_fid
from fidsync.source.lustre.agent import neighbors
from fidsync.source.lustre.agent.neighbors import TIME_MARGIN_SECONDS, NeighborFilter
from fidsync.source.lustre.agent.send_stream import read_data_on_mdt_changes, read_storage_changes
from fidsync.source.lustre.layouts import DATA_ON_MDT_HEADERS

SEQUENCE, START_TIME, UNLIMITED = 0x200000400, 1_800_000_000, 2**64 - 1
BLOCK_SIZE = 32


@dataclass(frozen=True)
class Dnode:
    version: int | None
    ctime: int = START_TIME - 10 * TIME_MARGIN_SECONDS
    size: int = 4096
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
    bonus = struct.pack("<IH2xQQ72xQ64x", 0x2F505A, 1 << 10, 0o100666, dnode.size, dnode.ctime)
    spill_block = encode_xattrs(xattrs).ljust(512, b"\0")
    if dnode.has_obsolete_list:
        bonus, spill_block = bonus + spill_block, bytes(512)
    records = struct.pack("<I4xQI8xI3xB276x", 1, number, 19, len(bonus), 4) + bonus
    records += struct.pack("<I4xQQQ280x", 4, number, dnode.size, UNLIMITED)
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


def test_scattered_changes_report_no_neighbor():
    target = Target(3200).settle_versions()
    for number in range(0, 3000, 100):
        target.write_data(number)
        del target.dnodes[number + 50]
    assert target.take_cut() == set(range(0, 3000, 100))
    assert target.object_count == 60 * BLOCK_SIZE - 30


@pytest.mark.parametrize(
    "fields",
    [
        {"size": 0, "ctime": 5},  # A truncation by a client whose clock is wrong.
        {"version": 1, "ctime": START_TIME - TIME_MARGIN_SECONDS // 2},  # Only the times.
        {"version": 1, "ctime": 5, "write_count": 1},
        {"version": 1, "ctime": 5, "hole_count": 1},
        {"version": None, "ctime": 5},
        {"version": 1, "ctime": 5, "has_obsolete_list": True},
    ],
    ids=str,
)
def test_one_sign_of_a_change_suffices(fields):
    target = Target(64).settle_versions()
    target.change_dnode(0, **fields)
    assert target.take_cut() == {0}


def test_snapshot_can_lack_a_lower_version_than_its_highest():
    target = Target(64).settle_versions()
    delayed_version = target.version = target.version + 1
    target.write_data(63)
    target.take_cut()
    target.change_dnode(0, version=delayed_version, size=0, ctime=5)
    assert target.take_cut() == {0}


def test_stream_from_an_unknown_base_is_not_filtered():
    target = Target(64).settle_versions()
    target.write_data(0)
    assert target.take_cut(base_index=0) == set(range(64))


@pytest.mark.parametrize("seed", range(10))
def test_no_change_is_dropped(seed, monkeypatch):
    monkeypatch.setattr(neighbors, "_MAX_DIGEST_COUNT", 100)
    monkeypatch.setattr(neighbors, "_RETAINED_DIGEST_COUNT", 80)
    generator, target = random.Random(seed), Target(320)
    base_index = dropped_count = 0
    for _ in range(60):
        for number in generator.sample(list(target.dnodes), 4):
            dnode, kind = target.dnodes[number], generator.randrange(4)
            if kind == 0:
                target.write_data(number)
            elif kind == 1:
                target.change_dnode(number, size=generator.randrange(3), ctime=5)
            elif kind == 2:
                ctime = target.time - generator.randrange(3)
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
        target.time += generator.choice([0, 0, 2 * TIME_MARGIN_SECONDS])
    assert dropped_count


@pytest.mark.parametrize(
    ("layout", "is_reported"),
    [(DATA_ON_MDT_HEADERS[0], True), (b"on an OST", False), (b"", True)],
    ids=["data-on-mdt", "plain", "displaced"],
)
def test_truncation_on_an_mdt_is_reported_if_the_inode_may_have_data(layout, is_reported):
    target = Target(64, read_data_on_mdt_changes, layout=layout).settle_versions()
    target.change_dnode(0, size=0)
    assert target.take_cut() == ({0} if is_reported else set())
