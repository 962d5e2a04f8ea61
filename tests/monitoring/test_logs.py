import json
import os
import subprocess
import sys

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
