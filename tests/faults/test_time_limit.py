"""The time limit of a trial must end it, whichever call the alarm interrupts."""

import signal
import socket
import threading

import pytest

from fidsync.protocol.sender import GetSenderStatus
from fidsync.rpc.client import Client
from tests.faults.procedure import TrialTimeoutError, raise_timeout


def test_client_does_not_report_the_alarm_as_an_unreachable_server(create_cluster):
    def send_signal():
        connections.append(listener.accept()[0])
        connections[0].recv(1)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    tls, connections = create_cluster(start=False).config.primary_tls, []
    previous_handler = signal.signal(signal.SIGUSR1, raise_timeout)
    try:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            threading.Thread(target=send_signal, daemon=True).start()
            with pytest.raises(TrialTimeoutError):
                Client(f"127.0.0.1:{listener.getsockname()[1]}", tls).call(GetSenderStatus())
        connections[0].close()
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
