# Exchanged servers of the simulator gave a complete point with wrong data

**Found by** exchanging two tables of `source.storage_servers`, and reloading during a backfill job. The state was `ok`, and
`verify --against-source` found 7 of 8 files different.

**Cause.** A simulator's server is known by its position in the list. The senders compared only the set of positions with the file system's,
and a server reports the stripes of another one as holes. A restart with such a file had the same effect. Lustre's adapter asks each agent for
its targets, and is not affected.

**Fix.** A reload refuses a file in which a server's name or address has moved to another position. A sender that starts with one compares both
with the membership, and then takes no cut and reads no snapshot.

**Not covered.** Calls for records and state do not read the membership. They rely on the sender's periodic check of the servers.

**Tests.** `test_exchanged_servers_are_neither_cut_nor_read` in `tests/sim/test_membership.py`, and
`test_reload_cannot_move_a_server_to_another_position` in `tests/test_reload.py`.
