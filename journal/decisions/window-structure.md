# One open plan in the manifest, and no pipelining

## Problem

A window must survive its coordinator, two coordinators must be safe, and garbage collection must
know which unreferenced objects are still needed. The starting design had plans as separate objects
and allowed a window to start before its predecessor was published.

## Options

1. **Separate plan objects, pipelined windows.** Point age approaches one interval plus one window.
   But a pipelined window compares chunks with unpublished outputs, is abandoned with its
   predecessor, and the collector needs a second protocol to decide which plans are alive. Not built.
2. **The plan is a field of the manifest.** Opening a plan is a commit, and fences the previous
   one. The plan's ID is that manifest's sequence number, so the collector decides from one object.
   It costs a second commit per window.

## Choice

Option 2. The first measurement on 32 cores (1 million files, 4 senders, 34,000 changes/s) showed
that pipelining had little to gain: of 20 s, the coordinator spent 5.7 s waiting for the budget of
frozen time, and 0.8 s between cuts and first tasks, which includes the additional commit. A
barrier of 35 to 60 ms at a 1% budget spaces cuts 3.5 to 6 s apart, whatever the window costs.

Task results are stored under the hash of the task's description. A new coordinator reruns the same
deterministic code and finds them, so there is no resume logic apart from that cache.

## Cut interval

The first rule was 1.25 times the median of the last nine barrier durations, divided by the budget.
The median was meant to ignore an expired barrier (2 s, which is 200 s of budget). It also ignored
the long tail and lagged behind a rising load: clients were frozen for 1.3 to 1.8% of 15 to 20 s
runs. The rule is now the mean, with each duration clipped at three times the median or 10 s of
budget, whichever is larger. Failed barriers are not samples: two timeouts just after a failover
would have been the median.

## Cut time

The first version used `max(now, previous + 1)`, so that times never decrease. A review by reading
found that one forward jump of a sender's clock then kept all later cut times in the future, and
`--at` selected a wrong point. Only skew under 10 s is hidden now, and point IDs define the order.
