import json
import os
import select
import subprocess
import sys
from collections import Counter

PROGRAM = r"""
import logging, threading, warnings
from fidsync.monitoring.logs import configure_logging

configure_logging("sender-0")
extra = {"indexes": [1, 2**63], "path": b"/a\n\x1b[2J\xff", "error": OSError("disk full")}
logging.getLogger("test").info("window published", extra=extra)
warnings.warn("deprecated")
threading.Thread(target=lambda: 1 / 0).start()
"""


def test_records_warnings_and_thread_exceptions_are_json_lines():
    output = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, check=True).stderr
    event, warning, failure = map(json.loads, output.splitlines())

    assert b"\x1b" not in output
    assert (event["node"], event["message"]) == ("sender-0", "window published")
    assert event["indexes"] == [1, 2**63]
    assert os.fsencode(event["path"]) == b"/a\n\x1b[2J\xff"
    assert event["error"] == "disk full"
    assert warning["level"] == "warning"
    assert "ZeroDivisionError" in failure["traceback"]


def start_program(body):
    program = f"""
import logging, os, signal, sys
from fidsync.monitoring.logs import configure_logging
configure_logging("node")
logger = logging.getLogger("test")
{body}
"""
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", program], **pipes)


def read_records(process):
    return list(map(json.loads, process.communicate(timeout=60)[1].splitlines()))


LOG_MANY_LINES = "for index in range(12_000): logger.info('line', extra={'index': index})"


def test_stalled_reader_blocks_no_caller_and_dropped_lines_are_counted():
    with start_program(f"{LOG_MANY_LINES}\nprint('done', flush=True)\nsys.stdin.read()") as process:
        has_finished = select.select([process.stdout], [], [], 30)[0]
        records = read_records(process)
    indexes = [record["index"] for record in records if "index" in record]
    dropped_count = sum(record.get("line_count", 0) for record in records)

    assert has_finished
    assert dropped_count > 0
    assert len(indexes) + dropped_count == 12_000
    assert indexes == sorted(indexes) and indexes[-1] == 11_999


def test_stalled_reader_does_not_keep_a_failed_process_alive():
    with start_program(f"{LOG_MANY_LINES}\n1 / 0") as process:
        assert process.wait(30) == 1


def test_forked_process_writes_its_own_lines_once():
    body = """
logger.info("before")
if not os.fork():
    logger.info("child")
    sys.exit()
os.wait()
logger.info("parent")
"""
    records = read_records(start_program(body))
    assert [record["message"] for record in records] == ["before", "child", "parent"]


def test_repeated_error_is_logged_once_per_interval():
    body = """
for index in range(100):
    logger.error("failed", extra={"error": f"403 in {index}.5ms", "activity": "first"})
    logger.error("failed", extra={"error": "x" * (index + 1), "activity": "second"})
    logger.warning("no error")
sys.modules["fidsync.monitoring.logs"].REPEATED_ERROR_SECONDS = 0
logger.error("failed", extra={"error": "constant", "activity": "first"})
"""
    records = read_records(start_program(body))
    counts = Counter(record.get("activity") for record in records)
    assert counts == {"first": 2, "second": 10, None: 100}
    assert records[-1]["suppressed_count"] == 99
