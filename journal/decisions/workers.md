# One process per core, behind one address

## Problem

A sender or receiver used one to two cores, so an operator had to list several per host. The coordinator and the leader shared their GIL with tasks,
and lookups shared theirs with packs: `LookupInodes` [took 2 s](../measurements/window-before-0.4.md) on hosts that were mostly idle.

## Options

Only the chosen one was built.

| Option | Drawback |
|---|---|
| A port for each worker | Firewalls, NAT and `listen_address` would need port ranges, and existing configurations can have adjacent ports. |
| `SO_REUSEPORT` | The kernel chooses the worker, so a caller can neither separate lookups from packs nor balance its calls. |
| The main process forwards requests | It would copy and encrypt every pack. |
| The caller names a worker in two bytes before TLS, and the main process passes the descriptor (chosen) | A proxy must pass TCP through, which mutual TLS requires anyway. |

Heartbeats carry the indexes of each node's running workers, by lane. A third of a receiver's workers serve lookups: each of them decodes and caches the same runs, so more
would cost memory and misses. The default is the host's cores divided by its entries, so a configuration with several entries per host starts no more processes than it has cores.
`cluster up` defaults to none, because all its nodes share one host. The fault campaign uses two on odd seeds.

## Results

[On one machine](../measurements/window-steps-1-to-3.md), and [on separate ones](../measurements/window-on-separate-machines.md).
I had not foreseen the cost with 400 storage servers: each worker opens its own connections and learns its own upload limit, and twice as many tasks each call every server.
The mean peak of a receiver with 8 workers was 5.7 GiB, and that of a sender with 4 was 2.2 GiB.

[Range owners](range-owners.md) later added the loading of a base before the first lookup.
