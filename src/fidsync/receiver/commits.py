"""The requests that store objects and commit them."""

import functools
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import format_fid, union_bitmaps
from fidsync.encoding import decode_msgpack
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.protocol import receiver as messages
from fidsync.protocol.receiver import ReplicationState, summarize_manifest
from fidsync.receiver.bases import check_reads
from fidsync.repository.commits.publication import StalePlanError, get_open_plan
from fidsync.repository.events import Action, EventRecorder
from fidsync.repository.format.manifest import (
    DATA_PREFIX,
    Manifest,
    get_plan_prefix,
    is_data_key,
    is_pack_key,
)
from fidsync.repository.format.runs import Run, read_run, scan_pack_usage
from fidsync.repository.format.tables import PENDING, WEIGHTS
from fidsync.repository.repository import Repository
from fidsync.repository.retention.locks import get_lock_end
from fidsync.repository.store.base import ObjectMissingError, verify_checksum
from fidsync.repository.store.redundancy import get_copy_key, require_redundant
from fidsync.rpc.versions import refuse_older_peers

logger = logging.getLogger(__name__)

_CONCURRENT_READ_COUNT = 16
_MAX_HOLD_COUNT = 1000


def _confirm_state(repository: Repository, manifest: Manifest) -> ReplicationState:
    """Senders clear logs up to the reply, so the loss of the newest manifest must not undo it."""
    state = summarize_manifest(repository.chain.confirm_publications(manifest))
    refuse_older_peers(state.finalized_version)
    return state


def read_state(repository: Repository, request: messages.GetManifest) -> ReplicationState:
    if request.plan_id is None:
        return _confirm_state(repository, repository.read_manifest())
    return summarize_manifest(repository.open_plan_view(request.plan_id).manifest)


def get_object(repository: Repository, request: messages.GetObject) -> bytes:
    _check_key(request.key)
    return repository.store.get(request.key)


def list_keys(repository: Repository, request: messages.ListKeys) -> list[str]:
    _check_key(request.prefix, lambda prefix: is_data_key(f"{prefix}0"))
    return repository.store.list_keys(request.prefix)


def put_object(repository: Repository, request: messages.PutObject) -> None:
    _check_key(request.key)
    verify_checksum(request.key, request.data, request.checksum)

    def create_object(key: str) -> None:
        # The primary site must not be able to overwrite history. A retry finds its own object.
        if not repository.store.create(key, request.data):
            verify_checksum(key, repository.store.get(key), request.checksum)

    if request.key.endswith(".parquet") and WEIGHTS.name not in request.key:
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(create_object, [request.key, get_copy_key(request.key)]))
    else:
        create_object(request.key)


def open_plan(repository: Repository, request: messages.OpenPlan) -> ReplicationState:
    state = summarize_manifest(repository.open_plan(request.plan, request.reserved_id))
    if state.plan_id != state.sequence:  # The ID was reserved, or the request was repeated.
        state = read_state(repository, messages.GetManifest(state.plan_id))
    return replace(state, plan=None, position=None)


def publish_window(repository: Repository, request: messages.Publish) -> ReplicationState:
    runs = list(request.runs)
    try:
        for key, checksum in request.run_lists.items():
            _check_key(key)
            verify_checksum(key, data := repository.store.get(key), checksum)
            runs += decode_msgpack(data, list[Run], f"object {key}")
        with ThreadPoolExecutor(2) as executor:  # The commit lists the chain meanwhile.
            checks = [
                executor.submit(_check_outputs, repository, request.plan_id, runs),
                executor.submit(check_reads, repository, request.plan_id, request.reads),
            ]
            manifest = repository.publish_window(
                request.plan_id,
                request.position,
                runs,
                request.stats,
                request.pending_changes,
                request.reserves_id,
                lambda: [check.result() for check in checks],
            )
    except ObjectMissingError:  # The outputs of a closed plan are compacted or collected.
        manifest = repository.read_manifest()
        if manifest.position != request.position:  # Otherwise the request was repeated.
            get_open_plan(manifest, request.plan_id)
            raise
    return summarize_manifest(manifest)


def open_backfill(repository: Repository, request: messages.OpenBackfill) -> ReplicationState:
    manifest = repository.open_backfill(request.point_id, request.snapshot_name, request.request_id)
    state = _confirm_state(repository, manifest)
    if state.backfill and state.backfill.job_id != state.sequence:  # The request was repeated.
        return read_state(repository, messages.GetManifest(state.backfill.job_id))
    return state


