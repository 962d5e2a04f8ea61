# A mirror's age comes from a record that changes only with its point

## Problem

The fast failover depends on the mirror, and nothing reported one that was dead or far behind. The report must not depend on the mirror's
process, and must not overwrite one key often, because a versioned bucket keeps each version.

## Options

| Option | Result |
|---|---|
| A metrics port of the mirror | A dead mirror has no age, and each needs an address in the configuration. |
| The point of the mirror's hold, with no new object | The hold moves to the target when an update begins. A mirror that catches up on 10 hours would look current at once, and so would a modified one. |
| A heartbeat object | 8,640 writes a day at one in 10 s, to say nothing that the point does not say. |
| Chosen: the hold says that the mirror exists, and `mirrors/HASH` which point it has last equaled | One listing and one write per update, and none while idle. The key changes every 256 point IDs. |

The leader adds the distance between that point's cut and the newest one to the point age, so it compares no further clocks.
`fidsync release` retires a mirror, as it had to before.

A mirror that dies while the source is idle raises no alert until the source changes. It is exact until then.
A running mirror reports a modification only while its search stands at the modified directories.

## A wrong first version

A failed write of the record printed its own warning. In an outage of the repository, that preceded the mirror's
message about the outage, and an existing test failed. It now warns only if the repository is still readable.
