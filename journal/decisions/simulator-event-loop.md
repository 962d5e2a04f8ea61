# Threads or an event loop in the simulator's servers

## Problem

The first servers used the shared RPC server, with a thread per connection and one lock around the
tables. On 32 cores they could not sustain 40,000 changes/s, so the simulator was the limit of every
replication benchmark. An operation costs only 8 to 25 µs in isolation, but a metadata server spent
170 µs per change. Its profile showed about 50 threads waiting for sockets, the lock and the log.
Each TLS read, compression and sync passes the GIL to another thread, and each client batch caused
up to 14 two-phase commit calls.

## Steps

`python -m benchmarks.simulator`, 32 cores, 8 shards, 4 storage servers, 0.5 to 1 million files,
ranges over two or three runs. The steps were measured in separate runs, and the changes within a
row were not measured separately.

| Version | Changes/s of 40,000 | p50 latency | Frozen per barrier | Changes/s of 100,000 |
|---|---|---|---|---|
| Threads (`8ff90e6`) | 36,000 | 450-510 ms | 34-43 ms | 44,000-54,000 |
| One uvloop event loop; transaction steps merged per peer; cleaner without scans (`ce7a062`) | 39,500-40,000 | 73-86 ms | 8-10 ms | 80,000-83,000 |
| Busy clients space their batches; work sliced by time (`bff85d0`) | 39,400-39,900 | 48-57 ms | 7-9 ms | 85,000-89,000 |

The event loop also removed the table lock. Its cost is a second implementation of the framing, in
`sim/transport.py`.

## Wrong guesses

- Spacing client batches was expected to lower the servers' CPU use at 40,000 changes/s. It stayed at
  185 µs per change, against 84 µs at the peak rate: batches shrink until a server is busy, so CPU use
  says little about its headroom.
- Slices of a fixed number of items gave bulk reads too small a share of a busy loop, because 50
  small record blocks take far less than a millisecond.
- `msgspec.msgpack.decode(type=...)` was assumed to cache its type. For a union it does not, which
  cost 45 µs per message.
- A ping of all servers before each freeze protected clients from a dead server, but the coordinator
  counted it as frozen time. The cycle lists the snapshots on all servers anyway, so it was removed.

## 400 storage servers

Barrier requests reach more than 8 storage servers through relays, 20 groups of 20 at this size. The
direct version was never measured: an attempt with 408 threaded servers in one process overloaded
the 2-core development machine and gave no result. With relays and all 408 processes on 32 cores,
under load, a barrier still froze clients for 135 to 300 ms. That machine is close to saturation,
because almost every write is its own request and commit (407 µs of storage server time per change).

Timing each phase of 15 barriers later separated the fan-out from that saturation. Times are in ms;
the phases are medians, and the frozen time is the mean on the slowest server.

| Shards, storage servers | Load | Freeze | Snapshot | Thaw | Caller's CPU before the thaw | Frozen |
|---|---|---|---|---|---|---|
| 8, 400 | None | 9 | 9 | 14 | 6 | 21 |
| 8, 400 | 40,000 changes/s | 31 | 24 | 53 | 6 | 104 |
| 64, 4 | None | 5 | 3 | 4 | 7 | 8 |
| 64, 4 | 40,000 changes/s | 17 | 12 | 32 | 9 | 38 |

## Log writes without a thread

Each commit woke a thread, which took the GIL several times, although a sync on tmpfs takes
microseconds. A small write now runs on the event loop while syncs average under 0.5 ms. It is still
synced before any reply. One run of each, on tmpfs:

| Measure | Always a thread | On the event loop |
|---|---|---|
| Frozen per barrier, 400 storage servers under load | 104 ms | 53 ms |
| Changes/s of 40,000 with half on one shard | 33,600 | 39,750 |

On ext4 with 200,000 files, both versions sustained the skewed load.
