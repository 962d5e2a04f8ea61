# Nine suspected mismatches at the lab's size

A model had listed them from a reading of Lustre, OpenZFS and S3. We checked each against Lustre 2.18.0, OpenZFS 2.2.12 and 2.3.0, and
this project's code. No rate was measured on real hardware. [The fixes](../decisions/lustre-costs.md) have their own entry.

| | Claim | Verdict | Evidence | Response |
|---|---|---|---|---|
| 1 | OST streams read unchanged spill blocks serially. | Confirmed | In 2.2.12, `dump_dnode` calls `do_dump` for each one. 2.3.0 has the prefetch, as `c82eb27b22`. With `dnodesize=auto`, `osd_find_dnsize` sizes a dnode for the attributes declared at its creation. The 8 ms per read is an assumption. | `check` warns. |
| 2 | The neighbors are then read by FID. | Confirmed | `send_cb` emits every dnode of a changed block. In the guest, seven changes and a deletion among 64 files reported over 16 of them. | The filter |
| 3 | Every cut parses each MDT's whole stream. | Confirmed | `list_data_changes` did. The stall timeout counted only finished tasks. | The stream is skipped, and counts as progress. |
| 4 | Commits depend on LIST. | Confirmed | `_list_sequences` lists both copies of the chain. Ceph's manual has the limit of 1,999 index shards, and says that resharding blocks writes. We did not check the cost of a listing in Ceph's source. | Open |
| 5 | Inode reads are limited by 8 calls per MDT. | Confirmed, and understated | The guest counted 7 calls to the MDT per file, not 5, and 2 to its OST. An open and a close also need one of 7 slots for modifying calls (`mdc_skip_mod_rpc_slot`), which the server caps. The proposed `max_rpcs_in_flight` alone would have left that. `49137a0125` is first in 2.18. | Three limits are raised. |
| 6 | The barrier waits for the slowest pool, and four more transactions follow. | Confirmed | `zfs_dirty_data_max_max` is at most 4 GiB. The agent ran `set`, `bookmark` and two `destroy`. The distribution of the times is unknown. | `set` is gone. |
| 7 | Streams reread excluded data. | Confirmed | `zfs send` knows no paths. | The manual says so. Open |
| 8 | The change log slows the primary. | Confirmed | `cb1290768d`, first in 2.17, has 116,109, 52,318 and 82,698 creations per second. | The manual and `check` say so. |
| 9 | No S3 request is hedged. | No longer true | `repository/store/hedging.py` | None |

The list also called two costs not limiting. A log's chunks do have 8 KiB (`LLOG_MIN_CHUNK_SIZE`), and `llog_changelog_cancel_cb` does cancel
the records of the last file one by one. We measured neither rate.

Its proposed filter was to report an object whose version is newer than "an earlier cut's". That is unsafe for the previous cut, as the
other entry explains.
