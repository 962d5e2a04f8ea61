import os
import subprocess
import sys

import msgspec

from fidsync import tracing

PROGRAM = """
import contextlib, contextvars, pathlib, sys, threading, time
from fidsync import telemetry, tracing

def read_source():
    with telemetry.measure("call", "ReadData", "server:1"):
        time.sleep(0.01)

with telemetry.measure("request", "ProbeStorage"):
    pass
with telemetry.measure("cycle"):
    with contextlib.suppress(ValueError), telemetry.measure("step", "cut"):
        telemetry.add_count("frozen", seconds=0.25)
        raise ValueError
    read_source()
    subtask = tracing.trace_subtask()(read_source)
    thread = threading.Thread(target=contextvars.copy_context().run, args=[subtask])
    thread.start()
    thread.join()
    tracing.annotate_span(window_id=7)
while tracing.directory and not any(
    b"window_id" in path.read_bytes() for path in pathlib.Path(tracing.directory).iterdir()
):
    time.sleep(0.01)
"""


def run_program(working_directory, **variables):
    environment = {k: v for k, v in os.environ.items() if k != tracing.DIRECTORY_VARIABLE}
    command = [sys.executable, "-c", PROGRAM]
    subprocess.run(
        command, env=environment | variables, cwd=working_directory, check=True, timeout=60
    )


def test_span_has_its_parent_attributes_and_the_waits_of_all_its_threads(tmp_path):
    run_program(tmp_path, **{tracing.DIRECTORY_VARIABLE: str(tmp_path)})
    (path,) = tmp_path.iterdir()
    header, *records = msgspec.json.Decoder(tracing.Record).decode_lines(path.read_bytes())
    cut, cycle = (record for record in records if isinstance(record, tracing.Span))
    assert isinstance(header, tracing.Header)
    assert (cut.key, cut.parent_id, cut.has_failed) == ("step:cut", cycle.span_id, True)
    assert cut.totals == {"frozen:": (1, 0.25)}
    assert (cycle.attributes, cycle.has_failed) == ({"window_id": 7}, False)
    call_count, call_seconds = cycle.totals["call:ReadData"]
    assert call_count == 2
    assert call_seconds >= 0.02
    assert cycle.totals["subtask:cpu"][0] == 1


def test_no_file_is_written_by_default(tmp_path):
    run_program(tmp_path)
    assert not list(tmp_path.iterdir())
