"""Ranges of the indexes of one change log."""

import msgspec


class IndexRange(msgspec.Struct, frozen=True, order=True):
    """The records with `start < index <= end`."""

    start: int
    end: int
