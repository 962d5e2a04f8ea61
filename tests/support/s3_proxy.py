"""An HTTP proxy that delays and counts the requests to an S3 server."""

import contextlib
import fcntl
import multiprocessing
import os
import random
import re
import socket
import threading
import time
from collections import Counter

from fidsync.config import parse_address

OPERATIONS = ["get", "put", "list", "delete"]
SUBJECTS = ["manifests", ".parquet", ".pack", "probes", "other"]
KINDS = [f"{operation} {subject}" for operation in OPERATIONS for subject in SUBJECTS]
PIPE_BYTES = 1 << 20
TAIL_SECONDS = (1, 3)


class S3Proxy(contextlib.ExitStack):
    """`environment` selects the proxy. Its processes splice the bodies, so it passes 10 Gb/s.

    The share `tail_fraction` of the requests takes `TAIL_SECONDS` instead of `delay_seconds`.
    """

    def __init__(self, environment, delay_seconds=0.02, process_count=1):
        super().__init__()
        context = multiprocessing.get_context("spawn")
        self.delay_seconds = context.Value("d", delay_seconds, lock=False)
        self.tail_fraction = context.Value("d", 0.0, lock=False)
        self._counts = context.Array("q", len(KINDS))
        listener = self.enter_context(socket.create_server(("127.0.0.1", 0), backlog=4096))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.environment = environment | {"AWS_ENDPOINT_URL": url}
        upstream = parse_address(environment["AWS_ENDPOINT_URL"].removeprefix("http://"))
        for _ in range(process_count):
            arguments = listener, upstream, self.delay_seconds, self.tail_fraction, self._counts
            process = context.Process(target=accept_connections, args=arguments, daemon=True)
            process.start()
            self.callback(process.kill)

    @contextlib.contextmanager
    def count_requests(self):
        """Yield a counter that receives the requests of the block, by kind."""
        counts, start_counts = Counter(), self._counts[:]
        yield counts
        for kind, start_count, end_count in zip(KINDS, start_counts, self._counts[:], strict=True):
            counts[kind] = end_count - start_count


def classify_request(line):
    operation = {"GET": "get", "HEAD": "get", "PUT": "put"}.get(line.split()[0], "delete")
    subject = next((subject for subject in SUBJECTS if subject in line), "other")
    return f"{'list' if 'list-type' in line else operation} {subject}"


def accept_connections(listener, *settings):
    while True:
        arguments = listener.accept()[0], *settings
        threading.Thread(target=forward_requests, args=arguments, daemon=True).start()


def forward_requests(client, upstream, delay_seconds, tail_fraction, counts):
    with contextlib.suppress(OSError), client, socket.create_connection(upstream) as server:
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=forward_replies, args=[server, client], daemon=True).start()
        try:
            while header := receive_header(client):
                with counts:
                    counts[KINDS.index(classify_request(header.split(b"\r")[0].decode()))] += 1
                is_slow = random.random() < tail_fraction.value
                time.sleep(random.uniform(*TAIL_SECONDS) if is_slow else delay_seconds.value)
                server.sendall(header)
                if length := re.search(rb"(?i)\ncontent-length: *([0-9]+)", header):
                    splice_bytes(client, server, int(length[1]))
        finally:
            server.shutdown(socket.SHUT_RDWR)


def forward_replies(server, client):
    with contextlib.suppress(OSError):
        splice_bytes(server, client, 1 << 62)
        client.shutdown(socket.SHUT_RDWR)


def receive_header(connection):
    header = b""
    while b"\r\n\r\n" not in header and (data := connection.recv(4096, socket.MSG_PEEK)):
        head, separator, _ = (header + data).partition(b"\r\n\r\n")
        header += connection.recv(len(head + separator) - len(header))
    return header


def splice_bytes(source, destination, byte_count):
    reader, writer = os.pipe()
    try:
        with contextlib.suppress(PermissionError):  # A user's total size of pipes is limited.
            fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        while length := byte_count and os.splice(source.fileno(), writer, byte_count):
            byte_count -= length
            while length:
                length -= os.splice(reader, destination.fileno(), length)
    finally:
        os.close(reader)
        os.close(writer)
