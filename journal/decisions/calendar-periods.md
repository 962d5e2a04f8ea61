# Monthly points end in UTC, and bandwidth periods name their time zone

## Monthly and yearly points

| Option | Result |
|---|---|
| 30 and 365 days of the repository clock, like hours and days | Nobody could name the point of "the end of March". |
| Calendar months in a configured time zone | The zone would be part of the stored policy. Changing it can put two kept points into one month and prune one, and a recovery host would need the zone's data. |
| The newest point with each month's label | After a clock is set back, a later point displaces the real one. |
| Chosen: a point whose successor was first cut in another UTC month | A clock jump only adds points. Ages stay on the repository clock. |

The keys default to unset and are then not stored. With a default of 0, any commit of this release, such as a `hold`, would have written
keys that release 0.3 takes for damage.

## The schedule of `limit`

| Option | Result |
|---|---|
| A key in the configuration | `limit` already lives in the source's state store, where all senders agree at once. |
| The senders' local time | Hosts can differ, and a host's zone has no portable name. So the period names it. |
| The latest or narrowest rule wins | It depends on order. With the lowest limit winning, a plain `limit` remains an upper bound. |

A period is tested against the local wall clock at each poll, so daylight saving time needs no code.
