# Events as objects outside the manifest

## Problem

Nothing recorded who had released a hold or pruned points. Commands run on any host, and their output is gone afterwards.

## Options

None but the last was built.

| Option | For | Against |
|---|---|---|
| A list in the manifest | Atomic with the action, and `copy` and the scrub cover it | Each commit writes it, so it must be bounded or paged. Earlier releases refuse the field, so it would wait for a finalized upgrade. |
| The receivers' logs | No storage | `promote` and `hold` need no running receiver. |
| One object after the action | Simple | A crash between the two hides a release or a pruning. |
| **One object before the action and one after it** | A crash hides only the outcome. Refusals are listed too. Both are immutable, so `copy` transfers only missing keys. | Four small writes for each command, and a read for each event |

## Consequences

- The collector lists only `data/` and `manifests/`, in this release and in earlier ones, so it keeps `events/`.
- The checksum is inside the object. In its key, it would let a reader without the master key confirm a guessed label.
- A failed write is a warning, because `release` and `prune` are the remedy for a full repository.
- The scrub does not read events. A lost copy is not rewritten, and `copy` does not replace a corrupt one at its destination.
- The receivers' own pruning runs every few seconds, and is not an event.
