# A truncation that the digest missed, and an unbounded read of the request history

A review of [the two filters](lustre-filter-gaps.md) against the sources of Lustre 2.18.0 and OpenZFS 2.2.12 found these. Each was
reproduced with mocks only, in `test_lustre_neighbors.py` and `test_lustre_write_state.py`.

## A truncation that an extension follows

A stream has no hole past an object's last block. After a truncation to a block boundary and an extension to the former size, only the offset of the
FREE record that follows the OBJECT record shows the lost blocks. The digest omitted that offset, and relied on the version and the times.

Both can be equal. `__osd_sa_xattr_set` moves the version out of the spill block when the other attributes fill it, and times have whole seconds.
A Data-on-MDT file with that many attributes, changed on both sides of a cut within one second, was then dropped. The digest now includes the offset.

## The length of `req_history`

Each `read` returns about 4 KiB, and `ptlrpc_lprocfs_svc_req_history_start` finds its position by a search from the start of the list, under the
spinlock that `request_in_callback` needs. So the cost is quadratic. By default the history has only the requests of buffers in use: 69 lines of
112 bytes on the idle guest. A backlog or a raised `req_buffer_history_max` can make that a million, which would take about 10^10 steps by calculation.

The agent now reads at most 1 MiB. A longer history makes the state unknown, so the MDT's stream is read. Checking `req_buffer_history_max` instead would miss a backlog.

## Errors of that read

`ptlrpc_lprocfs_svc_req_history_show` returns `ENOENT` if the last request is culled during the read. The error failed the cut. Any `OSError` now makes the state unknown.

## Without a fault

- The format of the lines, the phase `Complete`, and the opcodes 4, 10 and 22 are those of the source. Sequence numbers derive from the time and only grow.
- A write that times out in the queue keeps the phase `Interpret` until its buffer is reused. The state is unknown that long, which costs reads but no change.
- Objects that alternate between three states were all reported, with 1, 5 and 100 pages as the limit and with bases that were used again.
- A reused object number has another FID and generation, and so another digest.
