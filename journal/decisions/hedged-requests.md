# Hedged requests

## The problem

A window makes 100 to 500 store requests in about six rounds. If 1% of requests take 1 to 3 s, a window of
200 meets one with a probability of 87%. A request that got no reply waited 30 s. And 32 threads turned 300
existence checks into ten round trips.

All measurements are on three cores, which the client shared with MinIO and a proxy that adds 100 ms.

## Threads or an event loop

A batch of 300 one-byte reads, in three runs after a warm-up. `experiments/store_concurrency.py` has the
four designs; these figures are from its prototype, with an asyncio proxy. The limit is 0.1 s.

| Design | Seconds | CPU per request, µs |
|---|---|---|
| 32 threads (before) | 1.05–1.06 | 294–302 |
| 512 threads | 0.18–0.23 | 271–289 |
| obstore's async API on asyncio | 0.19–0.24 | 302–340 |
| The same on uvloop (chosen) | 0.18–0.19 | 192–231 |

A synchronous call cannot be cancelled either. So each process has one uvloop thread, which starts with the
first request. `call_concurrently` keeps 32 threads, because its functions hold whole objects in memory.

The finished store, with retries and hedging, in three alternating runs:

| | Before | After |
|---|---|---|
| 300 ranges, s | 1.05–1.07 | 0.19–0.26 |
| CPU per range of that batch, µs | 342–373 | 273–377 |
| One `get` without delay, ms | 1.5–1.6 | 1.8–3.2 |
| CPU of that `get`, µs | 461–493 | 815–1,574 |
| 300 ranges beside a thread that holds the GIL, s | 1.12–1.20 | 0.27–0.36 |
| One `get` beside that thread, ms | 13 | 23–27 |

A single request is the cost: it passes between more threads, and each needs the GIL.

## What may be duplicated

| Request | Duplicated | Effect of a late duplicate |
|---|---|---|
| Read, check, listing page | Yes | None. |
| `put` or `create` below `data/`, and its copy | Yes | It writes the same content. After a deletion it is a late upload, which the second listing or the audit finds. |
| `create` of a manifest, and its copy | Yes | It fails, or recreates a deleted manifest, as a paused writer can. All attempts carry one write ID, which identifies a conflict with one's own attempt. |
| Any other write, including the repair of a manifest; deletions | No | It could undo a newer write. |

The last kind keeps its timeout of 30 s. A server can execute a request after the client has closed the
connection, so a shorter timeout would make that hazard more frequent.

## When to send a duplicate

The first idea was a hedge at the p95, with a budget of 5%. But 5% of requests exceed the p95 by definition,
so they spend the budget, and a real straggler often finds it empty. Now half of the bucket is reserved at
the p95, and nothing at three times the p95. On a simulated clock, with 60 windows of 200 requests, lognormal
latencies around 100 ms and the tail:

| Policy | Median, s | Mean, s | p90, s | Extra requests |
|---|---|---|---|---|
| Timeouts only | 2.95 | 3.17 | 5.34 | 0.3% |
| Hedge at the p95 | 0.96 | 1.39 | 2.86 | 5.0% |
| With the reserve (chosen) | 0.94 | 0.96 | 1.11 | 4.8% |

- Latencies are kept per operation and size class, and budgets per size class. The classes double from
  256 KiB. With one budget, small checks would pay for duplicates of large packs on a full link.
- A `get` or a large range is hedged only until its headers arrive. Its size is unknown or an upper bound,
  and the body is then transferred once. A body that stalls still takes 30 s to fail.
- A timeout that cancels would need 11 s and three attempts for each request to a store that takes 5 s. So
  the timeout of 2 s starts another attempt and keeps the first. It rises to twice the latest latency or
  the p95, and at most 16 such attempts are in flight.
- A duplicate's transient error is ignored. Otherwise status 409, from a conflict with the first attempt,
  would cancel that attempt every time.

## Results

Six rounds of 2, 30, 12, 154, 1 and 1 requests, whose limit is 0.6 s. Three alternating runs, each with a new
store object, of 5 windows without the tail, and of 8 (before) or 14 (after) with it. Every pack was read back.

| | Before | After |
|---|---|---|
| No tail: median, s | 1.14, 1.12, 1.09 | 0.75, 0.79, 0.80 |
| Tail: median, s | 3.47, 3.59, 2.31 | 0.92, 0.92, 1.07 |
| Tail: maximum, s | 6.46, 6.03, 3.86 | 6.02, 1.61, 1.80 |
| Requests per window | 200 | 205–208 |

The 6.02 s were the first window, when the store had neither samples nor budget. The gain without the tail is
that of the event loop alone.

A local cluster under 200 changes/s, for 25 s per phase, before a window's rounds were reduced:

| Recovery point age, s | Before | After |
|---|---|---|
| No tail: median | 4.7, 4.7, 4.9 | 4.7, 4.9, 4.7 |
| Tail: median | 8.3, 4.9, 5.3 | 5.2, 5.7, 5.0 |
| Tail: maximum | 14.0, 7.8, 7.5 | 9.0, 9.2, 8.0 |

That shows no reliable gain: a phase has about six windows, and in two of three runs the tail hardly
affected the old version. The receivers used 1.5 to 2.3 CPU seconds per phase, against 1.2 to 1.6.

## The client

From the source of obstore and object_store:

- With `max_retries` 0, neither a request nor a broken body is retried.
- A listing returns a short chunk only at its end, so that ends the listing without another call.
- Async calls end on the client's own threads, which take the GIL. One process of 80 crashed with SIGSEGV
  when it exited just after a cancellation. The client does not report when it has finished with a
  cancelled request. So an exit handler cancels all requests, and waits until 0.5 s after the last
  cancellation. None of 400 crashed after that.

Not measured: Amazon S3, SeaweedFS, and large uploads on a full link. In a versioned bucket, a duplicate `put`
can leave a noncurrent version.
