# Windows took minutes after the link slowed down under the lab workload

**Found by** the fault campaign, with seed 35000 at 20,000 changes/s.

**Symptom.** After the link dropped to 1 MiB/s, two windows took 53 and 75 s, although they stored only 29 MB. The trial
requires a point within 120 s.

**Wrong guesses.** Repeated tasks, lookups and the backfill jobs that end after 2 s. A log of every call showed instead that
a lone request of 376 KB took 8 s, which is a 23rd of the link.

**Cause.** There were two. The window waited 20 s beyond its budget for 22 packs that were sized for the fast link. After it
gave them up, the link emulator still transmitted them: its sockets had buffered 128 MB, and it ignored the resets. A real
link has no such buffer, because unsent data stays at the sender, which discards it.

**Fix.** A pack of over 2 MiB is given up 4 s after its deadline, and the next packs have the minimum size. With only that,
the time from the slowdown to a new point fell from 112 and over 122 s to 94 s. The emulator now stops reading a connection
whose reset it has seen; data in flight still arrives. The next trial with a slowed link had windows of 17 and 39 s.

**Rejected.** A limit of 4 s for every pack would make windows on a link that is always slow discard all their uploads.

**Cost.** On a store that stalls for seconds, more packs are sent twice.

**Test.** `tests/sender/test_uplink.py`, and `test_unsent_data_of_a_reset_connection_does_not_use_the_link` in
`tests/cluster/test_link.py`.
