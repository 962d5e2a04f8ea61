# Rolling upgrades: one version number, finalized in the repository

## Problem

The protocol had one name, so nodes of two releases refused each other, and 430 hosts had to stop together. A new
release also wrote its new formats at once, which ruled out a rollback.

## Decision

One number covers messages and stored formats. A release has a range, and the TLS handshake selects the highest common
version. `finalize-upgrade` adds `protocol-N` to the manifest's `required_features`, which older releases already refuse.
Three checks keep a mistake from becoming a wrong answer:

| Check | Hazard |
|---|---|
| A client sends no request whose `get_protocol_version` exceeds that of the connection. | Decoders ignore unknown fields, and an unknown request looks like corrupt data. It covers agents, which never see a manifest. |
| A receiver that has read a finalized manifest refuses older callers. | An old sender could take the lease and keep it. Refused, it fails its own check and yields. |
| Finalization sends each node a `Ping` that needs the new version, and reads each mirror's record. | The operator has missed a host. |

A receiver that does not lead learns of the finalization from the first request for the manifest. An old sender can therefore log one
malformed reply to that read before it is refused.

Mounts, dashboards and scheduled commands are not registered anywhere. If one is missed, it fails with "upgrade fidsync".

## Options

None but the chosen one was built.

| Option | Why not |
|---|---|
| Each pair of nodes uses the highest version that it shares | A task's result is stored, and read by a third node. A rollback would find new data. |
| Finalize automatically once all nodes are new | It ends the option of a rollback just when the new release starts to be tried. |
| Named features beside the protocol version | Two mechanisms, and no use for a partial set. |
| The sender compares the finalized version in `ReplicationState` with its own | That was the first design. A new field of `Plan` makes the reply undecodable before the comparison, and that error does not move the lease. |
| A new repository starts at the newest version | A second site's new receivers can meet old agents. The cost is one `finalize-upgrade` after a new installation of 0.5 or later. |

## Test

`tests/deployment/test_upgrade.py` patches a copy of the package into a next release, and under 50 changes/s upgrades six
nodes, rolls them back, upgrades them again and finalizes. In one run on two cores, recovery points were 1.0 s apart in the
median, and the five next-longest gaps after one of 15 s were 2.4 to 3.2 s. The test also has a step with no admissible sender.

It fails if the next release writes its field before the finalization, and if receivers do not refuse older senders.
Beside another cluster on the same two cores it passed the default timeout of 300 s without a hang, so it has 900 s. Alone it takes 100 to 120 s.

Nothing detects a change of a message that omits the new version. From 0.4 on, the test can take that release from Git as the older one.
