# Status without a monitoring server

## Problem

A stale point must be reported with every sender dead, with the link down and with clocks skewed by
minutes. A status that the coordinator computes fails the first condition. Each node therefore
collects its own observation, and one pure function turns an observation into a status.

## Measuring the age at the backup

| Option | Defect |
|---|---|
| Backup wall clock minus the cut time | A primary clock that is an hour ahead hides an hour of silence. |
| Monotonic time since the point was published | A window that took 15 minutes publishes a point that is 15 minutes old, and shows it as new. |
| Monotonic time since the plan was first seen | A restarted receiver shows any point as new. |
| The wall clock estimate, bounded by causality (chosen) | A primary clock that is behind overstates the age for two points after a restart or an outage. |

The first three were rejected by these arguments, without being built. The bounds are that a cut
precedes the first manifest that shows it, and follows the publication of the previous window.

The first version applied the second bound one poll too late. A test with the primary an hour behind
published a 900 s window and opened the next plan at once: the age was 903 s instead of 3 s.

## When the state stops being `ok`

With the objective as the only criterion, status would say `ok` for five minutes after the last
sender died. It says `lagging` as soon as publication is known to be impossible. The cost is that a
host that cannot reach the primary site sees `lagging` although the point is fresh. The receivers' own
monitoring never contacts the primary, so their alerts do not have that defect.

## Rolling up flags

Two simple rules would cover idle subtrees. A minimal set of disjoint subtrees becomes `/` after one
`mkdir` in the root, which the default load does. Replacing a rewritten file with its parent covers
the file's idle siblings. So an entry is either one level or recursive, and a file can stand for
itself. The roll-up splits from the top while the result has at most 100 entries, and makes the splits
that exclude idle paths first. A directory with more than 100 changed children is still listed whole:
the default load of 1,000 jobs gives `/jobs`.

That was not enough for `resync_subtrees`, which has paths only: a trial that ran `mkdir /hot` during an
outage got `/`. The creation of a directory now counts for the new directory. Its parent is taken from
the live path, so a later rename that is not yet folded can hide one change of the new parent. After a
removal or a rename the parent is still listed, because flags do not keep the old name.

Flags are resolved on demand and under a timeout. The senders could keep a roll-up current, but that
would add one path lookup per rewritten file to the metadata servers throughout an outage.
