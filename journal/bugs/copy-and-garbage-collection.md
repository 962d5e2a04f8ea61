# Garbage collection deleted the objects of a running copy

**Found by** a model tester of the repository. `prune` ran at the destination between the check of a repeated `copy`
and its commit. The command reported a complete copy, which lacked one window's runs and pack.

**Cause.** The collector spares the objects of writers that are open or not yet opened, by the ID in their keys. Copied
keys have the original's IDs, and the destination's sequence number can be above them.

**Fix.** A copy holds an empty pin at the destination, which stops new passes of the collector. A pin expires if the
copy is paused, so the copy also tests that each object exists, before and after its commit. If one was missing, it
copies and checks everything again. A pin does not stop a pass that has already read its roots, so the copy also changes
a token, which a pass compares before each deletion.

**Limit.** A collector that is paused between that comparison and its deletion, for a whole copy, still deletes what was
garbage before the copy began and is needed after it, such as the objects of a killed copy.

| Option | Why not |
|---|---|
| No collection in a copy until its first publication | `prune` could not free a full copy. |
| Open a writer at the destination | It protects one ID, and a copy has many. |

**Cost.** Two more existence tests per object. The pin of a killed copy stops collection there until the next copy, or
until a receiver has watched it for 60 s.

**Tests.** `test_collection_at_the_destination_does_not_damage_an_update` and
`test_collector_that_is_paused_during_an_update_deletes_nothing` in `tests/repository/test_transfer.py`.
