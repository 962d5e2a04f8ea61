# Limits that only Lustre can remove

A model reviewed the documented limits for a fix, against the source of Lustre 2.18.0. None has a test in CI, because each
is behavior of Lustre's kernel modules.

**A cut is not one moment for file data.** The barrier exists only on the MDTs. Data in a client's cache is on no server, and
no interface lets a server make all clients flush and then wait. A snapshot of one OST cannot be ordered against writes to
another without blocking those. Reading each open file on the live mount before the barrier would flush it, but its writer
can dirty it again at once. Later points contain what one misses.

**A client can be evicted by a deadlock of `link` and batched statahead.** It was [reproduced without
fidsync](../decisions/lustre-eviction.md). The setting that avoids it belongs to every client of the site, on most of which no agent runs.

**A blocked call can wait longer than one barrier.** A frozen MDT answers `EINPROGRESS`, and the client chooses when to
resend, with a growing delay. fidsync sees neither the waiting requests nor their timers. It can only space its barriers,
which it does unless the operator raises `max_frozen_fraction` or calls `sync` repeatedly.

**A stopped OST with queued destroys delays cuts, or its own recovery.** A barrier waits in `osp_sync` for each queue unless
the import is inactive, and `lod_sync` skips only targets that were marked after the same error. The only way to make an
import inactive invalidates it, so that the OST's recovery waits for its timeout. `failover_timeout_seconds`
[chooses between the two](../decisions/lustre-cuts.md#a-stopped-ost).
