"""Bugs that the simulation must detect. Each function returns a context that plants one.

The numbers are those of the backfill rules in docs/testing.md.
"""

import contextlib
from unittest import mock

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.control import cut, limiter
from fidsync.protocol import receiver as messages
from fidsync.protocol.results import TaskOutput, WindowId
from fidsync.receiver import commits
from fidsync.receiver.handlers import HANDLERS
from fidsync.repository import repository as repository_module
from fidsync.repository.commits import backfill as repository_backfill
from fidsync.repository.commits.publication import add_runs
from fidsync.repository.format.pending import PendingState
from fidsync.repository.format.tables import ENTRIES, PENDING
from fidsync.repository.maintenance import collector, versions
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.retention import policy as retention
from fidsync.sender.backfill import job as backfill
from fidsync.sender.coordinator import cycle, sync_requests
from fidsync.sender.reconciliation import walk as walk_module
from fidsync.sender.tasks import chunks, context, inodes, large_files
from fidsync.sender.window import replication as window
from fidsync.sender.window import steps as window_steps
from fidsync.sender.window import stream
from tests.faults.simulation.scheduler import LocalExecutor
from tests.faults.wrapping import patch_function


def write_files_of_the_job():  # 1
    original = HANDLERS[messages.LookupInodes]

    def lookup_inodes(repository, request):
        reply = original(repository, request)
        pending_fids = reply.value.pending_fids - reply.value.job_fids
        inodes = replace(reply.value, pending_fids=pending_fids, job_fids=BitMap64())
        return replace(reply, value=inodes)

    return mock.patch.dict(HANDLERS, {messages.LookupInodes: lookup_inodes})


def resolve_later_ranges():  # 2
    def apply_job_batch(original, state, changes, *arguments):
        state = replace(state, later=state.later.remove_fids(changes.resolved_fids))
        return original(state, changes, *arguments)

    return patch_function(PendingState, "apply_job_batch", apply_job_batch)


@contextlib.contextmanager
def give_job_rows_a_later_point_id():  # 3
    def create_window_id(original, job_id, point_id, *arguments):
        return original(job_id, point_id + 1, *arguments)

    def add_job_runs(original, catalog, manifest, clock_ns, job_id, point_id, runs):
        return original(catalog, manifest, clock_ns, job_id, point_id + 1, runs)

    with (
        patch_function(backfill, "WindowId", create_window_id),
        patch_function(repository_backfill, "add_runs", add_job_runs),
    ):
        yield


@contextlib.contextmanager
def accept_batches_of_fenced_jobs():  # 4
    def commit_batch(original, catalog, manifest, clock_ns, batch):
        if manifest.backfill and manifest.backfill.job_id > batch.job.job_id:
            manifest = replace(manifest, backfill=batch.job)
        return original(catalog, manifest, clock_ns, batch)

    def commit_backfill(repository, request):  # The request handler checks the fence too.
        return commits.summarize_manifest(repository.commit_backfill(request.batch))

    with (
        patch_function(repository_module, "commit_batch", commit_batch),
        mock.patch.dict(HANDLERS, {messages.CommitBackfill: commit_backfill}),
    ):
        yield


def drop_tombstones_during_a_job():  # 5
    def drop_tombstones(original, version_filter, *arguments):
        with mock.patch.object(version_filter, "_backfill_point_id", 1 << 62):
            return original(version_filter, *arguments)

    return patch_function(versions.VersionFilter, "drop_tombstones", drop_tombstones)


def prune_the_point_of_a_job():  # 5
    def list_expired(original, manifest, *arguments):
        return original(replace(manifest, backfill=None), *arguments)

    return patch_function(retention, "_list_expired", list_expired)


def list_directories_in_a_job():  # 6
    def call_receiver(original, executor, request):
        if isinstance(request, messages.CommitBackfill):
            job, repository = request.batch.job, executor._repository
            entries = executor._source.get_snapshot_state(job.snapshot_name).entries
            output = TaskOutput(WindowId(job.job_id, job.point_id, ""), executor.put_object)
            output.write_rows(
                ENTRIES, pl.DataFrame(entries, ENTRIES.schema.names()[:3], orient="row")
            )
            repository.chain.commit(
                lambda base: add_runs(
                    repository.catalog, base, base.clock_ns, job.job_id, job.point_id, output.runs
                )
            )
        return original(executor, request)

    return patch_function(LocalExecutor, "call", call_receiver)


@contextlib.contextmanager
def ignore_renames_out_of_pending_subtrees():  # 7
    def visit_inodes(original, walk, metadata):
        found_fids = metadata.inodes.found_directories - (renamed_fids - walk.pending_fids)
        inode_result = replace(metadata.inodes, found_directories=found_fids)
        return original(walk, metadata._replace(inodes=inode_result))

    def find_moved_subtrees(_original, _steps, _snapshot, directories, *_arguments):
        renamed_fids.update(directories)
        return BitMap64(), BitMap64()

    renamed_fids = BitMap64()
    with (
        patch_function(window, "visit_inodes", visit_inodes),
        patch_function(walk_module, "visit_inodes", visit_inodes),
        patch_function(window, "find_moved_subtrees", find_moved_subtrees),
    ):
        yield


def order_job_rows_before_window_rows():  # 8
    def filter_batch(original, version_filter, rows, *arguments):
        if version_filter._table is PENDING:
            rows = rows.sort(*PENDING.key_columns, "point_id", ~pl.col("deleted"))
        return original(version_filter, rows, *arguments)

    return patch_function(versions.VersionFilter, "filter_batch", filter_batch)


