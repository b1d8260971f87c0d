# Replicas: two votes of three, instead of a shared log

One machine was the margin of every cluster of its operator. A standby needed a person, cost up to an epoch, and could attest twice.

## Options

| Option | Failover | What it needs | Why not |
|-|-|-|-|
| A standby that watches the chain, as in Vouch | 1 to 2 s | The signer's slashing protection, for safety | It loses a proposal, and promises nothing itself. |
| A shared log in etcd 3.7.5 | 1,811 ms; 194 with elections of 100 ms | A cluster to operate; a commit of 6 KB takes 4.3 ms (p99 9.7) | See below. |
| The same in PostgreSQL 18.6 | None that is automatic | 3.0 ms (8.5) | |
| The same in NATS 2.15.3 | 8,573 ms | 4.0 ms (7.2) | |
| **Three unchanged nodes, and a duty fires at the second vote** | None | A stateless process beside the signer | |

The engines ran as three members on one host, where a local sync took 0.9 ms (2.3).

**The first writer must not win.** A log that admits one attestation per validator and epoch takes whichever replica writes first. A
replica on a fork has other slots for the same validators, and about half of them are earlier. `experiments/firstwriter` runs three real
schedulers for an epoch, one on a forked upstream: the first writer loses 19,428 of 40,000 attestations, although the forked replica
loses every tie, and the second vote loses none. So a log would need a second replica's consent to each root too, and with that consent
the log adds nothing: any two pairs of replicas share one, which fires at most once.

## Choices inside the gateway

An exhaustive model of the count, without ended slots, came first, and its small cases were run again. The rules below that go beyond it
come from counterexamples of the deterministic simulation, which are plans in `internal/sim/deterministic/testdata/replicas`.

- **Clusters come with the vote** (`cluster_keys`). A copy of the validator list in the gateway would be stale after a reload, and would
  filter past slots by today's clusters. The cluster is part of the vote, so one replica with a wrong list cannot misroute a duty.
- **An `expired` event is no vote for firing.** A node also sends it inside the window, for a record whose root it no longer trusts.
- **A duty that two complete replicas lack is no miss.** Otherwise one forked replica would report thousands of misses per slot while
  nothing is lost.
- **A slot starts at two replicas' slot events, or 50 ms after the gateway's clock.** First it started on that clock alone, and ended the
  previous slot's count. After a pause, the votes were then still in the sockets, and a slow replica's misses came 1 ms too late. A rule
  for pauses repaired only the first. Waiting repairs both, and lets replicas with time sources keep their earlier proposals.
- **A cursor in a rebuilt slot repeats that slot, unless all three replicas show its order.** The design resumed after the cursor. But
  beside a forked replica, sync duties get their second vote before the attestation, and a rebuild that lists them later omitted
  `expired` events. Two equal histories do not prove the order either, because the absent third can have set it.
- **A rebuild waits only briefly for the third history, and uses what it has sent.** With 3 s, a signer that resumed in the previous slot
  lost live duties behind it. With 100 ms, it still did in 2 of 1,000 seeds with 2 s slots.
- **A rebuild asks every replica, and asks a failed one again when a replica returns.** It first asked only those that were reachable at
  its start. If one of these had a slow clock, live duties of the other two waited up to 1 s, and were lost in 4 of 1,100 seeds.
- **A duty with one vote makes the next slot wait up to 50 ms for the third replica.** After a pause, a forked replica and one other could
  announce that slot before the third's backlog was read, and a duty with two votes was `missed`. Waiting in every slot would delay each
  proposal beside a paused replica.
- **The replica ID is a file outside the store's format**, written without a sync. A new ID is always safe, because a URL counts once too.

## The model with ended slots

[`experiments/replicamodel`](../experiments/replicamodel/README.md) came after those rules. It confirms the cluster in the vote, the repeated
slot and the wait of 50 ms: without each, it finds a repeat, a silent loss and a false miss. No path performs a duty twice. It also has four
silent losses of an `expired` event that the product had, and `internal/replicas/order_test.go` has each.

| Counterexample | Rule now |
|-|-|
| A replica returns while a cursor is inside a rebuilt slot. The next rebuild has a further duty before the cursor. | A cursor keeps its rebuild until it leaves the slot. |
| The third history is partial and has no vote yet, which counted as proof of the order. | Only a complete history can abstain. |
| A cursor comes from an overlapping gateway, and the slot is in memory in another order. This was a documented limit. | The slot repeats unless all three streams have its order. |
| One history is complete, and a slow replica votes after the rebuild. A resumed stream does not get the slot event with `no_record`. | Each type then has an event without validators, also beside agreed duties. |

The first correction of the third was wrong: three streams can agree on an order that a rebuild does not use. The order must be that one too.

**A fired duty limits the rebuild of the previous slot.** If one of its two voters then failed, the rebuild waited up to 1 s for a slow clock.
A fixed 40 ms after the first history would make the slot `no_record` whenever two replicas are distant. So two replicas that have ended the
slot get half of the remaining window, and only a rebuild without two such replicas ends after 40 ms. Each slot event of a replica
empties the cache of rebuilds, so that a later subscriber gets the whole slot.

Replica seeds 3,001 to 3,300 (200 slots) reveal none of these faults: before and after, three fail in a node and none in the gateway. The signer
performed 344,326 duties before and 344,339 after.

## The first slot, and a pause

