# Settings at an unused beacon node, and partitions

## Problem

In the [Lodestar scenario](beacon-api-classes.md#all-eleven-scenarios) with a reorg of over an epoch, a client behind dutyd lost every duty after the partition in five of six runs, and a
direct client in none of three. The scenario has Lodestar 2.2.0, the minimal preset and 4 s slots. The client has 20 of 64 validators and two beacon nodes. A third node has the other validators, and is
the only outside peer. From slot 20.9 to 33.7 its links buffer all bytes, and then deliver them.

## Cause

A model developer traced it from the nodes' debug logs, their `gossip_peer_score_stats` and their source.

1. A Lodestar beacon node regards a validator as its own after `prepare_beacon_proposer`, `beacon_committee_subscriptions` or `proposer_preferences`. It joins all attestation subnets
   8 slots before such a validator's proposal, and leaves them half a slot before it (`attnetsService.ts`).
2. Here it left 116 topics in slot 28, and joined them again in slot 29. That is 58 subnets under two fork digests. A leave sends gossipsub's PRUNE with a backoff of 10 s, and a join leads to a GRAFT.
3. The peer counts the backoff from the PRUNE's arrival. After the partition both arrive together, and each GRAFT inside a backoff is a behaviour penalty. The third node's count rose from 0 to about 118 at once. The control
   messages were not logged, so this step is inferred from the count and the source.
4. By Lodestar's parameters, a peer publishes nothing to a node above a count of about 29, and ignores it above about 39. `--disablePeerScoring` does not affect that. The third node's log has `sentPeers=0` from slot 34. The count
   decays by 5.6% per slot, so the exclusion should last 24 slots. The scenario ends after 14.
5. Lodestar's client sends settings only to its first working node. Directly, that node gets the same penalty, but the second has none and relays blocks and attestations. dutyd sends settings to both, so both are excluded.

## Runs

A cell has the lost or wrong duties of slots 34 to 47 in one run: of 2 blocks, 37 attestations, up to 32 payload votes and up to 140 sync messages. Three chains shared four processors.
The penalty is the third node's highest sampled count for each of the two nodes. It was sampled about once a slot, in all runs but one direct run and that of the older development build.

| Client | Change | Penalty | Losses |
|-|-|-|-|
| Direct | None | 111 and 0 | 0, 8, 2, 140 twice |
| Through dutyd | None: 0.4.0, and two development builds | 118 to 120 for both | All, three times |
| Direct | A proxy copies `prepare_beacon_proposer` to the second node | 111 and 117 | All, twice |
| Through dutyd | A proxy keeps `prepare_beacon_proposer` from the second node | 118 for both | All |
| Through dutyd | It keeps the subscriptions and `proposer_preferences` from it too | 111 to 118, and 0 | 0, 8, 2, 130; 0, 6, 0, 140 |
| Direct | Both nodes have `--slotsToSubscribeBeforeProposalDuty 0` | 36 and 0 | 0, 6, 0, 10 |
| Through dutyd | The same | 29 and 37 | 0, 8, 2, 10 |
| With the gate | The same | 28 and 31 | 0, 4, 0, 0 |
| Direct | Both nodes have `--subscribeAllSubnets` | 0 | 0, 8, 2, 10 |
| Through dutyd | The same | 0 | 0, 8, 2, 10; 0, 6, 0, 10 |
| With the gate | The same | 0 | 0, 8, 2, 0 |

So the loss appears without dutyd once the second node gets the settings, and disappears with dutyd once it gets none.

## Options

| Option | Result |
|-|-|
| Send fee recipients to a node only before it builds | Tried with a proxy: no gain, because the subscriptions have the same effect |
| Send no settings to a node until it is used | Tried with a proxy: equal to the direct client. But a node that takes over then has no subnets to aggregate from and no prepared payload. That cost was not measured. It would arise at every failover, and a client such as Lighthouse, which sends subscriptions to all its nodes by default, would be worse off than directly. |
| Send them once the first node fails | The same cost, because a subnet and a payload need them in advance |
| Document `--slotsToSubscribeBeforeProposalDuty 0` | The aggregators' subnets still bring the penalty to the threshold |
| Keep the rule, and document `--subscribeAllSubnets` (chosen) | The node never leaves a subnet. It costs the node bandwidth and processor time. With the nodes' defaults, the loss stays a [known issue](../docs/known-issues.md#a-partition-makes-peers-ignore-all-lodestar-beacon-nodes). |

`TestUnusedUpstreamGetsNoSettings` is the expected failure. It shows only that the settings reach the second node, and conflicts with `TestSettingsReachEveryUpstream`. A run with real peers takes over four minutes, and is not in CI.

The mainnet preset, more peers, a partition that closes the connections, and other beacon nodes were not tried.

## Wrong guesses

- That sending the client's block to both nodes caused it. The direct client fails without that, and dutyd recovers with it.
- That the nodes failed to import the network's branch. They imported it up to slot 33, and were sent nothing later.
- That the peer rejected the minority's messages, or lost its stream. It counted no invalid message, and stayed connected.
- That only fee recipients mark a validator as a node's own.
