# Packages that show the design

## Problem

`sender/coordinator`, `recovery` and `repository` had become flat directories with unrelated jobs. Receivers imported their wire types from
the sender and the reverse, the command line reached into the sender for the source's controls, and the import rules needed exceptions.

## Options

1. **Move modules while each is rewritten.** Every parallel change would have conflicted with it. Not tried.
2. **Leave aliases at the old paths.** No Python module is a documented interface, so they would be dead code. Not tried.
3. **One commit that only moves (chosen).** A script rewrote the imports, and the layers now hold without an exception.

| Former module | Now |
|---|---|
| `receiver.messages`, `receiver.tasks`, `sender.messages`, `sender.tasks.messages` | `protocol.receiver`, `.results`, `.sender`, `.tasks`; the frame codec is `protocol.frames` |
| `sender.state`, `.progress`, `.client`; `sender.coordinator.cut`, `.rollback` | `control.state`, `.progress`, `.client`, `.cut`, `.rollback` |
| `sender.backlog.segments`, `.summaries`, `.limiter` | `control.segments`, `.flags`, `.limiter` |
| `sender.coordinator.window` | `sender.window.replication` |
| `sender.coordinator.changes`, `steps`, `stream`, `data`, `budget`, `pending`, `outages`, `moves`, `migration`, `exclusions`, `executor` | `sender.window.*` |
| `sender.coordinator.backfill`, `.jobs` | `sender.backfill.job`, `.supervisor` |
| `sender.coordinator.walk`, `inclusion`, `audit`, `rebuild`, `comparison` | `sender.reconciliation.*` |
| `recovery.tree`, `point`, `paths`, `selector`, `times`, `handle`, `reader`, `partitions`, `rules`, `salvage`, `pairing`, `diff`, `history`, `holds` | `recovery.points.*` |
| `recovery.restore`, `.shared_restore`, `.deleted` | `recovery.restore.procedure`, `.shared`, `.deleted` |
| `recovery.mirror`, `.mirror_index`, `.mirror_release`, `.shared_mirror`, `.fallbacks` | `recovery.mirror.procedure`, `.index`, `.release`, `.shared`, `.fallbacks` |
| `recovery.mount`; `recovery.filesystem`, `timeline`, `cache`, `revocation`, `overlay` | `recovery.mount.procedure`; `recovery.mount.*` |
| `recovery.transfer`, `.transfer_keys`, `.transfer_marker` | `recovery.copy.transfer`, `.keys`, `.marker` |
| `recovery.failback` | `failback` |
| `repository.chain`, `batching`, `publication`, `backfill`, `epochs`, `losses`, `preload` | `repository.commits.*` |
| `repository.holds`, `automatic_holds`, `locks`; `repository.maintenance.retention` | `repository.retention.*`; `repository.retention.policy` |
| `open_store`, `open_backend` and `add_encryption` of `repository.store.base` | `repository.store.factory` |
| `source.errors` | `source_errors` |

The last two moved to break import cycles. The window is still a sequence of calls, and each search of `sender.reconciliation` has its own interface.
