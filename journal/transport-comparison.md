# Blocking TLS sockets against Flight, gRPC and asyncio

## Problem

One transport carries two kinds of traffic. A barrier makes small calls to hundreds of servers while
clients are frozen, so CPU time per call matters. Packs must fill a 10 Gb/s link (1,250 MB/s), so
CPU time per byte matters. The starting design named Arrow Flight.

## Method

`python experiments/transport.py` sends payloads over one loopback connection with mutual TLS and
checks each reply. Flight uses its zero-copy path, on one long-lived stream. The transports ran
alternately, three times each, on two AMD EPYC cores that other work shared (load average 5). CPU
time is the sum of client and server; wall times are only indicative.

## Results

| Transport | Small call, CPU µs | 16 MiB payloads, MB per CPU-second | MB/s | MB/s while a server thread holds the GIL |
|---|---|---|---|---|
| `fidsync.rpc`: blocking sockets, a thread per connection | 60-77 | 496-586 | 475-540 | 123-326 |
| Arrow Flight | 145-489 | 397-567 | 277-485 | 193-339 |
| gRPC, unary | 576-903 | 397-553 | 266-427 | 245-287 |
| asyncio streams | 112-139 | 225-277 | 192-256 | 90-155 |

## Choice: blocking sockets

A small call costs 2 to 8 times less than with Flight and about 10 times less than with gRPC. Bulk
transfer costs the same or slightly less: the C++ data path of Flight gains nothing, since TLS
copies every byte in either case. asyncio takes twice the CPU time per byte.

## What the choice costs

Python's `ssl` module reacquires the GIL for each 16 KiB record. Beside a thread that runs pure
Python, a connection lost 40 to 75% of its rate, even with the switch interval of 0.2 ms that
`fidsync.rpc.server` sets, and fell behind Flight in all three runs. Handlers must therefore do their
work in libraries that release the GIL, and one connection does not fill the link.
