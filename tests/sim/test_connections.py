"""Fan-outs to the servers of the simulator."""

import threading
from contextlib import ExitStack, closing

from fidsync.cluster.certificates import create_certificates, get_tls_config
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping
from fidsync.rpc.server import Server
from fidsync.sim.connections import try_calls

SERVER_COUNT = 12


def test_fan_out_opens_its_connections_concurrently(tmp_path):
    class WaitingServer(Server):
        """Begins its handshake only once every server has a connection."""

        def _serve_connection(self, plain):
            try:
                barrier.wait()
            except threading.BrokenBarrierError:
                plain.close()
            else:
                super()._serve_connection(plain)

    create_certificates(tmp_path / "certificates")
    tls = get_tls_config(tmp_path / "certificates", "primary")
    barrier = threading.Barrier(SERVER_COUNT, timeout=20)
    with ExitStack() as stack:
        servers = [
            stack.enter_context(closing(WaitingServer("127.0.0.1:0", tls, {})))
            for _ in range(SERVER_COUNT)
        ]
        clients = [Client(f"127.0.0.1:{server.port}", tls, 60) for server in servers]
        for _ in range(2):  # The second fan-out would wait for the barrier if it reconnected.
            assert try_calls((client, Ping()) for client in clients) == [None] * SERVER_COUNT
