# Few store requests in sequence

## Problem

An ordinary window [waited for 39 to 58 store requests](../measurements/window-before-0.4.md) in sequence. At 100 ms each, half the lab workload
had a maximum age of 17 s on 3.4 busy cores. Most were existence checks, which a fix for lost runs had added to every lookup and to the cache.
[Each change's gain](../measurements/window-steps-1-to-3.md) was timed by itself.

## The opening of a plan

| Option | Result |
|---|---|
| Commit the plan, then start the tasks | The former rule. It cost a listing, a manifest and its copy before the first task. |
| Store no plan for an ordinary window, as first designed | Not built. Resumption, fencing, the collector's roots and `status` would each have needed a second case. |
| Reserve the ID at the last publication, and commit the plan beside the tasks (chosen) | The tasks do not wait, and everything after them is unchanged. That commit is also the second manifest, which confirms the last publication. |

The cost is one manifest per window that the second option would save. An idle cluster therefore still commits twice per cut.
The confirmation is deferred only if the next cut is already due and no `sync` waits, so a lightly loaded cluster clears its logs as before.

The first version identified a base by its cut and its ID. That was wrong: [another publication can replace a lost one](../bugs/replaced-publication.md) with both.

## Existence checks

| Option | Result |
|---|---|
| Check each tier's runs in each lookup, and each cached object every 10 s | The former rule: several rounds in each of several lookups in sequence. |
| Check all live runs in each window | Not built. The cost would follow the number of files. |
| Return the IDs of the runs that a lookup has read, and check their union at the commit (chosen) | One round, shared with the validation of the outputs and the listing of the chain. The checks follow the cut by construction. |

## Smaller changes

- **Runs beside packs.** A task waits only for a pack's admission, and writes its run at once. If an upload is given up, it writes the run again without that pack.
- **Weights through the coordinator**, up to a million records. This saves up to three rounds before the first chunk task. The frames are about 15% larger than
  Parquet, and bypass the admission queue, so a bandwidth limit disables them.
- **Any number of compaction claims in one manifest.** A claim is identified by its ID and its input runs. An index, as first designed, would change as others end.
  Sharing IDs let a window [publish a compaction's run](../bugs/forged-run-of-a-compaction.md), so those have their own key.
- **[Hedged requests](hedged-requests.md).**

## Result

The target of six is missed. A window with the lab's kinds of change waits for 6 or 7 requests:

1. The inodes' run.
2. A stored range to compare.
3. In some windows, a second range, or a pack beyond a task's four concurrent uploads.
4. The packs and the chunks' run.
5. The listing of the chain, with all checks.
6. The manifest.
7. Its copy.

A window over 2 s reads the newest manifest again, and a full page of points or runs adds a write, which makes 9. The count assumes a warm cache.
