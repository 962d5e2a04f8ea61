"""A receiver process. It has no state outside the repository."""

import functools
import logging
import threading
import time
from collections.abc import Callable
from typing import Any

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.config import Config, NodeConfig
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.receiver import messages
from fidsync.receiver.predecessors import find_predecessors
from fidsync.receiver.reduce import reduce_weights
from fidsync.repository.format.manifest import DATA_PREFIX, Manifest, get_plan_prefix
from fidsync.repository.format.tables import INODES, WEIGHTS
from fidsync.repository.maintenance.runner import run_maintenance
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import (
    ObjectMissingError,
    StoreError,
    open_store,
    verify_checksum,
)
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.rpc.router import Handlers
from fidsync.rpc.server import Server

logger = logging.getLogger(__name__)

# Senders retry a failed request on another receiver, so only this receiver can report it.
_ERROR_REPORT_SECONDS = 5.0


class Receiver:
    def __init__(self, config: Config, node: NodeConfig) -> None:
        self.repository = Repository(open_store(config.repository))
        self._config = config
        self._node = node
        self._maintenance_error: str | None = None
        self._request_error: str | None = None
        self._request_error_time = 0.0

    def run(self, extra_handlers: Handlers) -> None:
        """Serve requests and maintain the repository until the process ends."""
        config, node = self._config, self._node
        handlers: dict[type, Callable[[Any], object]] = {
            request_type: functools.partial(self._handle_request, handler)
            for request_type, handler in _HANDLERS.items()
        }
        handlers[messages.GetReceiverStatus] = lambda _: messages.ReceiverStatus(
            self._list_errors()
        )
        handlers.update(extra_handlers)
        # Serve even if the repository is unusable, so that `status` can report the cause.
        is_initialized = self._initialize_repository()
        Server(node.listen_address or node.address, config.backup_tls, handlers)
        while not is_initialized:
            time.sleep(1)
            is_initialized = self._initialize_repository()
        run_maintenance(
            self.repository,
            config.retention,
            config.receivers.index(node),
            len(config.receivers),
            threading.Event(),
            self._set_maintenance_error,
        )

    def _initialize_repository(self) -> bool:
        try:
            self.repository.chain.initialize()
        except (StoreError, CorruptDataError) as error:
            logger.error("cannot open the repository", extra={"error": str(error)})
            self._maintenance_error = str(error)
            return False
        return True

    def _handle_request(self, handler: Callable[[Repository, Any], object], request: Any) -> object:
        try:
            return handler(self.repository, request)
        except (StoreError, CorruptDataError) as error:
            logger.error("request failed", extra={"error": str(error)})
            self._request_error, self._request_error_time = str(error), time.monotonic()
            raise

    def _set_maintenance_error(self, error: str | None) -> None:
        self._maintenance_error = error

    def _list_errors(self) -> list[str]:
        is_recent = time.monotonic() - self._request_error_time < _ERROR_REPORT_SECONDS
        errors = (self._request_error if is_recent else None, self._maintenance_error)
        return [error for error in errors if error]


def _put_object(repository: Repository, request: messages.PutObject) -> None:
    if not request.key.startswith(DATA_PREFIX):
        raise FidsyncError(f"object key {request.key!r} is outside {DATA_PREFIX}")
    verify_checksum(request.key, request.data, request.checksum)
    # The primary site must not be able to overwrite history. A retry finds its own object.
    is_published_run = request.key.endswith(".parquet") and WEIGHTS.name not in request.key
    for key in [request.key, *([get_copy_key(request.key)] if is_published_run else [])]:
        if not repository.store.create(key, request.data):
            verify_checksum(key, repository.store.get(key), request.checksum)


def _publish_window(repository: Repository, request: messages.Publish) -> Manifest:
    if repository.read_manifest().plan_id == request.plan_id:
        _check_outputs(repository, request)
    manifest = repository.publish_window(
        request.plan_id, request.position, request.runs, request.stats
    )
    return _strip_catalog(manifest)


def _check_outputs(repository: Repository, request: messages.Publish) -> None:
    """Detect a repository that was rolled back while the plan was open."""
    prefix = get_plan_prefix(request.plan_id)
    keys = {run.object_key for run in request.runs}
    for run in request.runs:
        if run.pack_key_range:
            pack_keys = repository.scanner.open_run(run).read_pack_usage()["pack_key"]
            keys.update(pack_keys.filter(pack_keys.str.starts_with(prefix)))
    if keys and (missing_keys := keys.difference(repository.store.list_keys(prefix))):
        raise ObjectMissingError(f"object {min(missing_keys)} was stored, but has disappeared")


def _lookup_inodes(repository: Repository, request: messages.LookupInodes) -> bytes:
    inodes = repository.open_plan_view(request.plan_id).read_inodes(request.fids)
    return messages.encode_frame(inodes.with_columns(pl.col("xattrs").hash()))


def _list_walked_inodes(repository: Repository, request: messages.ListWalkedInodes) -> BitMap64:
    view = repository.open_plan_view(request.plan_id)
    point = view.manifest.newest_point
    pages = view.scan_changes(INODES, point.point_id if point else 0)
    return union_bitmaps(to_bitmap(page.filter(~pl.col("deleted"))["fid"]) for page in pages)


def _lookup_chunks(repository: Repository, request: messages.LookupChunks) -> bytes:
    view = repository.open_plan_view(request.plan_id)
    if request.point_id is not None:
        # The plan pins the pack of every row in its base, even if the point is not retained.
        base = view.manifest
        view = View(repository.catalog, repository.scanner, base, base.epoch, request.point_id)
    return messages.encode_frame(view.read_chunks(messages.decode_frame(request.ranges)))


def _strip_catalog(manifest: Manifest) -> Manifest:
    return replace(
        manifest, inline_runs=[], run_pages=[], compactions=[], inline_points=[], point_pages=[]
    )


_HANDLERS: dict[type, Callable[[Repository, Any], object]] = {
    messages.GetManifest: lambda repository, _: _strip_catalog(repository.read_manifest()),
    messages.OpenPlan: lambda repository, r: _strip_catalog(repository.open_plan(r.plan)),
    messages.Publish: _publish_window,
    messages.AddHold: lambda repository, r: repository.add_hold(r.label, r.point_id),
    messages.PutObject: _put_object,
    messages.GetObject: lambda repository, request: repository.store.get(request.key),
    messages.ListKeys: lambda repository, request: repository.store.list_keys(request.prefix),
    messages.LookupInodes: _lookup_inodes,
    messages.ListWalkedInodes: _list_walked_inodes,
    messages.LookupChunks: _lookup_chunks,
    messages.FindPredecessors: find_predecessors,
    messages.ReduceTask: reduce_weights,
}
