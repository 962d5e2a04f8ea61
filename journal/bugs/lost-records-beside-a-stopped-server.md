# Lost records made a written file on a stopped storage server look idle

**Found by** a model tester of recorded histories. A tester of the core showed the same after the addition of a metadata
server.

**Symptom.** After a write, `deregister` and the loss of the storage server, `sync --path` confirmed the file with its old
data.

**Cause.** Only that server can list its writes. Windows inferred them from records and open files, and took the absence of a
record as proof although records were lost.

**Rejected.** A pending root until the server returns needs no new state, but `restore --partial` would then omit everything
that was replicated during the outage. A scan of every inode for its placement takes days on a large Lustre, and is a rescan.
Storing the placement in each row changes the format, and leaves old rows unknown.

**Fix.** A window without records, or an outage within 10 minutes after one, makes all files of the omitted servers pending.
If the backup has more than one page of 500,000 inodes, the point names the servers as unchecked instead. No path is exact in
it, but `--partial` still has every file. Files that are pending without a known change are no longer read when the server
returns, because it then lists its own changes.

**Corrections.** A model tester of this fix showed that a partial promotion [dropped such files](partial-promotion-of-renamed-files.md) if
their directory was renamed, and that it exited with 0 for a point with unchecked servers. The 10 minutes now end at a cut, because
the write-back can directly follow the previous one.

**Cost.** In a large backup, `sync --path` waits for the whole outage if a metadata server restarts during it or just before.

**Remaining.** A client can write back later than 10 minutes after its last record. Such data was not synchronized, so a
complete point can lack it too. No server has a trace of it but the stopped one.

**Test.** `tests/sender/test_outages.py`.
