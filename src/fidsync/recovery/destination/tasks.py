"""The units of work of an update, and the resources that a worker opens for one."""

import itertools
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import polars as pl

from fidsync.errors import CorruptDataError
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    BaseDirectories,
    Directories,
    closing_descriptor,
)
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    DestinationError,
    DestinationIndex,
    ResumeKey,
    SubtreeVersion,
    open_index,
)
from fidsync.recovery.destination.staging import get_descriptor_path, open_private_directory
from fidsync.recovery.points.handle import ViewHandle, open_cached_view
from fidsync.recovery.points.tree import read_inode
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.tables import CHUNKS
from fidsync.source.lustre.properties import (
    Properties,
)

# The data of one task. A larger file is written by several tasks.
TASK_BYTES = 64 << 20
# Creating an entry costs about as much as writing this many bytes.
ENTRY_COST = 8 << 10

MAX_TASK_COST = TASK_BYTES
_MIN_TASK_COST = 500 * ENTRY_COST
_TASKS_PER_WORKER = 4  # So that the workers finish a step at about the same time.

DirectoriesT = TypeVar("DirectoriesT", bound=Directories)


class UpdateContext(NamedTuple):
    view: ViewHandle
    destination: Path
    staging_name: str
    index_path: Path  # Absolute, or relative to the staging directory.
    base: SubtreeVersion | None
    target: SubtreeVersion
    records_signatures: bool
    # With --skip-existing. `destination` is then relative to its staging directory.
    existing_directory: Path | None = None
    existing_staging_name: str = ""

    @property
    def inherits_xattrs(self) -> bool:
        """Whether a new inode can inherit an ACL, from a directory that has its attributes."""
        return self.base is not None or self.target.root_fid == SYNTHETIC_ROOT_FID


class EntryTask(NamedTuple):
    """The rows of a step with `first_fid <= fid <= last_fid`."""

    update: UpdateContext
    first_fid: int
    last_fid: int
    cost: int

    @property
    def end_key(self) -> ResumeKey:
        return self.last_fid + 1, 0


class RangeTask(NamedTuple):
    """Bytes `start` to `end` of a large file."""

    update: UpdateContext
    fid: int
    is_new: bool
    start: int
    end: int
    cost: int

    @property
    def end_key(self) -> ResumeKey:
        return self.fid, self.end


def compute_task_cost(
    total_cost: float, worker_count: int, tasks_per_worker: int = _TASKS_PER_WORKER
) -> int:
    cost = int(total_cost) // (tasks_per_worker * worker_count) + 1
    return min(max(cost, _MIN_TASK_COST), MAX_TASK_COST)


def split_entries(
    update: UpdateContext, rows: Iterator[tuple[int, int]], max_cost: int
) -> Iterator[EntryTask]:
    """Group `rows` of FID and cost, in FID order. The links of an inode stay together."""
    first_fid = last_fid = task_cost = 0
    for fid, cost in rows:
        if task_cost >= max_cost and fid != last_fid:
            yield EntryTask(update, first_fid, last_fid, task_cost)
            task_cost = 0
        if task_cost == 0:
            first_fid = fid
        last_fid = fid
        task_cost += cost
    if task_cost:
        yield EntryTask(update, first_fid, last_fid, task_cost)


def split_large_file(
    update: UpdateContext, index: DestinationIndex, fid: int
) -> Iterator[RangeTask]:
    """Cover the file with ranges of bounded chunk count, so that holes cost nothing."""
    query = "SELECT max(size) FROM pending WHERE fid = ?"
    [size] = index.connection.execute(query, [fid]).fetchone()
    is_new = index.get_signature(fid) is None
    offsets = itertools.chain([0], _list_range_offsets(update, fid, size, is_new), [size])
    for start, end in itertools.pairwise(offsets):
        yield RangeTask(update, fid, is_new, start, end, end - start)


def is_in_base(update: UpdateContext) -> pl.Expr:
    """Match the chunks that a file of the base tree already has."""
    return pl.col("point_id") <= (update.base.point_id if update.base else -1)


@contextmanager
def open_destination(
    update: UpdateContext, directories_class: type[DirectoriesT]
) -> Iterator[tuple[DestinationIndex, DirectoriesT]]:
    """Open the index, and the directories of the base or the target of `update`."""
    tree = update.base if directories_class is BaseDirectories else update.target
    assert tree is not None
    with ExitStack() as stack:

        def open_directory(path: Path) -> int:
            return stack.enter_context(closing_descriptor(os.open(path, DIRECTORY_FLAGS)))

        path = update.destination
        if update.existing_directory:
            existing, name = open_directory(update.existing_directory), update.existing_staging_name
            staging = stack.enter_context(open_private_directory(existing, name))
            path = get_descriptor_path(staging) / path
        root = open_directory(path)
        staging = stack.enter_context(open_private_directory(root, update.staging_name))
        index = stack.enter_context(open_index(get_descriptor_path(staging) / update.index_path))
        index.connection.execute("BEGIN")  # Otherwise each query locks and validates the file.
        directories = directories_class(index, tree.root_fid, root, staging)
        directories.read_properties = partial(_read_properties, update.view)
        stack.callback(directories.close)
        try:
            yield index, directories
        except OSError as error:
            path = (update.existing_directory or update.destination) / os.fsdecode(
                directories.get_last_path()
            )
            raise DestinationError(f"cannot update directory {path}: {error}") from error


def _read_properties(view: ViewHandle, fid: int) -> Properties | None:
    try:
        return read_inode(open_cached_view(view), fid).decode_properties()
    except (PointMissingError, CorruptDataError):  # The update is abandoned, or the inode is lost.
        return None


def _list_range_offsets(update: UpdateContext, fid: int, size: int, is_new: bool) -> Iterator[int]:
    for page in open_cached_view(update.view).scan_table(CHUNKS, (fid, 0), (fid, size)):
        missing = page if is_new else page.filter(~is_in_base(update))
        task_indexes = missing["length"].cum_sum() // TASK_BYTES
        offsets = {page["offset"][0], *missing["offset"].filter(task_indexes.is_first_distinct())}
        yield from sorted(offsets - {0})
