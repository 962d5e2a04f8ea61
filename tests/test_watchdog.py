import os
import signal
import subprocess
import sys

PROGRAM = """
import os, signal, sys, time
from fidsync import watchdog
watchdog.start_supervisor()
if watchdog.get_watchdog().restart_count == 0:
    watchdog.get_watchdog().set_deadline(watchdog.read_clock() + 0.1)
    os.kill(os.getpid(), signal.SIGSTOP)
try:
    print(watchdog.get_watchdog().restart_count, flush=True)
    while True:
        time.sleep(0.01)
except KeyboardInterrupt:
    sys.exit(7)
"""


def test_stopped_command_is_killed_at_its_deadline_and_restarted():
    with subprocess.Popen([sys.executable, "-c", PROGRAM], stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"1\n"
        os.kill(process.pid, signal.SIGINT)
    assert process.returncode == 7


def test_interrupt_during_a_restart_is_forwarded():
    interrupting_fork = """
import os, signal
fork, pids = os.fork, []
def fork_and_interrupt():
    pids.append(fork())
    if len(pids) == 2 and pids[-1]:
        input()
        signal.raise_signal(signal.SIGINT)
    return pids[-1]
os.fork = fork_and_interrupt
"""
    command = [sys.executable, "-c", interrupting_fork + PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"1\n"
        process.communicate(b"\n")
    assert process.returncode == 7


def test_supervisor_ends_although_another_thread_receives_sigchld():
    program = """
import os, threading, time
from fidsync import watchdog
threading.Thread(target=threading.Event().wait, daemon=True).start()
waitpid = os.waitpid
def return_late(*arguments):
    result = waitpid(*arguments)
    time.sleep(0.5)
    return result
os.waitpid = return_late
watchdog.start_supervisor()
time.sleep(0.1)
os._exit(7)
"""
    assert subprocess.run([sys.executable, "-c", program], timeout=120).returncode == 7


def test_restarted_restore_reads_the_same_path_list():
    program = """
import pathlib
from fidsync import watchdog
watchdog.start_supervisor()
from fidsync.cli.restore import _read_path_list
paths = _read_path_list(pathlib.Path("-"))
if watchdog.get_watchdog().restart_count == 0:
    watchdog.request_restart()
print(*(item.path for item in paths))
"""
    output = subprocess.check_output([sys.executable, "-c", program], input=b"/a\n/b\n")
    assert output == b"b'/a' b'/b'\n"