def omit_pending_holes():  # 9
    def list_spans(original, snapshot, task, files, pending_fids):
        spans = original(snapshot, task, files, pending_fids)
        return spans.filter(pl.col("has_data") | ~pl.col("fid").is_in(list(pending_fids)))

    return patch_function(large_files, "list_spans", list_spans)


@contextlib.contextmanager
def commit_collected_packs():  # 10
    def may_delete(original, collection, key):
        job = collection._roots.newest.backfill
        is_job_pack = job and f"{job.job_id:012}/" in key and key.endswith(".pack")
        return is_job_pack or original(collection, key)

    def list_prefix_ids(original, listing, manifest, *arguments):
        return [*original(listing, manifest, *arguments), *manifest.open_ids]

    with (
        patch_function(collector._Pass, "_may_delete", may_delete),
        patch_function(collector, "take_prefix_ids", list_prefix_ids),
        patch_function(commits, "_list_output_keys", lambda *_: set()),
    ):
        yield


def answer_sync_during_a_resync():  # 11
    def send_replies(original, requests, position, *arguments):
        return original(requests, replace(position, walk=None), *arguments)

    return patch_function(sync_requests.SyncRequests, "send_replies", send_replies)


def report_parents_of_pending_files_as_exact():
    def is_exact(original, tree, path):
        return path.endswith(b"/shard0") or original(tree, path)

    return patch_function(PendingTree, "is_exact", is_exact)


def clear_records_of_pending_files():
    def clear_logs(original, controller, published, _end_indexes):
        return original(controller, published, published.indexes_by_shard)

    return patch_function(cut.SourceController, "clear_logs", clear_logs)


def clear_before_publish():
    def replicate_window(original, steps, state, source, budget):
        result = original(steps, state, source, budget)
        for shard, end_index in zip(source.shards, steps.plan.cut.indexes, strict=True):
            if end_index:
                shard.clear_records(steps.plan.consumer, end_index)
        return result

    return patch_function(cycle, "replicate_window", replicate_window)


def purge_before_flag():
    def read_segment(original, shard, consumer, index_range):
        result = original(shard, consumer, index_range)
        shard.clear_records(consumer, index_range.end)
        return result

    return patch_function(limiter, "read_segment", read_segment)


def ignore_unlogged_writes():
    def take_cut(original, *arguments):
        result = original(*arguments)
        return result._replace(
            cut=replace(result.cut, open_fids=BitMap64()), unlogged_fids=BitMap64()
        )

    return patch_function(cut.SourceController, "take_cut", take_cut)


def ignore_recheck_fids():
    def replicate_window(original, *arguments):
        result = original(*arguments)
        position = result.request.position
        position = replace(position, recheck_fids=position.cut.open_fids)
        return result._replace(request=replace(result.request, position=position))

    return patch_function(cycle, "replicate_window", replicate_window)


def copy_excluded_files():
    def apply_path_rules(original, task, *arguments):
        return original(replace(task, exclude_patterns=[]), *arguments)

    return patch_function(inodes, "_apply_path_rules", apply_path_rules)


def stream_spans_of_pending_files():
    def take_final_spans(original, span_stream, result):
        spans = original(span_stream, replace(result, pending_fids=BitMap64())).spans
        return replace(result, spans=spans)

    return patch_function(stream.SpanStream, "_take_final_spans", take_final_spans)


def drop_unsent_spans():
    def finish_task(original, span_stream, task, result):
        return original(span_stream, task, replace(result, remaining=[]))

    return patch_function(stream.SpanStream, "_finish_task", finish_task)


def reset_partly_overwritten_files():
    def select_fids(original, rows, _predicate):
        return original(rows, pl.col("offset") == 0)

    return patch_function(chunks, "select_fids", select_fids)


def clear_before_confirmation():
    def finish_window(original, coordinator, base, published, next_cut):
        coordinator._clear_logs(published)
        return original(coordinator, base, published, next_cut)

    return patch_function(cycle.Coordinator, "_finish_window", finish_window)


def answer_sync_before_confirmation():
    def finish_window(original, coordinator, base, published, next_cut):
        coordinator._answer_requests(published)
        with mock.patch.object(coordinator.controller, "next_cut_time", 0):
            return original(coordinator, base, published, next_cut)

    return patch_function(cycle.Coordinator, "_finish_window", finish_window)


def commit_before_the_checks_end():
    def publish_window(original, *arguments):
        *arguments, finish_checks = arguments
        manifest = original(*arguments)
        finish_checks()
        return manifest

    return patch_function(repository_module.Repository, "publish_window", publish_window)


def omit_runs_that_tasks_have_read():
    def run_tasks(_original, steps, *arguments):
        return steps.executor.run_tasks(*arguments)

    return patch_function(window_steps.WindowSteps, "run_tasks", run_tasks)


def keep_the_reservation_beside_a_job():
    return patch_function(repository_backfill, "cancel_reservation", lambda _, manifest: manifest)


def drop_a_weight_frame():
    def create_reduce_tasks(original, steps, weights, *arguments):
        return original(steps, replace(weights, weights=weights.weights[1:]), *arguments)

    return patch_function(window_steps.WindowSteps, "create_reduce_tasks", create_reduce_tasks)


@contextlib.contextmanager
def name_packs_that_were_given_up():
    def finish_batches(_original, task_context, batches, store_runs):
        task_context.runs.extend(store_runs(batches := [batch for batch, _ in batches]))
        return batches

    with (
        patch_function(context.TaskContext, "finish_batches", finish_batches),
        patch_function(commits, "_list_output_keys", lambda *_: set()),
    ):
        yield
