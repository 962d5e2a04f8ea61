"""Maps the changes of storage objects to ranges of their files."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.errors import UnreachableError
from fidsync.source.lustre import messages
from fidsync.source.lustre.layouts import MAX_OFFSET, Interval, Layout, Mirror
from fidsync.source.lustre.messages import ByteRange, ObjectChanges
from fidsync.source.lustre.routing import Router


class TrackedFile(NamedTuple):
    fid: int
    size: int
    mirror: Mirror


def list_file_changes(
    router: Router, snapshot_name: str, files: list[TrackedFile]
) -> Iterator[ByteRange]:
    """Ask the targets of `files` what changed since the previous cut."""
    fids: dict[str, BitMap64] = defaultdict(BitMap64)
    objects: dict[str | None, list[tuple[int, int, int]]] = defaultdict(list)
    for file in files:
        for item in (item for component in file.mirror for item in component.objects):
            objects[item.target].append((file.fid, item.sequence, item.object_id))
            for name in [item.target] if item.target else router.metadata_targets:
                fids[name].add(file.fid)

    def list_object_changes(target: str) -> ObjectChanges:
        try:
            request = messages.ListObjectChanges(
                target, snapshot_name, fids[target], objects[target]
            )
            return router.call_target(target, request)
        except UnreachableError:  # The plan would be repeated for as long as the agent is down.
            return dict.fromkeys(fids[target])

    replies = router.map_targets(list_object_changes, fids)
    changes: dict[str | None, ObjectChanges] = defaultdict(dict)
    for target, reply in zip(fids, replies, strict=True):
        changes[target if target.startswith("OST") else None].update(reply)
    for file in files:
        for start, end in map_object_changes(file, changes):
            yield file.fid, start, end - start


def map_object_changes(
    file: TrackedFile, changes: dict[str | None, ObjectChanges]
) -> list[Interval]:
    """Return the changed parts of `file`, which has another version than at the previous cut."""
    intervals: list[Interval] = []
    is_explained = False
    for component in file.mirror:
        for stripe_index, item in enumerate(component.objects):
            if (objects := changes[item.target].get(file.fid, {})) is None:
                return [(0, MAX_OFFSET)]
            is_explained |= item.object_id in objects
            for interval in objects.get(item.object_id, ()):
                intervals += component.map_interval(stripe_index, interval, file.size)
    return intervals if is_explained else [(0, MAX_OFFSET)]


def list_stored_ranges(
    fid: int, layout: Layout, size: int, targets: Collection[str]
) -> Iterator[ByteRange]:
    """Yield at least the parts of a file that are on `targets`, or on an MDT."""
    for component in layout.components:
        for stripe_index, item in enumerate(component.objects):
            if item.target is None or item.target in targets:
                for start, end in component.map_interval(stripe_index, (0, MAX_OFFSET), size):
                    yield fid, start, end - start
