"""A TCP proxy for the outgoing connections of one node, run as a process of its own.

It prints the proxy address for each peer address in its arguments, then reads one `ProxyState` per
line from standard input. A blocked direction holds its bytes and delivers them when the partition
heals, as TCP retransmission does, so a request can execute long after its caller timed out.
"""

import contextlib
import socket
import sys
import threading

import msgspec

BUFFER_BYTES = 1 << 18


class ProxyState(msgspec.Struct):
    """Each set contains peer addresses."""

    blocked_requests: set[str] = set()
    blocked_replies: set[str] = set()
    corrupted: set[str] = set()


class Proxy:
    def __init__(self):
        self._state = ProxyState()
        self._state_changed = threading.Condition()

    def set_state(self, state):
        with self._state_changed:
            self._state = state
            self._state_changed.notify_all()

    def add_peer(self, peer_address):
        """Return the address that forwards to `peer_address`."""
        host = peer_address.partition(":")[0]
        listener = socket.create_server((host, 0), backlog=1024)
        start_thread(self._accept_connections, listener, peer_address)
        return f"{host}:{listener.getsockname()[1]}"

    def _accept_connections(self, listener, peer_address):
        while True:
            start_thread(self._serve_connection, listener.accept()[0], peer_address)

    def _serve_connection(self, client, peer_address):
        host, port = peer_address.split(":")
        with client, contextlib.suppress(OSError):
            # The TCP handshake needs both directions.
            self._wait_until_unblocked(peer_address, "blocked_requests")
            self._wait_until_unblocked(peer_address, "blocked_replies")
            with socket.create_connection((host, int(port))) as server:
                for connection in (client, server):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                reply_thread = start_thread(
                    self._forward_bytes, server, client, peer_address, "blocked_replies"
                )
                self._forward_bytes(client, server, peer_address, "blocked_requests")
                reply_thread.join()

    def _forward_bytes(self, source, destination, peer_address, direction):
        buffer = memoryview(bytearray(BUFFER_BYTES))
        with contextlib.suppress(OSError):
            while length := source.recv_into(buffer):
                self._wait_until_unblocked(peer_address, direction)
                if peer_address in self._state.corrupted and length > 2048:
                    buffer[length // 2] ^= 1  # Handshakes are shorter, so data is what it damages.
                destination.sendall(buffer[:length])
        self._wait_until_unblocked(peer_address, direction)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def _wait_until_unblocked(self, peer_address, direction):
        with self._state_changed:
            self._state_changed.wait_for(
                lambda: peer_address not in getattr(self._state, direction)
            )


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def main():
    proxy = Proxy()
    print(*(proxy.add_peer(address) for address in sys.argv[1:]), flush=True)
    for line in sys.stdin:
        proxy.set_state(msgspec.json.decode(line, type=ProxyState))


if __name__ == "__main__":
    main()