def commit_backfill(repository: Repository, request: messages.CommitBackfill) -> ReplicationState:
    batch = request.batch
    manifest = repository.read_manifest()
    if manifest.sequence < batch.job.batch_id:  # The job would take a reply as an acknowledgment.
        raise StalePlanError(
            f"manifest {manifest.sequence} precedes batch {batch.job.batch_id} "
            f"of backfill job {batch.job.job_id}"
        )
    if manifest.backfill != batch.job:  # The request was repeated, or its job was fenced.
        return _confirm_state(repository, manifest)
    # A listing would include the outputs of all earlier batches.
    keys = _list_output_keys(repository, batch.job.job_id, batch.runs)
    with ThreadPoolExecutor(_CONCURRENT_READ_COUNT) as executor:
        output_errors = executor.submit(repository.store.check_objects, list(keys))
        frames = executor.map(functools.partial(read_run, repository.store), batch.runs)
        fids = union_bitmaps(to_bitmap(rows["fid"]) for rows in frames)
    if errors := output_errors.result():
        raise errors[min(errors)]
    # The primary site must not be able to alter what a published point has as exact.
    base, read_keys = repository.open_plan_view(batch.job.job_id).manifest, set[str]()
    view = repository.create_plan_view(
        base, lambda runs: read_keys.update(run.object_key for run in runs)
    )
    pending = view.read_rows(PENDING, fids)
    if exact_fids := fids - to_bitmap(pending["fid"]):
        raise CorruptDataError(
            f"FID {format_fid(exact_fids.min())} is not pending in point {batch.job.point_id}"
        )
    repository.store.call_concurrently(
        lambda: require_redundant(repository.store, read_keys),
        lambda: check_reads(repository, batch.job.job_id, request.reads),
    )
    return _confirm_state(repository, repository.commit_backfill(batch))


def add_hold(repository: Repository, request: messages.AddHold) -> int:
    holds = (manifest := repository.read_manifest()).holds
    if request.label not in holds and get_lock_end(manifest, request.label):
        raise ConfigurationError(f"label {request.label!r} is reserved for a locked hold")
    if len(holds) >= _MAX_HOLD_COUNT and request.label not in holds:
        raise ConfigurationError(
            f"the repository has {len(holds)} holds; remove some with `fidsync release`"
        )
    with EventRecorder(
        repository.store,
        Action.HOLD,
        logger.warning,
        actor=request.actor,
        label=request.label,
        point_ids=[request.point_id],
        detail="by `fidsync sync`",
    ):
        return repository.add_hold(request.label, request.point_id)


def count_committed_runs(request: object) -> int:
    match request:
        case messages.Publish(runs=runs, run_lists=run_lists):
            return len(runs) * (1 + len(run_lists))  # No list is longer than `runs`.
        case messages.CommitBackfill(batch=batch):
            return len(batch.runs)
    return 0


def _check_key(key: str, is_valid: Callable[[str], bool] = is_data_key) -> None:
    if not is_valid(key):
        raise FidsyncError(f"object key {key!r} is malformed or outside {DATA_PREFIX}")


def _check_outputs(repository: Repository, plan_id: int, runs: Sequence[Run]) -> None:
    """Detect a repository that lost objects, or was rolled back, while the plan was open."""
    if not runs:
        return
    with ThreadPoolExecutor(1) as executor:
        listing = executor.submit(repository.store.list_keys, get_plan_prefix(plan_id))
        keys = _list_output_keys(repository, plan_id, runs).difference(listing.result())
    if keys:
        raise ObjectMissingError(f"object {min(keys)} was stored, but has disappeared")


def _list_output_keys(repository: Repository, plan_id: int, runs: Sequence[Run]) -> set[str]:
    for run in runs:
        _check_key(run.object_key)
    pack_keys = {key for run in runs for key in run.pack_key_range or ()}
    runs_with_several_packs = [run for run in runs if len(set(run.pack_key_range or ())) > 1]
    for usage in scan_pack_usage(repository.store, runs_with_several_packs):
        pack_keys.update(usage["pack_key"])
    for key in pack_keys:
        _check_key(key, is_pack_key)
    new_keys = (key for key in pack_keys if key.startswith(get_plan_prefix(plan_id)))
    return {*(run.object_key for run in runs), *new_keys}
