# Classes of Beacon API routes

**Problem.** On a Lodestar chain, a client lost blocks and fees behind dutyd that it did not lose on the same beacon nodes directly: 3 of 4 blocks
beside a stale second node, and 8 of 8 payloads behind a proxy that drops cancelled requests. Nearly every route used one race, in which the first
answer won and the others were cancelled.

The options below were compared by reasoning. Only the chosen ones were built, so the others have no figures.

## Reads

| Option | Result |
|-|-|
| Ask only upstreams at the head | A hung first beside a second that is one block behind loses the duty |
| Lengthen the hedge delay to 3 s | A hung first beside a healthy second costs 3 s instead of 1 s |
| Hedge as before, and hold a worse upstream's answer for up to a quarter of a slot (chosen) | An equal upstream still answers after 1 s |

After a client has given up on an upstream, the first idea was to ask all upstreams at once. A healthy first that is slightly slower would then never
answer again, and the second would supply payload data whose event the first had sent. An eighth of the hedge delay lets it recover.

The first run of `TestRandomHistory` failed in at least 8 of 40 seeds, each time on an optimistic upstream. The status calls one `syncing` only after probes have
shown the flag for 3 s, which took over a slot. The standing now uses the last flag itself.

## Signed messages

Sending each to all upstreams at once is simpler. But a client publishes its envelope as soon as any node has accepted the block, and the builder
may not have imported it yet. So the order and the hedge delay stay, and only the cancellation is gone.

The first version stopped at an acceptance, and still lost 3 of 4 blocks on the Lodestar chain. Both nodes had the same head when the second lost its
peers. It won the hedge, got its block as the builder, and accepted it. The first never saw that block, so it looked like the lagging one from then on.
An accepted block or envelope now goes to all upstreams, and a block waits 2 s for a preferred upstream of the same standing.

A block's root is not in its publication, and computing it needs every fork's containers. Builders are therefore kept by slot, and all builders of a
slot get the block and the envelope.

One test required that the first upstream's 400 be final beside an equal second. It now requires that only if both refuse, and another requires it
beside a lagging second. A first node refuses an attestation for a block that it lacks, and the data can have come from the second.

## Settings

| Option | Result |
|-|-|
| Close the client's stream when an upstream reconnects | Helps only a client that then repeats its settings |
| Send the proposer's fee recipient before each block | A round trip in every proposal, and too late to prepare the payload |
| A table by validator | Needs a parser for each route and encoding |
| A log of whole requests, replayed in order (chosen) | No parser. Equal requests share an entry. |

A replayed or slow entry can override a later one. So when an upstream takes an entry, it counts as lacking all later ones. Counting only those after the entry's first
acceptance [was wrong](bugs/replay-restores-old-fee-recipient.md). Limiting this to one client's entries was wrong, because a validator can move between clients. Applying it to all validators was wrong
too, so [the log now parses them](bugs/concurrent-settings-delay-blocks.md).

The log does not know of other processes. If a validator moves to another dutyd on the same beacon node and changes its fee recipient, a restart of
that beacon node within three epochs can restore the old one until the client's next request.

## On a Lodestar chain

Lodestar 2.2.0 with 4 s slots, two beacon nodes behind fault proxies, and `--payloadLocal=false`. Each cell is one run, at a load average of 40 to 90
from other jobs. A cell counts the lost or wrong duties.

| Faults | Direct | Through dutyd | With the gate |
|-|-|-|-|
| A slow first node beside a second without peers | 3 blocks, 1 attestation, 28 sync messages | 3, 1, 56 | 3, 1, 57 |
| Slow envelopes, also behind a proxy that drops cancelled requests | Not run | None | None |
| An optimistic second node, delayed events and stalled streams | None | None | None |
| The same with late gossip from a third node | None | None | Not run |
| Partitions, reorgs and late payloads | 3 blocks, 7 attestations, 97 sync messages | 3, 7, 73 | Not run |
| Kills and pauses of the beacon nodes | 3 blocks, 10 attestations, 12 payload votes, 512 sync messages | 1, 0, 4, 7 | Not run |
| Three restarts of dutyd between the data and the signed attestations | Does not apply | Not run | None |

In the first row dutyd lost one more slot's sync messages. In Gloas, that first node needed 1.01 s for a block whose attestations were due at 1 s, in
both modes, and different blocks were orphaned. The cause was [a block on an old parent](bugs/stale-block-precedes-timely-block.md). The one further
message with the gate was not traced.

The suite's own Lodestar test has 2 s slots. It failed twice with these rules at load averages of 60 to 85, and passed once. Release 0.4.0, run
beside the second of those, failed too, and lost more. The failures with these rules also had a gate's refusal of an aggregate after its deadline,
which 0.4.0 would have delivered late. No run was on an idle machine. Such load could also explain the duties that earlier runs with a scoped token
lost, but those were not traced.

