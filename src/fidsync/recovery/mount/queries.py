"""Queries of a mounted point. They block, so they run in threads beside the event loop."""

import asyncio
from collections.abc import Callable
from typing import Protocol, TypeVar

from fidsync.recovery.points.point import PointTree
from fidsync.repository.format.manifest import Point

T = TypeVar("T")


class QueryRunner(Protocol):
    def __call__(self, query: Callable[[PointTree], T], /) -> T: ...


class MountedPoint:
    """Its content never changes, so the caches use this object in their keys."""

    def __init__(self, point: Point, run_query: QueryRunner) -> None:
        self.point = point
        self.run_query = run_query

    def submit_query(self, query: Callable[[PointTree], T]) -> asyncio.Future[T]:
        """`query` is repeated with another tree after it has found a lost object."""
        return asyncio.get_running_loop().run_in_executor(None, self.run_query, query)
