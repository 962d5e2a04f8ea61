"""Shard names, which key the vectors of indexes. They do not depend on the configuration."""

from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec

T = TypeVar("T")


def format_shard_name(shard_index: int) -> str:
    return f"MDT{shard_index:04x}"


class ShardVector(msgspec.Struct, frozen=True, kw_only=True):
    """A log index for each shard. Other vectors of a subclass have the same order."""

    indexes: list[int]
    shard_names: list[str] = []

    def __post_init__(self) -> None:
        if not self.shard_names:  # Format 1 has none, and no gaps between its shards.
            names = list(map(format_shard_name, range(len(self.indexes))))
            msgspec.structs.force_setattr(self, "shard_names", names)

    @property
    def indexes_by_shard(self) -> dict[str, int]:
        return self.key_by_shard(self.indexes)

    def key_by_shard(self, values: Iterable[T]) -> dict[str, T]:
        return dict(zip(self.shard_names, values, strict=False))

    def align_values(self, values: Iterable[T], shard_names: Sequence[str], default: T) -> list[T]:
        """Reorder one of this object's vectors for other shards."""
        values_by_shard = self.key_by_shard(values)
        return [values_by_shard.get(name, default) for name in shard_names]

    def align_indexes(self, shard_names: Sequence[str]) -> list[int]:
        return self.align_values(self.indexes, shard_names, 0)
