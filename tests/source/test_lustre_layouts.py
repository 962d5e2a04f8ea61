"""The map from changed objects to file ranges, against a model and captured attributes."""

import gzip
import io
import random
import struct
from collections import defaultdict

from fidsync.source.lustre import properties
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.send_stream import read_storage_changes
from fidsync.source.lustre.layouts import MAX_OFFSET, Layout
from fidsync.source.lustre.ranges import TrackedFile, map_object_changes
from tests.changelog.capture import CAPTURE_DIRECTORY

STALE, INITIALIZED, END_OF_FILE = 0x1, 0x10, (1 << 64) - 1
WHOLE_FILE = [(0, MAX_OFFSET)]


def encode_layout(*components, pattern=1):
    return Layout(encode_layout_value(*components, pattern=pattern))


def encode_layout_value(*components, pattern=1):
    """Each component is a mirror ID, flags, a start, an end, a stripe size and object IDs."""
    table, blobs = b"", b""
    for mirror_id, flags, start, end, unit, object_ids in components:
        blob = struct.pack("<II16xIHH", 0x0BD10BD0, pattern, unit, len(object_ids), 0)
        blob += b"".join(struct.pack("<QQ4xI", id_, 0, id_ % 2) for id_ in object_ids)
        offset = 32 + 48 * len(components) + len(blobs)
        table += struct.pack("<IIQQII16x", mirror_id << 16, flags, start, end, offset, len(blob))
        blobs += blob
    return struct.pack("<I10xH16x", 0x0BD60BD0, len(components)) + table + blobs


def read_capture(name):
    return (CAPTURE_DIRECTORY / "node" / name).read_bytes()


def test_captured_layouts():
    for name, has_data_on_mdt in {"plain": False, "composite": False, "data-on-mdt": True}.items():
        layout = Layout(read_capture(f"lov-{name}.bin"))
        assert (None in layout.list_targets()) == has_data_on_mdt
        assert set() < layout.list_targets() <= {None, "OST0000", "OST0001"}
        assert layout.find_continued_mirror(layout.compute_id()) == layout.components


def test_captured_stream_has_writes_and_the_end_of_each_object():
    stream = io.BytesIO(gzip.decompress(read_capture("send-stream.bin.gz")))
    changes = read_storage_changes(stream, NeighborFilter())
    objects = [
        item for file in changes.select_files(changes.fids).values() for item in file.values()
    ]
    assert all(intervals[0][1] == MAX_OFFSET for intervals in objects)
    assert 0 < sum(len(intervals) > 1 for intervals in objects) < len(objects)


def test_changed_bytes_equal_those_of_a_model():
    generator = random.Random(1)
    for _ in range(500):
        size, unit, count = (generator.randint(1, limit) for limit in (200, 8, 4))
        boundary, object_ids = generator.randint(1, 5) * unit, range(2, 2 + count)
        layout = encode_layout(
            (0, INITIALIZED, 0, boundary, unit, [1]),
            (0, INITIALIZED, boundary, END_OF_FILE, unit, object_ids),
        )
        intervals, changes = {}, defaultdict(lambda: {7: {}})
        for object_id in (1, *object_ids):
            start = generator.randrange(60)
            intervals[object_id] = start, generator.choice([start + 1, start + 17, MAX_OFFSET])
            changes[f"OST{object_id % 2:04}"][7][object_id] = [intervals[object_id]]
        expected, object_sizes = [], defaultdict(int)
        for offset in range(size):
            object_id = object_ids[offset // unit % count]
            location = (1, offset) if offset < boundary else (object_id, object_sizes[object_id])
            object_sizes[object_id] += 1
            if location[1] in range(*intervals[location[0]]):
                expected.append(offset)
        mapped = map_object_changes(TrackedFile(7, size, layout.components), changes)
        assert sorted(offset for interval in mapped for offset in range(*interval)) == expected


def test_file_is_read_whole_unless_its_objects_explain_the_change():
    file = TrackedFile(
        7, 100, encode_layout((0, INITIALIZED, 0, END_OF_FILE, 8, [1, 2])).components
    )
    for first, second in ({}, {}), ({7: {4: [(0, 1)]}}, {}), ({7: None}, {7: {1: [(0, 1)]}}):
        assert map_object_changes(file, {"OST0000": first, "OST0001": second}) == WHOLE_FILE


def test_layout_continues_only_with_the_same_valid_objects():
    head, tail = (1, INITIALIZED, 0, 8, 8, [1]), (1, INITIALIZED, 8, END_OF_FILE, 8, [2, 3])
    old_id = encode_layout(head, (1, 0, 8, END_OF_FILE, 8, [])).compute_id()
    assert encode_layout(head, tail).find_continued_mirror(old_id)
    assert not encode_layout((*head[:5], [9]), tail).find_continued_mirror(old_id)
    assert not encode_layout(head, tail, pattern=0x801).find_continued_mirror(old_id)

    def create_mirrors(*flags):
        return encode_layout(
            *((i, INITIALIZED | flag, 0, END_OF_FILE, 8, [i]) for i, flag in enumerate(flags, 1))
        )

    both, first, second = create_mirrors(0, 0), create_mirrors(0, STALE), create_mirrors(STALE, 0)
    assert second.find_continued_mirror(both.compute_id())[0].mirror_id == 2
    assert both.find_continued_mirror(second.compute_id())[0].mirror_id == 2
    assert not first.find_continued_mirror(second.compute_id())


def test_erasure_coding_is_encoded_as_an_unbound_pair():
    parity_flag, link_id_flag = 0x80, 1 << 30
    header_bytes, entry = 32, struct.Struct("<4xI34xHBB2x")
    mirrors = (3, INITIALIZED, 0, END_OF_FILE, 8, [0, 1]), (5, parity_flag, 0, END_OF_FILE, 8, [2])
    value = bytearray(encode_layout_value(*mirrors))
    for index, coding in enumerate([(5, 2, 0x01), (3, 2, 0x11)]):  # The other mirror, k and p.
        struct.pack_into("<HBB", value, header_bytes + index * entry.size + 42, *coding)
    encoded = properties.encode_layout(components := properties.decode_layout(bytes(value)))
    assert list(entry.iter_unpack(encoded[header_bytes:][: 2 * entry.size])) == [
        (link_id_flag, 3, 2, 1),
        (link_id_flag | parity_flag, 3, 2, 1),
    ]
    assert (
        properties.decode_layout(encoded) == components
    )  # As for the default layout of a directory.
