"""Counts the calls and store requests of idle senders and receivers, by their number."""

import collections
import time
import urllib.request
from pathlib import Path
from typing import Annotated

import typer
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import print_summary
from fidsync.cluster.topology import ClusterOptions

SETTLING_SECONDS = 20


def count_calls(config):
    counts = collections.Counter()
    for node in config.senders + config.receivers:
        with urllib.request.urlopen(f"http://{node.metrics_address}/metrics") as response:
            for family in text_string_to_metric_families(response.read().decode()):
                for sample in family.samples:
                    if sample.name == "fidsync_call_seconds_count":
                        counts[sample.labels["request"]] += sample.value
    return counts


def measure_rates(directory, node_count, duration):
    options = ClusterOptions(senders=node_count // 2, receivers=node_count // 2)
    with create_remote_testbed(directory, options, True) as (testbed, proxy):
        proxy.delay_seconds.value = 0
        testbed.start_replicator()
        testbed.wait_for_point(time.time())
        time.sleep(SETTLING_SECONDS)
        start_time, start_counts = time.monotonic(), count_calls(testbed.config)
        with proxy.count_requests() as request_counts:
            time.sleep(duration)
        seconds = time.monotonic() - start_time
        counts = count_calls(testbed.config) - start_counts
    return {
        "calls_per_s": counts.total() / seconds,
        "store_requests_per_s": request_counts.total() / duration,
        **{name: count / seconds for name, count in counts.most_common(3)},
    }


def run_benchmark(
    nodes: Annotated[list[int] | None, typer.Option(help="Of both sites. 4, 16 and 64.")] = None,
    duration: float = 30,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    with print_summary() as summary:
        for node_count in nodes or [4, 16, 64]:
            summary[f"{node_count} nodes"] = measure_rates(directory, node_count, duration)


if __name__ == "__main__":
    typer.run(run_benchmark)
