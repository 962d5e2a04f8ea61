"""The state that decides whether the stream of an MDT is read, on mock parameters."""

import errno
import os
from pathlib import Path

import pytest

from fidsync.source.lustre import messages
from tests.source.test_lustre_agent import captured_node  # noqa: F401

DATA_STATS, GENERAL_STATS = "mds/MDS/mdt_io/stats", "mds/MDS/mdt/stats"
DATA_HISTORY, GENERAL_HISTORY = "mds/MDS/mdt_io/req_history", "mds/MDS/mdt/req_history"
WRITE, PUNCH, FALLOCATE, READ, REINT = 4, 10, 22, 3, 36


def format_request(opcode, phase):
    return (
        f"7729308432201089024:lab-MDT0000:12345-0@lo:x1887036096541952:432:{phase}:"
        f"1799619286.123456789:1799619286.000000s(+0.0s) opc {opcode}\n"
    )


def format_stats(start_time=100, **counts):
    lines = [f"start_time                {start_time}.000000000 secs.nsecs"]
    lines += [f"{name:25} {count} samples [usecs] 1 2 3 4" for name, count in counts.items()]
    return "\n".join(lines)


@pytest.fixture
def read_state(captured_node, tmp_path):  # noqa: F811
    """Return a function that sets parameters, and returns the state of MDT0000."""

    def read_write_state(parameters):
        for name, value in parameters.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(value)
        return captured_node.handlers[messages.GetWriteState](messages.GetWriteState("MDT0000"))

    stats = format_stats()
    read_write_state(
        {DATA_STATS: stats, GENERAL_STATS: stats, DATA_HISTORY: "", GENERAL_HISTORY: ""}
    )
    return read_write_state


def test_other_requests_keep_the_state(read_state):
    stats = format_stats(ost_read=3, mds_reint_rename=4)
    assert read_state({}) == read_state({DATA_STATS: stats, GENERAL_STATS: stats})
    histories = {
        DATA_HISTORY: format_request(READ, "Interpret"),
        GENERAL_HISTORY: format_request(REINT, "Interpret"),
    }
    assert read_state({}) == read_state(histories)


def test_write_that_stays_in_the_history_keeps_the_state(read_state):
    assert read_state({DATA_HISTORY: format_request(WRITE, "Complete")}) == read_state({})


@pytest.mark.parametrize("name", [DATA_HISTORY, GENERAL_HISTORY])
def test_state_without_a_history_equals_no_other(read_state, tmp_path, name):
    (tmp_path / name).unlink()
    assert read_state({}) != read_state({})


@pytest.mark.parametrize("code", [errno.ENOENT, errno.EPERM], ids=["culled request", "lockdown"])
def test_state_with_an_unreadable_history_equals_no_other(read_state, monkeypatch, code):
    open_path = Path.open

    def open_unless_history(path, *arguments, **options):
        if path.name == "req_history":
            raise OSError(code, os.strerror(code))
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_unless_history)
    assert read_state({}) != read_state({})


@pytest.mark.parametrize(
    ("name", "value"),
    [
        pytest.param(DATA_STATS, format_stats(ost_write=1), id="write"),
        pytest.param(DATA_STATS, format_stats(ost_punch=1), id="truncation"),
        pytest.param(DATA_STATS, format_stats(ost_fallocate=1), id="fallocate"),
        pytest.param(GENERAL_STATS, format_stats(ost_fallocate=1), id="fallocate before 2.17"),
        pytest.param(GENERAL_HISTORY, format_request(FALLOCATE, "Complete"), id="not yet counted"),
        pytest.param(DATA_STATS, format_stats(start_time=101), id="reset of mdt_io"),
        pytest.param(GENERAL_STATS, format_stats(start_time=101), id="reset of mdt"),
        pytest.param("mdt/lab-MDT0000/instance", "8", id="remount"),
    ],
)
def test_possible_write_changes_the_state(read_state, name, value):
    assert read_state({}) != read_state({name: value})


@pytest.mark.parametrize(
    ("name", "value"),
    [
        (DATA_STATS, ""),
        (GENERAL_STATS, ""),
        pytest.param(DATA_HISTORY, format_request(WRITE, "Interpret"), id="write"),
        pytest.param(DATA_HISTORY, format_request(PUNCH, "Interpret"), id="truncation"),
        pytest.param(DATA_HISTORY, format_request(FALLOCATE, "Interpret"), id="fallocate"),
        pytest.param(GENERAL_HISTORY, format_request(FALLOCATE, "Interpret"), id="before 2.17"),
        pytest.param(GENERAL_HISTORY, format_request(REINT, "Complete") * 10_000, id="too long"),
        ("mdt/lab-MDT0000/recovery_status", "status: RECOVERING"),
    ],
)
def test_unknown_state_equals_no_other(read_state, name, value):
    assert read_state({name: value}) != read_state({})
