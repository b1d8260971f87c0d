# Gloas on a real node

**Problem.** Gloas adds proposer preferences, and clients attest to a payload when it arrives. dutyd had neither, and its only real node, Lodestar 1.5.1,
ended at Altair.

## Two notices

The options were weighed by reading the code. Only the chosen ones were built.

| Question | Options | Choice |
|-|-|-|
| Preferences | A duty type; a notice | A notice. A preference is not slashable and has no instant, and it must repeat under a new root. A type would add records, fences and misses, and old subscribers would receive it. |
| Its state | An entry per slot; one entry, and the delivered roots in the cursor | The latter. An entry is consumed even if its query is unresolved at that moment, which would lose a preference. The one entry changes in each slot, so the query is repeated. It costs a subscriber up to 64 queries per slot. |
| Payload events | A third topic in the state machine's stream; `head_v2`; a stream of their own | Their own, while a subscriber selects them. A server that lacks a topic rejects the whole subscription, and the vote needs no payloads. A payload counts only if its block is the elected head, so the stream needs no proof of its chain. |
| At a gateway | Reconnect when a subscriber selects them; always select them | Always. It costs each replica one more stream per upstream. No notice retracts a preference, so one counts only while the replica's epoch notice has its root. A removed validator's preference can therefore reach a new subscriber. |

## Lodestar 2.2.0

Both tests now run side by side, and take 286 s. In sequence they took about 505 s, by their slot counts. The fork is at epoch 2 of 4.

| Run, on 32 loaded cores | Result |
|-|-|
| A direct port | Both tests failed. The mock execution client proves up to three random blobs per payload on the node's main thread. Blocks came at 1.5 to 2 s, and dutyd knew 83 of 128 by mid-slot. Attestations missed their slot, so no epoch was locked before the reboot. |
| With empty blobs | Blocks still came at 1.5 s. The quorum forms at 1 s, and the node waits 500 ms for a payload that it has not prepared. |
| With registered proposers | No change, and a wrong guess. The node prepares at 1.33 s, before that block exists. |
| Production starts at the first share | Blocks at 1.01 s. Epoch 2 is finalized, and only the reboot's slots 104 to 108 lack a block. The node accepts the preferences of all 65 Gloas slots. 66 of 66 payloads have a notice, and 12,860 duties equal the node's. |
| Operator 1 behind a gateway, with one replica down in slots 28 to 36 and another from 70 | The same |

The runs found no fault in dutyd. No code served only 1.5.1: the lookup by GET also serves proxies and hosts' clients, the search for a topic serves Caplin, and any
response's slots are checked against its epoch.

## Changed tests

| Test | Change |
|-|-|
| `TestFiredDutiesEqualListedDuties` | Four epochs instead of three, and payload attestations. Those have no window in a 2 s slot with the default `max-drift`, so it is 250 ms. |
| `TestFourSignersDriveTheChainToFinality` | It keeps every fault, and adds replicas and preferences. The combiner forms a quorum per validator, because a gateway's events have one. |

A model that did not write these tests [checked the list](review-of-limits.md#changed-tests).