Replica seeds 4,001 to 6,600 (200 slots, on successive commits) had three failures at the gateway, and six in a node. None reported a performed duty as `missed`, so I derived that case from
the one place where the product left the model: in a process's first slot, it trusted a reachable replica that had not ended the slot. A written plan then showed it.

| Defect | Found by | Rule now |
|-|-|-|
| A voter is wiped while the gateway restarts, and its `history_unknown` comes after the count. The performed duty read `missed`. | A written plan | A replica that has not ended the slot can have voted. |
| A stream that begins inside a slot has no upcoming notice of it. Its replica counted as complete, so behind a stalled link or a slow clock, lost duties had no event. | Seeds 6142 and 6185 | It is complete only for the types whose due time its events have passed. |
| After a pause, one replica's backlog left a slot, which discarded its votes. The gateway then started that slot, and duties with two votes read `missed`. | Seed 5674 | The gateway keeps each slot that its clock can be in. |

For the second, the model's rule is simpler: only a replica that has ended the slot is complete. But a gateway whose clock is 50 ms ahead of two replicas would then
report every type as unknown after each start. Each defect has a plan in `internal/sim/deterministic/testdata/replicas`. All totals of seeds 4,001 to 4,300 are the same
with the first and the third rule, and with the model's form of the second.

Two later failures are not fixed. In seed 7778, a signer replays 16 slots while the third replica has just started and publishes nothing yet. Each slot waits 40 ms for it,
which outlasts a live duty's window in a 2 s slot. Not waiting would lose the `expired` events that need a healthy third's vote, so this is a known issue with a plan.
In seed 7860 the checker counted the vote of a replica on another chain, which the gateway ignores. It no longer does (plan `replica-on-another-chain`).
Seed 6541 reports a wrong answer, but its query came 2 ms after a suspend, and 20 ms before a pending reload returned. The checker allows a reload 0.4 ms, so this is
probably its error too. It still counts as a failure.

## The deadline with short slots

A gateway's deadline is `max-drift` before the slot's end on its own clock. The last duty is due a third of a slot before the end, or a quarter from Gloas on. So it is
lost if the gateway's clock leads the second replica's by that part of a slot minus `max-drift`: 167 ms with 2 s slots. In the simulator, a lead of 100 ms lost nothing,
and one of 200 ms lost 240 of 520 duties. With clocks at ±500 ms, slots must be longer than 4.5 s, or 6 s from Gloas on.

Is that more than safety needs? The gateway could also bound true time by the second slowest replica's clock, which one wrong clock cannot make too slow.
`experiments/replicamodel/deadline_test.go` tries every combination of errors in steps of 100 ms:

| Deadline | 2 s slots: combinations that lose the last duty | The same with one replica down | Two replicas are 2 s slow |
|-|-|-|-|
| The gateway's clock (in use) | 5,355 of 14,641 | 705 of 1,331 | Never late |
| Also the replicas' clocks | 0 | 570 of 1,331 | Can be late in each combination, also with 12 s slots |

So the loss without a fault is not inherent. With one replica down it is, for a gateway that one wrong clock must not make late:

> The gateway and replica A are 500 ms fast, replica B is 500 ms slow, and B's vote comes 1,833 ms into the slot. The gateway has the same input if it and A are 500 ms
> slow, B is 1,500 ms slow, and the vote comes at 2,833 ms, after the slot's end.

I kept the deadline, and [changed it later](gateway-clocks.md). The other rule gains nothing with slots over 6 s, still loses with the fault that replicas exist for, and would let a time server that two replicas
share make a gateway with a right clock late. I had expected it to lose beside one wrong clock too, and the model shows that it does not.

## Queries

Each query goes to all three replicas. With 120,000 validators, one client that asked for whole sets took the gateway to 878 MB, because the
HTTP server's page cache kept each decoded set for 10 s. With 32 such clients, duties were 21 to 69 ms late and queries took up to 413 ms.
Without the cache and with two such queries at a time, that is 92 to 122 MB, 18 to 27 ms and 68 ms, on a machine with a load average of 80.
The price is that 94% of that flood is answered `unresolved`, as 93% was before. Voting on the undecoded bytes would serve more of it.

## Found by a model that tested the daemon from outside

- Queries to a paused replica left 256 dials in TCP's backoff, and the event stream waited behind them in the same pool: it reconnected
  27.5 s after a pause of 50 s. Streams and status requests now have their own pool, and a dial ends after 1 s. The same steps then took 0.16 s.
- A gateway whose clock was one slot fast fired nothing, and was ready. It now compares each replica's clock interval with its own.
- A replica that returned from a fork reported thousands of attestations as moved, which the gateway had delivered. One replica's `reorg`
  is no longer a miss.
- That replica was `voting` again at once, although it had spent attestations on the fork. The loss of a second replica then cost 456 of
  them. It now stays `conflicting` until the epoch ends. A restart of the gateway forgot that, so each new stream is now accompanied by a
  replay of the replica's attestations of the epoch. Starting the stream itself there would put up to 31 slots before the live votes.
- An addition of validators made all replicas `not_ready`, so the gateway reported a lost quorum while every earlier validator fired.
- Beside a forked replica, a rebuild with a partial third history reported the fork's duties. Two votes under another root now refute them.
  The fork's proposal is refuted by the slot's attestations. In a slot without them it stays `unconfirmed`, because the third can still vote.

## Changed tests

No test lost an assertion. `client/deadline_test.go` passes the time to `recheckStatus`. The tests of every event field, of the flag
reference, of the metrics page and of the systemd units also cover what the gateway adds.
