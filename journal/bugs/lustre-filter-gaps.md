# Two changes that the stream filters could miss

[The filters](../decisions/lustre-costs.md) were merged with two known gaps. Both are closed, and the first costs reads.

## A late change of times

A client's `utime` goes to the MDT, which logs it, and then to each OST. `ll_merge_attr_nolock` reports the later of their mtimes, so a cut
between the two requests has the former mtime if that is later. `ofd_attr_set` then changes the object's times without its version, and takes the ctime from the
client. The filter took an object that it had not seen for unchanged if its version and its ctime were old, so a clock that was an hour behind hid the change.

| Option | Verdict |
|---|---|
| Filter only if the OST has counted no `setattr` | Exact, but the lab's OSTs each get one in every window. |
| Carry the files whose OST mtime exceeds that of their MDT | Exact, but it includes each open file, and each file of an evicted writer for good. The list would have to survive restarts. |
| Send the neighbors' mtimes to the receivers | 31 lookups per change, which are the window's bottleneck. A stripe's mtime is also not that of its file. |
| Learn all digests from a send that is redacted to its metadata | Exact, and without the cost below. It activates a pool feature and holds a snapshot, for hours on OpenZFS 2.2 with its serial reads of spill blocks. Not built. |
| On an OST, drop an object only by its digest, and keep all digests | Chosen |

The digests were in a dictionary, at 110 bytes each, for the last 400,000 changes. They are now in copy-on-write pages by object number, at
8.5 bytes, so all 5 million objects of one of the lab's OSTs fit in 43 MB. An MDT keeps the rule of versions, without the times: `mdc_io_setattr_start` sends no
request for them, so the logged one is the only one.

The cost is the first change in each block. In the model of `test_lustre_neighbors.py`, with 32,000 old objects and 100 random writes per window:

| Window | 1 | 10 | 20 | 30 | 41 to 50 |
|---|---|---|---|---|---|
| Objects reported per changed file | 29.8 | 11.8 | 4.4 | 2.5 | 1.3 |

The former filter had 1.0 from its third stream on. So the goal of 1.5 is now **missed until each block has had about four changes**. For 2 billion files and 2,000
uniformly scattered changes per second, that is 36 hours by calculation, starting at 64,000 inode reads per second. In sum, each object is read at most once too often per start
of its agent. Blocks that were filled after that start cost nothing more.

## A hole from an older client

A client before 2.17 sends `fallocate` to the service `mdt`. `ptlrpc_server_handle_request` counts a request after its handler has returned, so a thread that
stalled after its transaction left the counters equal, and the stream with its hole was skipped. We had waited for an idle service only for `mdt_io`, because `mdt` is never idle.

A request is in `req_history` from its arrival (`ptlrpc_req_add_history`) until `ptlrpc_server_drop_request`, which follows the counter. The agent now reads that file and then
the counters, for both services. A write that is not `Complete` makes the state unknown, and the complete ones are part of it. That replaced the wait, which reads of
Data-on-MDT could also keep from ending.

The guest has no older client, so only mocks have such a request in the service `mdt`. We did not time the read of the history on a busy server.
