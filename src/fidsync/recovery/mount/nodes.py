"""The inodes that the kernel holds, with the links by which it has reached them."""

import dataclasses
from collections.abc import Iterator

from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.mount.data import FileGroup
from fidsync.recovery.mount.queries import MountedPoint
from fidsync.recovery.points.point import Entry

ROOT_NUMBER = 1  # FUSE requires it.


def swap_root_number(value: int) -> int:
    """Convert a FID to its inode number in a mount of one point, or the reverse."""
    return ROOT_NUMBER if value == ROOT_FID else ROOT_FID if value == ROOT_NUMBER else value


@dataclasses.dataclass(slots=True, eq=False)
class Node:
    number: int  # Both the inode number and the FUSE node ID, so it is part of a file handle.
    point: MountedPoint | None  # None for what `mount --all` adds to the points.
    entry: Entry
    # Each parent, by its number and the name in it.
    links: dict[tuple[int, bytes], "Node"] = dataclasses.field(default_factory=dict)
    group: FileGroup | None = None
    lookup_count: int = 0
    # Of a directory: the index and the name at which each known page of its listing starts.
    page_starts: tuple[tuple[int, bytes], ...] = ((0, b""),)
    listed_child_count: int = 0  # Of a directory: the listings of its subdirectories.

    def get_point(self) -> MountedPoint:
        assert self.point
        return self.point

    def has_ancestor(self, number: int) -> bool:
        """A node counts as its own ancestor."""
        stack, visited_nodes = [self], {self}
        while stack:
            if (node := stack.pop()).number == number:
                return True
            stack += (parents := set(node.links.values()) - visited_nodes)
            visited_nodes |= parents
        return False

    def iterate_paths(self) -> Iterator[list[Entry]]:
        """Yield the entries from the root of the point to this node, for each known path."""
        stack: list[tuple[Node, list[Entry]]] = [(self, [])]
        while stack:
            node, entries = stack.pop()
            for (_, name), parent in node.links.items():
                if parent.point:
                    stack.append((parent, [node.entry._replace(name=name), *entries]))
                else:
                    yield [node.entry._replace(name=b""), *entries]
