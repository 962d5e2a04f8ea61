"""Compare fidsync's RPC with Arrow Flight, gRPC and asyncio streams, all over mutual TLS.

Usage: python experiments/transport.py.
The results are in journal/decisions/transport-comparison.md.
Each server runs in its own process and replies with the length and the last bytes of the payload.
"""

import asyncio
import multiprocessing
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import grpc
import psutil
import pyarrow as pa
from pyarrow import flight

from fidsync.config import TlsConfig
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Request, create_tls_context, get_common_name
from fidsync.rpc.server import Server

DURATION_SECONDS = 1.0
REPEAT_COUNT = 3
SMALL_PAYLOAD_BYTES = 100
LARGE_PAYLOAD_BYTES = 16 << 20
GRPC_OPTIONS = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]

Call = Callable[[bytes], bytes]


class Upload(Request[bytes]):
    data: memoryview


def compute_reply(payload: bytes | memoryview) -> bytes:
    return len(payload).to_bytes(4) + bytes(payload[-12:])


def read_certificate(tls: TlsConfig) -> tuple[bytes, bytes]:
    return Path(tls.certificate_file).read_bytes(), Path(tls.key_file).read_bytes()


def start_rpc_server(tls: TlsConfig) -> tuple[object, int]:
    server = Server("127.0.0.1:0", tls, {Upload: lambda request: compute_reply(request.data)})
    return server, server.port


def connect_rpc(tls: TlsConfig, port: int) -> Call:
    client = Client(f"127.0.0.1:{port}", tls)
    return lambda payload: client.call(Upload(memoryview(payload)))


class FlightServer(flight.FlightServerBase):
    def do_exchange(self, context, descriptor, reader, writer) -> None:
        for chunk in reader:
            writer.write_metadata(compute_reply(memoryview(chunk.data[0].buffers()[1])))


def start_flight_server(tls: TlsConfig) -> tuple[object, int]:
    certificate, key = read_certificate(tls)
    server = FlightServer(
        "grpc+tls://127.0.0.1:0",
        tls_certificates=[(certificate, key)],
        verify_client=True,
        root_certificates=certificate,
    )
    return server, server.port


def connect_flight(tls: TlsConfig, port: int) -> Call:
    """Use Flight's zero-copy path: record batches on one long-lived stream."""
    certificate, key = read_certificate(tls)
    client = flight.connect(
        f"grpc+tls://127.0.0.1:{port}",
        tls_root_certs=certificate,
        cert_chain=certificate,
        private_key=key,
    )
    writer, reader = client.do_exchange(flight.FlightDescriptor.for_command(b"upload"))
    schema = pa.schema({"data": pa.uint8()})
    writer.begin(schema)

    def upload_payload(payload: bytes) -> bytes:
        column = pa.Array.from_buffers(pa.uint8(), len(payload), [None, pa.py_buffer(payload)])
        writer.write_batch(pa.record_batch([column], schema=schema))
        return reader.read_chunk().app_metadata.to_pybytes()

    return upload_payload


def start_grpc_server(tls: TlsConfig) -> tuple[object, int]:
    certificate, key = read_certificate(tls)
    method = grpc.unary_unary_rpc_method_handler(lambda payload, _: compute_reply(payload))
    handler = grpc.method_handlers_generic_handler("Receiver", {"Upload": method})
    server = grpc.server(ThreadPoolExecutor(4), [handler], options=GRPC_OPTIONS)
    credentials = grpc.ssl_server_credentials([(key, certificate)], certificate, True)
    port = server.add_secure_port("127.0.0.1:0", credentials)
    server.start()
    return server, port


def connect_grpc(tls: TlsConfig, port: int) -> Call:
    certificate, key = read_certificate(tls)
    credentials = grpc.ssl_channel_credentials(certificate, key, certificate)
    channel = grpc.secure_channel(f"127.0.0.1:{port}", credentials, GRPC_OPTIONS)
    return channel.unary_unary("/Receiver/Upload")


