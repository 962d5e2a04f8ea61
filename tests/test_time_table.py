"""The tables of a made-up run, whose figures can be computed by hand."""

import json

import msgspec
import pytest

from benchmarks import time_table
from fidsync.tracing import Header, Histograms, Sample, Span


def write_lines(path, records):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))


@pytest.fixture
def run(tmp_path):
    """Sender N ends its task after N + 1 s. An outage lasts from 110 to 120."""
    for index in range(10):
        totals = {"call:LookupInodes": (1, float(index)), "upload:bytes": (10**8, 0.0)}
        records = [
            Header(index, ["fidsync", "sender"]),
            Span("task:InodeTask", 2, None, 100, 101 + index, 1, False, {"window_id": 7}, totals),
            Span("task:ChunkTask", 3, None, 120, 125, totals={"upload:bytes": (10**9, 0.0)}),
            Sample(100, 0),
            Sample(101, 0.25, {"task:InodeTask": 1, "call:LookupInodes": 1}),
            Sample(102, 0),
            Histograms(105, {"call:PutObject": {-8: 98, 8: 2}}),
        ]
        if not index:
            records += [
                Span("cycle:", 0, None, 100, 110, attributes={"window_id": 7, "is_complete": True}),
                Span("step:cut", 1, 0, 100, 100.1, totals={"frozen:": (1, 0.05)}),
            ]
        write_lines(tmp_path / f"host{index}" / "1.trace.jsonl", records)
        capacity = {"link_bytes_per_s": 1e8, "store_bytes_per_s": 5e7}
        capacity |= {"round_trip_s": 0.01, "store_write_s": 0.09}
        (tmp_path / f"host{index}" / "host.capacity.json").write_text(json.dumps(capacity))
    ages = [{"time": time, "cut_time": 100 if time < 129 else 121} for time in range(100, 140)]
    write_lines(tmp_path / "host0" / "ages.jsonl", ages)
    cores = {"host": 1, "steal": 2, "sender": 1}
    interval = {"core_count": 4, "start": 100, "cores": cores, "peak_MiB": {"sender": 9}}
    write_lines(tmp_path / "host9" / "resources.jsonl", [interval])
    return time_table.Run([tmp_path], 100, 110)


def test_limit_follows_the_barrier_and_the_slower_of_link_and_store(run):
    window_seconds = 0.05 + 5 * 1e8 / 5e8 + 4 * 0.1
    assert time_table.compute_limit(run) == pytest.approx(
        (0.05, 5, window_seconds, 5 + window_seconds)
    )


def test_tables_show_the_tail_its_cause_the_waits_and_the_requests(run):
    text = time_table.format_run(run)
    assert "| Inode | 1 | 0.00 | 5.00 | 9.00 | 10.00 | 10.00 | 10; 5.50 | lookups 82%, " in text
    assert "| Inode | 5.00; 1.00; 1.00 | lookups 1 | host9, 1 of 1; 50% |" in text
    assert "| Sender | The whole run | 12% | 50% | lookups 38% |" in text
    assert "| call PutObject | 100.0 | 500.0 | 2,000.0 | 2,000.0 | 53.00 |" in text


def test_catch_up_counts_no_more_than_the_steady_rate_as_backlog(run):
    figures = time_table.summarize_catch_up(run, 120)
    assert figures["seconds"] == 9
    assert figures["limit_s"] == pytest.approx(20 * 1e8 / 5e8 + 0.45)
