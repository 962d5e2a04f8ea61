# The campaign does not see a manifest copy that `verify` creates

Not fixed. A trial with seed 930000, 2 shards and `min_interval_seconds = 0.15` reported that
`copies/manifests/000000001382.json` was confirmed before the fsync of its data. No fault was active, and the final `verify` commands were running.

| Time, ms | Receiver's event |
|---|---|
| 268.1 | The first copy is durable. |
| 268.9 | A request for the state begins. |
| 275.5 | `copies/manifests` is synced, and `manifests` is not. A reader does that only after it has read the second copy. |
| 276.4 | The reply names manifest 1382. |
| 277.0 | The writer tries to link its second copy. The probe records a link before the call, so also one that fails. |

So another process had created the second copy. Any reader of a directory repository does that at once if it finds only the first, and syncs
the data before the link. The nodes and the trial's process have probes, and recorded no such link, which leaves the `verify` command.
This is a deduction from the history: the file had been collected by the end of the trial.

The check should stay as it is, and the trial's commands should run with `probe_disk_calls`.
