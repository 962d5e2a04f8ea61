# Bad input, compatibility and CI before release 0.2

## Fuzzing format 2

`tests/repository/test_fuzzing.py` mutates frames, packs, lookup blocks and their index, filters, FID
sets, envelopes, the ledger, key slots, key files and encrypted objects. The suite tries 60 seeds for each,
and `FIDSYNC_FUZZ_SEEDS=1000:2500` was run once.

One mutation of stored bytes gave a wrong value: a pack whose trailer declares 0 bytes appeared to have no
chunks, because zstandard does not verify such a frame. No command reads trailers. Checksums rejected all other
mutations, which therefore never reached the parsers. So a second set recomputes the checksum, and found:

| Input | Effect | Now |
|---|---|---|
| A lookup block whose frame declares 0 bytes | The process aborted: `multi_decompress_to_buffer` of zstandard 0.26 frees that buffer twice. | Rejected before the call |
| A block index with a wrong key count or width | `TypeError`; the run with these cases took 135 s | Must match the section's length |
| Unsorted keys in a block index | `ValueError` from NumPy | Rejected |
| A null FID in a lookup block | The row was returned. | Rejected |
| A filter that is not whole words | `ValueError` from NumPy | Reported as a malformed run |

The first guess for the abort was the library's error path. Wrong checksums, truncated frames and unknown
sizes all raise cleanly; only empty and skippable frames crash it.

Both configuration templates, with Korean and accented patterns in `[paths]`, were rewritten in 29 ways
each, such as other line endings and numbers in quotes. Of each 29, 16 were read as written and 13 were
rejected with the key or the line. None was misread.

## Compatibility with 0.1

- Every option and configuration key of 0.1 exists. `tests/test_compatibility.py` keeps it so.
- One script ran about 35 command lines and the examples of 0.1's documents under both releases, and compared exit
  codes, JSON fields with their types, and metrics. Of 538 items, 10 were absent under 0.2, all from one
  `status` after a `resync`: its list of flagged subtrees was empty, and no node had an activity. The fields
  exist, so the likely cause is that the resync had already ended.
- The `upgrade` procedure passed with four seeds and 96 kills: on a directory after a plain crash and during
  a resync, and on S3 with resync flags and during a pause.
- Random kills rarely hit the few steps of the upgrade commit itself. So the format 1 fixture was also killed
  at each step of the upgrade and the following scrub in turn: the first 71 steps on a directory, and the
  first 10 on S3. After each kill, both held points were restored, the upgrade was repeated, and they were
  restored again from only the second copies of the metadata.

## First use

`make demo` failed for a user who is not root, with "the restored tree differs from the primary". The backup
was right. A restore now reduces the mode of a file whose group it cannot set, and the demo still expected the
source's mode. CI runs as root, and so cannot see such a failure.

## Benchmarks in CI

Two experiments no longer ran: `compaction_levels` used a renamed field, and `transport` a certificate that
servers now refuse. `benchmarks/recovery.py` could choose a file that the load had since deleted.

`make smoke` runs each script through `tests/smoke/launcher.py`. Options alone were not enough: many scripts
fix a cluster of 17 processes or a size in a constant, and an option for each would serve only CI. The
launcher replaces constants, limits clusters to two nodes for each role, and forks processes instead of
importing the package again in each. It runs one scenario of most scripts, so it finds broken imports, calls
and commands, but not every broken scenario. For `sites` it runs only `configure`.

The lock file is a list of versions that pip reads as constraints. `uv.lock` would require uv for every
contributor, and records the address of the index that resolved it.
