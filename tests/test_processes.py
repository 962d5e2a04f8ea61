"""The supervision of child processes."""

import multiprocessing
import time

import pytest

from fidsync.processes import SupervisedProcess


class ExitReportedError(Exception):
    pass


def send_message_and_hang(connection):
    connection.send("started")
    time.sleep(3600)


def test_silent_process_is_killed_for_a_restart(monkeypatch):
    def report_exit(message):
        raise ExitReportedError(message)

    context = multiprocessing.get_context("spawn")  # This process has threads.
    monkeypatch.setattr("fidsync.processes.multiprocessing.get_context", lambda _: context)
    messages, process = [], SupervisedProcess("worker", send_message_and_hang)
    assert process._connection.poll(120)
    with pytest.raises(ExitReportedError, match="exit code -9"):
        process.serve_process(lambda pipe: messages.append(pipe.recv()), report_exit, 0.1)
    assert messages == ["started"]