def start_asyncio_server(tls: TlsConfig) -> tuple[object, int]:
    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            length = int.from_bytes(await reader.readexactly(4))
            writer.write(compute_reply(await reader.readexactly(length)))

    loop = asyncio.new_event_loop()
    context = create_tls_context(tls, is_server=True)
    server = loop.run_until_complete(
        asyncio.start_server(serve_connection, "127.0.0.1", 0, ssl=context, limit=1 << 25)
    )
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return server, server.sockets[0].getsockname()[1]


def connect_asyncio(tls: TlsConfig, port: int) -> Call:
    loop = asyncio.new_event_loop()
    context = create_tls_context(tls, is_server=False)
    reader, writer = loop.run_until_complete(
        asyncio.open_connection("127.0.0.1", port, ssl=context)
    )

    async def upload_payload(payload: bytes) -> bytes:
        writer.writelines([len(payload).to_bytes(4), payload])
        return await reader.readexactly(16)

    return lambda payload: loop.run_until_complete(upload_payload(payload))


TRANSPORTS = {
    "fidsync.rpc": (start_rpc_server, connect_rpc),
    "Flight": (start_flight_server, connect_flight),
    "gRPC": (start_grpc_server, connect_grpc),
    "asyncio": (start_asyncio_server, connect_asyncio),
}


def run_server(name: str, tls: TlsConfig, pipe: Connection) -> None:
    """Serve until killed. After a message on `pipe`, compete with the server for the GIL."""
    sys.setswitchinterval(0.0002)  # As in fidsync.rpc.server, for every transport.
    _server, port = TRANSPORTS[name][0](tls)
    pipe.send(port)
    pipe.recv()
    while True:
        pass


def measure_call(call: Call, payload_bytes: int, server: psutil.Process) -> tuple[float, float]:
    """Return the wall seconds and the CPU seconds of both processes for one call."""

    def read_cpu_seconds() -> float:
        return time.process_time() + sum(server.cpu_times()[:2])

    payload = random.randbytes(payload_bytes - payload_bytes % 8)  # Arrow pads to 8 bytes.
    call(payload)
    call_count, start_time, start_cpu_seconds = 0, time.perf_counter(), read_cpu_seconds()
    while (elapsed_seconds := time.perf_counter() - start_time) < DURATION_SECONDS:
        assert call(payload) == compute_reply(payload)
        call_count += 1
    return elapsed_seconds / call_count, (read_cpu_seconds() - start_cpu_seconds) / call_count


def measure_transport(name: str, tls: TlsConfig) -> list[float]:
    context = multiprocessing.get_context("spawn")
    pipe, server_pipe = context.Pipe()
    process = context.Process(target=run_server, args=(name, tls, server_pipe))
    process.start()
    try:
        call = TRANSPORTS[name][1](tls, pipe.recv())
        server = psutil.Process(process.pid)
        small = measure_call(call, SMALL_PAYLOAD_BYTES, server)
        large = measure_call(call, LARGE_PAYLOAD_BYTES, server)
        pipe.send(None)
        contended, _ = measure_call(call, LARGE_PAYLOAD_BYTES, server)
    finally:
        process.kill()
    rates = [LARGE_PAYLOAD_BYTES / seconds / 1e6 for seconds in (*large, contended)]
    return [seconds * 1e6 for seconds in small] + rates


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
            "-addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem"
        )
        subject = ["-subj", f"/CN={get_common_name('primary')}"]
        subprocess.run(command.split() + subject, cwd=directory, check=True, capture_output=True)
        certificate = f"{directory}/certificate.pem"
        tls = TlsConfig(
            ca_file=certificate, certificate_file=certificate, key_file=f"{directory}/key.pem"
        )
        print("transport | call us | call CPU us | MB/s | MB per CPU-second | MB/s, GIL contended")
        for _ in range(REPEAT_COUNT):
            for name in TRANSPORTS:
                print(name, *map(round, measure_transport(name, tls)), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
