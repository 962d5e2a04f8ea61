# A host list with two ranges was not sorted

**Found by** expanding unusual host lists.

**Cause.** ClusterShell iterates over `r[1-2]n[1-2]!r1n1` in the order of its own folding: `r2n1`, `r2n2`, `r1n2`. The order selects the leader among receivers, and the index of a simulator's server.

**Fix.** The hosts are sorted by name and number, as the manual states.

**Test.** `test_hosts_with_several_ranges_are_sorted_by_name_and_number` in `tests/test_hosts.py`.
