# Blocking TLS sockets against Flight, gRPC and asyncio

## Problem

One transport carries two kinds of traffic. A barrier makes small calls to hundreds of servers while
clients are frozen, so CPU time per call matters. Packs must fill a 10 Gb/s link (1,250 MB/s), so
CPU time per byte matters. The starting design named Arrow Flight.

## Method

`python experiments/transport.py` sends payloads over one loopback connection with mutual TLS and
checks each reply. Flight uses its zero-copy path, on one long-lived stream. The transports ran
alternately, three times each, on two AMD EPYC machines that other work shared. CPU time is the sum of
client and server. The last column adds a server thread that runs pure Python.

## Results

| Transport | Cores | Small call, CPU µs | 16 MiB payloads, MB per CPU-second | MB/s | MB/s, GIL contended |
|---|---|---|---|---|---|
| `fidsync.rpc`: a thread per blocking socket | 32 | 117-188 | 370-404 | 676-744 | 70-76 |
| Arrow Flight | 32 | 701-937 | 310-350 | 475-580 | 599-780 |
| gRPC, unary | 32 | 1,288-1,936 | 316-360 | 458-559 | 550-703 |
| asyncio streams | 32 | 203-283 | 284-300 | 345-368 | 69-71 |
| `fidsync.rpc` | 2 | 60-77 | 496-586 | 475-540 | 123-326 |
| Arrow Flight | 2 | 145-489 | 397-567 | 277-485 | 193-339 |
| gRPC, unary | 2 | 576-903 | 397-553 | 266-427 | 245-287 |
| asyncio streams | 2 | 112-139 | 225-277 | 192-256 | 90-155 |

## Choice: blocking sockets

On 32 cores a small call costs a fifth of Flight's CPU time and a tenth of gRPC's. Bulk transfer is
also slightly cheaper: the C++ data path of Flight gains nothing here, where TLS copies every byte.

## What the choice costs

Python's `ssl` module reacquires the GIL for each 16 KiB record. Beside a thread that runs pure
Python, each record waits one switch interval: 16 KiB per 0.2 ms is 82 MB/s, and 70-76 MB/s was
measured. Flight and gRPC lose nothing. The first runs, on two busy cores, hid most of this effect.
Handlers must therefore do their work in libraries that release the GIL, and filling the link takes
several processes.
