# Encryption at rest

## Problem

File names are in manifests, pages and footers as well as in runs, so encryption is a `Store` decorator.
Lookups read ranges of 2 KiB, and restores ranges of megabytes. The goal is a cost of at most 10%.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Location of the salt | In every segment: 32 bytes per segment, with the tag | A header costs a second S3 request for each uncached object. |
| Nonces | The segment index, under a key per write | Random nonces under one key are safe for 2^32 segments, and 4 PB has 3 * 10^10. |
| Reading the last segment | `get_clipped_ranges` | A size query costs a request, and padding wastes space on small objects. |
| Passing the key to workers | An environment variable, which `load_config` sets | An options object changes every caller that passes a URL. The drawback is one key file per process. |

Segment size, from one run of `AESGCM.encrypt_into` on 12 MiB, in GB per CPU-second:

| 4 KiB | 16 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| 0.56 | 1.67 | 2.51 | 4.40 |

Packs use 128 KiB, the size of a shared frame. Other objects use 16 KiB, for lookups.

## Cost

`python -m benchmarks.encryption` replicates and restores 512 MiB. These are CPU-seconds of three
alternating pairs, on 2 cores at a load average of 10 to 17:

| | Unencrypted | Encrypted |
|---|---|---|
| Receiver | 3.85, 4.16, 3.74 | 3.32, 4.33, 4.87 |
| Restore, including start-up | 4.39, 3.43, 3.08 | 3.79, 3.59, 3.98 |
| Sender, which does the same work in both | 5.83, 4.87, 4.15 | 3.87, 4.84, 5.86 |

The means differ by 7% and 4%, but the noise is larger, so **this does not establish the goal**.

In memory, packs encrypt at 2.2 to 3.1 GB per CPU-second and decrypt at 1.6 to 1.7. However, a 12 MB
`get_range` from a cached file cost 4.3 to 4.4 CPU-seconds per GB at a load average of 20, against 0.14 to
0.17 without encryption. Page faults on its three extra buffers are the likely cause. Collecting the
segments in one `BytesIO` gave 2.8 in a single run; that change was adopted.

On an idle 32-core machine, nine pairs gave these medians and ranges, in seconds:

| | Unencrypted | Encrypted |
|---|---|---|
| Sync | 2.82 (2.62 to 3.33) | 2.94 (2.77 to 3.24) |
| Receiver CPU | 1.21 (1.06 to 1.41) | 1.56 (1.33 to 1.67) |
| Restore, one worker | 1.79 (1.52 to 2.48) | 2.17 (2.01 to 2.51) |

Replication meets the goal, because the sender is its limit. A restore that is bound by one core does not.
