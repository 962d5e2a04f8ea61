# The local cluster and its link

## Finding a node's process

`cluster ps` and `cluster down` run long after `cluster up` has exited, and fault tests kill nodes
at any time. A stale PID must never be signalled.

| Option | Outcome |
|---|---|
| A supervisor process | Rejected by reasoning: it can be killed too, and then the problem returns. |
| A PID file and `kill(pid, 0)` | Rejected by reasoning: zombies and reused PIDs look alive. |
| A PID file whose `flock` the node inherits | Chosen. The kernel releases the lock when the node exits, and the node needs no code for it. |

Nodes outlive the process that started them, so a test run that a time limit ends with SIGTERM would
leave its clusters running. The test configuration turns that signal into an interrupt.

## Ports

A restarted node needs its old port, so ports must not be ephemeral. The first version assumed
Linux's default ephemeral range and used 10000 to 32767. That was a wrong guess: on a host whose
range starts at 16384, a node failed with "Address already in use" on port 19572. The launcher now
reads the range.

## The link

`tc netem` needs root, which the demo must not need, so the link is a TCP proxy. An outage stalls
connections and delivers their data late. Resetting them would have been simpler, but would have
tested neither timeouts nor stale requests.

The proxy exposed a transport bug. A 2 MiB request at 2 Mbit/s failed after 4.3 s: the socket
buffers accepted the whole frame at once, and the server sent no heartbeat until it had received
all of it, so the client's inactivity timeout expired. Every retry would have failed in the same
way. With heartbeats during reception, the request completes in 8.6 s; the rate allows 8.4 s.

## The proxy's own cost

The first proxy had four blocking threads per connection. Its benchmark showed 9.76 to 9.96 Gb/s on
32 cores, but it wrote 1 MiB at a time, and TLS writes 16 KiB. Real replication of 4 GB took 5.7 s
through the proxy and 3.6 s without it: every small read woke two threads and allocated a buffer.

| Design | CPU seconds per GB (24 connections, 16 KiB writes, three alternating runs on 2 busy cores) |
|---|---|
| Four threads per connection | 3.71 to 3.88 |
| One thread, one read per connection and millisecond, reused buffers | 0.54 to 0.60 |

The three changes were not measured separately. The benchmark now writes 16 KiB from other processes.
