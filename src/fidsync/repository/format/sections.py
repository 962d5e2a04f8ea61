"""Verified reads of parts of a run, from whichever copy is intact."""

import functools
from collections.abc import Callable, Sequence

import msgspec

from fidsync.errors import CorruptDataError
from fidsync.repository.store.base import ObjectRange, Store, StoreError, compute_checksum
from fidsync.repository.store.redundancy import read_redundant


class Section(msgspec.Struct, frozen=True, array_like=True):
    """Bytes between the row groups and the footer of a run, which Parquet readers skip."""

    offset: int
    length: int
    checksum: str


def read_sections(store: Store, sections: Sequence[tuple[str, Section]]) -> list[bytes]:
    """Return the content of each section, given with the key of its run."""
    return read_verified_ranges(
        store,
        [(key, section.offset, section.length) for key, section in sections],
        lambda index, data: compute_checksum(data) == sections[index][1].checksum,
    )


def read_verified_ranges(
    store: Store, ranges: Sequence[ObjectRange], is_intact: Callable[[int, bytes], bool]
) -> list[bytes]:
    """Return the content of `ranges`. `is_intact` receives an index in `ranges`, and its data."""

    def read_range(index: int, key: str) -> bytes:
        _, offset, length = ranges[index]
        if not is_intact(index, data := store.get_range(key, offset, length)):
            raise CorruptDataError(
                f"object {key} is corrupt: {length} bytes at offset {offset} fail their checksum"
            )
        return data

    try:
        results = store.get_ranges(ranges)
    except (CorruptDataError, StoreError):
        results = [b""] * len(ranges)
    for index, data in enumerate(results):
        if not (data and is_intact(index, data)):
            results[index] = read_redundant(
                store, ranges[index][0], functools.partial(read_range, index)
            )
    return results
