# An added shard ended a recent exclusion

**Found by** a model tester of clients. After `exclude` and the addition of a shard, `sync` timed out.

**Cause.** One hash covered the boot IDs of all shards, so an addition looked like a restart.

**Fix.** An exclusion has one hash per shard, and survives if those were only added or only removed. The single hash
of an earlier release is still recognized.

**Cost.** 33 bytes per shard and exclusion. An addition together with a retirement still ends an unpublished one.

**Test.** `test_exclusion_survives_an_added_shard`.
