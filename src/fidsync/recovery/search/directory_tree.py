"""Which child of one directory each other directory is below, for a tree of any size."""

import tempfile
from typing import IO, Any, Self

import numpy as np
from numpy.typing import NDArray

from fidsync.repository.format.arrays import Fids

OUTSIDE = -1

_SLICE_LENGTH = 1 << 20


class DirectoryTree:
    """Its arrays are temporary files, whose pages the kernel can evict."""

    def __init__(self, root_fid: int) -> None:
        self._root_fid = root_fid
        self._files: list[IO[bytes]] = [tempfile.TemporaryFile() for _ in range(3)]  # noqa: SIM115
        self._count = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        for file in self._files:
            file.close()

    def add_directories(self, fids: Fids, parent_fids: NDArray[np.uint64]) -> None:
        """Each call has higher `fids` than the previous one. One of them is the root's."""
        for file, values in zip(self._files, (fids, parent_fids), strict=False):
            file.write(values.tobytes())
        self._count += len(fids)

    def link_directories(self) -> None:
        """Prepare `find_top_fids`, by pointer jumping. The root and its children are fixpoints."""
        self._files[2].truncate(8 * self._count)
        self._fids, self._parent_fids = (self._map_file(index, np.uint64) for index in (0, 1))
        self._top_indexes = top_indexes = self._map_file(2, np.int64)
        spans = [slice(i, i + _SLICE_LENGTH) for i in range(0, self._count, _SLICE_LENGTH)]
        for span in spans:
            indexes = np.arange(*span.indices(self._count))
            parent_indexes = self._find_indexes(self._parent_fids[span])
            top_indexes[span] = np.where(self._is_top(indexes), indexes, parent_indexes)
        for _ in range(self._count.bit_length()):  # A cycle never converges.
            has_changed = False
            for span in spans:
                indexes = top_indexes[span]
                next_indexes = np.where(indexes == OUTSIDE, OUTSIDE, top_indexes[indexes])
                has_changed |= bool((next_indexes != indexes).any())
                top_indexes[span] = next_indexes
            if not has_changed:
                break

    def find_top_fids(self, fids: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """Return the root for itself, its child for that child's subtree, and otherwise 0."""
        indexes = self._find_indexes(fids)
        top_indexes = self._top_indexes[indexes]
        is_inside = (indexes != OUTSIDE) & (top_indexes != OUTSIDE) & self._is_top(top_indexes)
        return np.where(is_inside, self._fids[top_indexes], np.uint64(0))

    def _is_top(self, indexes: NDArray[np.int64]) -> NDArray[np.bool_]:
        is_root: NDArray[np.bool_] = self._fids[indexes] == self._root_fid
        is_child: NDArray[np.bool_] = self._parent_fids[indexes] == self._root_fid
        return is_root | is_child

    def _find_indexes(self, fids: NDArray[np.uint64]) -> NDArray[np.int64]:
        indexes = self._fids.searchsorted(fids).clip(max=self._count - 1)
        return np.where(self._fids[indexes] == fids, indexes, OUTSIDE)

    def _map_file(self, index: int, dtype: type[np.integer]) -> NDArray[Any]:
        self._files[index].flush()
        return np.asarray(np.memmap(self._files[index], dtype, "r+", shape=self._count))
