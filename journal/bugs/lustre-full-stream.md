# An OST that missed the first cut was streamed in full

**Found by** a model tester that read the adapter against Lustre's source.

**Symptom.** The first cut that included the OST ran `zfs send` without a base. No point was published meanwhile, and on
a large OST the stall timeout would have cancelled every attempt.

**Cause.** The cursor had no bookmark for it, which also describes a new, almost empty OST.

**Fix.** The cursor names the OSTs that have been down since the first cut. Their first snapshot gets a bookmark and no
stream. Every file with an object on them is still unread then, and is compared whatever a stream would list. A cursor
of an older release lacks that list, so its OST is still streamed in full.

The agent's map from objects to parent FIDs also grew without a bound. Beyond 2 million objects in one stream, the
changed files of that OST are now read in full.

**Tests.** `test_ost_that_missed_the_first_cuts_is_not_streamed_in_full`,
`test_ranges_are_unknown_in_a_stream_with_too_many_objects`, and on Lustre
`test_ost_that_missed_the_first_cut_lists_only_later_changes`.
