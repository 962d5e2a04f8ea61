# First use

## Problem

A local cluster runs as one user, with the keys of both sites in one directory. A real deployment
has neither property, so passing tests said little about it.

## Trial

As an unprivileged user with Debian's Python 3.11.2: `make demo` in a fresh clone, and `fidsync demo`
from a wheel in another environment. Then `fidsync init --source simulator`, one directory per site
with only that site's key, each node started by hand, and a drill as root. The systemd units were
only checked with `systemd-analyze verify`; they have not run.

## Findings

| Finding | How it was found | Change |
|---|---|---|
| A drill needs root and writes a hold. The new manifest belonged to root with mode 0600, so the receivers could not have read it, and the drill would have stopped replication. | Reading the runbook beside the units | Root gives new objects the owner of the repository. In the trial, replication continued during the drill. |
| `verify --against-source` needed the repository and the primary site's key, and no host has both. | The trial | A host that has only the backup key uses it for the primary site too. |
| `failback --no-copy` accepted a source that held an interrupted copy. | Review | It refuses. |

Both demos passed, in 68 s and 75 s on two cores that other work kept busy.
