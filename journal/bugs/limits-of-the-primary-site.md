# Limits that follow from the source and the link

A model checked each of these against the code, and looked for a fix within the existing design.

| Limit | Why it stays |
|---|---|
| After one metadata server is restored, points are no valid tree. | The source is none. Any repair would have to choose between two histories, and could drop the only name of a file. Points follow the source, and an alert names the entries. |
| With every sender down, logs pass the cap and snapshots remain. | Some process must fold the records, and every sender already watches every shard. If the file system drops the consumer instead, the next window lists the changed inodes. |
| A log passes the cap by some seconds of records. | A change log has no way to make clients wait for its reader. A lower cap leaves the same margin. |
| A full comparison follows a repository rollback. | The source's change list would be shorter, but it is valid only if the source has not reused FIDs or data versions since the older copy. The rollbacks of source servers that would reveal this were recorded in the lost part. |
| It also follows a source that cannot list its changes, or a lost page of runs. | Nothing else then names what differs. |
| Complete points age with a checkpoint that is rewritten faster than the link carries it. | Such a point needs one whole version. Partial points protect all other paths meanwhile. |
| One unreadable file keeps points partial. | Calling them complete would claim data that the backup lacks. |
| No cut is taken while a metadata server is down. | A rename between shards is logged on one of them only, so a cut without one would have half of it. |
| Resync flags grow throughout an outage. | They must name every changed FID, and merging saves little if most files are new. They take under 1% of the space of the records. The list of subtrees falls back to `/`, which still covers every change. |

Three events were each seen once on an overloaded host, and have no diagnosis: a sender that did not start within 120 s, a
recovery of 40 s after a retirement, and a timeout of `benchmarks/byte_costs.py`. No later run has repeated the first or the last.