### All eleven scenarios

A later series ran up to eight chains on six processors, which cost duties in every mode, mostly in the first slots. A cell has the lost or wrong blocks, attestations, payload votes and sync messages of one run.
A run after a semicolon had fewer neighbours, and most of those a build with the fixes of the [random histories](beacon-api-histories.md).

| Faults | Direct | Through dutyd | With the gate |
|-|-|-|-|
| A slow first node beside a second without peers | 3, 3, 0, 57 | 3, 3, 0, 113; 3, 1, 0, 28 | 4, 1, 0, 86; 3, 1, 0, 56 |
| Slow envelopes | 0, 0, 0, 64 | None | None |
| An optimistic second node | 0, 4, 0, 128 | None | 1, 0, 0, 64; none |
| The same with late gossip | None | None | None |
| Partitions, reorgs and late payloads | 3, 9, 0, 236 | 3, 9, 0, 266; 3, 7, 0, 97 | 3, 7, 0, 149 |
| Kills and pauses of the beacon nodes | 2, 10, 10, 448 | 1, 0, 4, 0; 2, 0, 4, 0 | 0, 0, 4, 0 |
| Kills and pauses of the client, and of dutyd for 7 slots in all | 6, 20, 0, 448 | 10, 28, 4, 768 | 13, 40, 6, 960 |
| Restarts between the data and the signed attestations | Does not apply | None | None |
| Slow duties | 0, 8, 0, 30 | 1, 16, 0, 60 | None |
| No fault, on the minimal preset | None | None | None |
| A reorg of over an epoch | 7, 47, 21, 260; 12, 50, 4, 90; 7, 45, 18, 260 | 9, 74, 39, 240 three times; 12, 47, 4, 80 | 9, 74, 39, 240 twice |

The excess with slow duties is in slots 2 and 3, before the fault. That of the kills of dutyd was traced without the gate, to its downtime and to slots that Lodestar skipped after it. With the gate,
two further blocks were lost near the client's kills, and were not traced.

In the last row, every duty after the partition was lost in five of six runs through dutyd, and in none of three direct ones. The network's node
[had penalized both beacon nodes](settings-and-partitions.md) for their changes of subnets.

## Answers after the deadline

A second model tester delayed one route at both beacon nodes, for four slots each, behind the gate. Slots had 4 s, and the delays are scaled to 12 s.
Each cell is one run, and counts what the chain lacked.

| Delayed route | 503 at the deadline (kept) | Late answer, as in 0.4.0 |
|-|-|-|
| Aggregate, 3.7 s | Nothing; the aggregates were refused | 4 of 8 attestations |
| Aggregate, 5 s | Nothing; the aggregates were refused | 4 of 8 attestations |
| Contribution, 3.6 s | 256 of 256 sync messages | 128 of 256 |
| Attestation data, 8.5 s | 8 of 8 attestations | 4 of 8 |

So the deadline does lose messages that the chain accepts. But Lodestar skips the next slot if a task outlasts its own, so a late answer moves the loss
to that slot, and after an aggregate makes it larger. Promise 2 forbids the late answer, and the deadline stays.

The same explains the suite's test. With both beacon nodes paused for 630 ms from 1.3 s into two slots, it failed on the refusal of a contribution and
lost no duty. With 0.4.0 it failed on the attestations of both following slots. Without a pause it passed 6 of 6 subtests at load averages of 35 to 90.
Neither rule passes such a stall, so the test now has 4 s slots, with the same duties and checks.

## What the gate cannot do

- **Without the gate, dutyd's firings do not bind the client.** That is the meaning of the setting.
- **A second request is answered.** dutyd cannot tell a retry after a lost response from a second signer. Refusing it loses the duty of every client
  with a short timeout, so the rule is applied to the publication instead: one signature for each block and attestation.
- **That signature is forgotten at a restart.** Keeping it seemed to need a synced write and a new store format.
  [It needs neither](gate-signatures.md).

## Reports that needed no change

- **Stalled bodies.** `TestStalledRequestsDoNotKeepMemoryFromOthers` has the reported case, 16 uploads of 32 MiB, and passes: other requests are served
  at once. The eviction that fixed it was in 0.4.0.
- **A client that is 4,096 events behind is disconnected, and nothing is replayed.** The Beacon API's events have no ID, so a client cannot ask for a
  replay. An unbounded queue would let one client exhaust the memory. A closed stream is the only signal at which a client refetches. A reconnect without
  `Last-Event-ID` is also the same request as a restarted client's first, for which thousands of old heads would be wrong.
- **`/eth/v1/node/identity`** is 403 for a scoped token. Any other client sees what it would see on the beacon node itself.
