# Clients' histories at a gateway

The simulator's checker and the gateway were written from one design, so they can share a mistake. A model that had written
neither listed the promises from the manual, ran the manual's procedures, and wrote [`test/history`](../test/history). It read the
gateway's source only to explain findings 1 and 3, and never read the simulator's checker.

## The promises, and the rules that check them

| Promise to a gateway's client | Rules |
|-|-|
| Every slot once and in order, with a cursor and however slow the client is; a late slot says so | `P1/slot_order`, `duty_outside_slot`, `early_slot`, `late_without_flag` |
| No duty is dropped silently | `P1/unreported_duty` |
| A duty has one ID in every gateway process, and an attestation one per epoch | `P2/two_ids`, `repeat_in_connection` |
| A duty fires only with two votes, with the canonical definition, and before its slot ends | `P2/under_two_votes`, `wrong_duty`, `late` |
| A duty that has fired is not reported as missed | `P2/fired_and_missed` |
| A query has one of three results within 50 ms, and no stale one | `P3/slow`, `no_result`, `wrong_answer` |
| The process exits within 100 ms of SIGTERM | `P4/slow_exit` |
| One faulty replica or a gateway's restart costs no duty, and none that two replicas fired is lost | `P5/lost`, `early` |
| Filters, `from_slot` and `to_slot` select exactly their events | `API/filter`, `P1/slot_order` |
| With two replicas down, nothing fires, each duty is reported, and `/readyz` is 503 | The scenario `two_down` |
| Once all three are `voting`, the next one may fail | Each replica fault is followed by the kill of another replica |

`TestCheckerRejectsDoctoredRecords` changes one fact of a real record for each of the 18 rules, and each rule reports it.

## Method

Each scenario is one operator: three `dutyd run`, each with its own `dutysim beacon`, and a gateway. It has 120,000 validators,
12 s slots and 32 slots per epoch. The replicas' clocks are at +500, −500 and 0 ms, and the gateway's at −500 ms. Stores were on tmpfs.
A fourth beacon node without faults supplies the expected duties. The record covers slots 120 to 131, which have 102,300 duties, so a
fence ends inside it. Short epochs would have multiplied the attestations per slot.

The clients are a signer, a filtered subscriber, one that pauses 15 s per slot, a replay after the last slot, a reader of each
replica's votes, and about 75 queries per second. Each query is followed by a control request to the fourth beacon node.

- One replica, from a due instant on: killed, restarted, paused, wiped, restored from `dutyd backup`, on a stalled or full disk,
  behind a closed or stalled link, on a fork within or across epochs, with a clock step of 30 s, and on a host that is 15 s fast or slow.
- The gateway: killed in each of ten slots, alone or beside a killed, paused, wiped, forked or fast replica; down for three slots;
  overlapping with a successor whose clock is 1 s ahead of its own.
- A rolling restart, two replicas down, and a reorg with one replica down.

Eight of the faults also run on a plain node, which may lose duties but must report them.

## Results

The host had 32 cores and was shared, so no run had the idle host that the time bounds assume.

| Run | Load average | Result |
|-|-|-|
| 20 gateway scenarios, before the fixes | 65 | No loss with one faulty replica. Findings 1 and 3. |
| 9 scenarios, with the new ones of forks and gateway kills | 52 | Finding 6 |
| All 33, before the fixes | 177 | Finding 6. Queries took up to 178 ms and exits 152 ms, and control requests up to 183 ms. |
| All 25 gateway scenarios, at `ea65f105` | 60 | No violation of P1, P2, P4 or P5. 9 of 256,662 queries took 51 to 82 ms, and control requests up to 44 ms. The slowest of 32 exits took 62 ms. |
| 6 gateway scenarios with equal clocks, and the 8 of a plain node, at `db8f58e4` | 33 | No violation. The slowest query at a gateway took 23 ms. |
| All 25 gateway scenarios, at `8174914e` | 57 | No violation of P1, P2, P4 or P5. 5 of 266,278 queries took 53 to 81 ms, and control requests up to 27 ms: finding 8. The slowest of 32 exits took 51 ms. |
| Gateway kills alone and beside a killed or forked replica, at `eed4fb11`, with the processes started in slot 100 so that most of an epoch is stored | 32 | No violation. The slowest query took 36 ms. |

Seven of the nine slow queries at `ea65f105` were in `two_down`, where each waits for the whole 30 ms timeout and so has the least margin.

With equal clocks, the time from an instant's second vote to the signer's last event was 9.3 to 11.6 ms at p50 in the six
scenarios, and at most 28 to 81 ms, over 36 instants each. **That does not confirm the targets of 5 and 25 ms.** It is an upper bound:
the host was saturated, the recorder reads the votes without definitions and so earlier than the gateway, and its own reading counts.
With unequal clocks the figure is meaningless beside a fork or a cut link, because the recorder then sees votes that the gateway cannot count.

By hand, with 400 validators and 4 s slots, these worked as the manual says: the example signer through 14 kills of the gateway;
`watch`, `status`, `query`, `quorum`, `duties` and `validators`; notices, tokens and about 20 sets of flags, mostly invalid; the migration from a node of 0.3.0
and back; the replacement of a replica; a copied data directory; and a rolling restart.

Not tested: a partition that drops packets, a power loss, a real disk, 2 s slots, Gloas, the Compose file, and a rolling upgrade between
two releases, because only one supports replicas. Durability is checked only through the replay.

## Findings

| | Finding | After the fix |
|-|-|-|
| 1 | With one replica down and another paused for 50 s under 80 queries per second, the gateway reconnected 27.5 s after the pause, and lost duties that two replicas had fired. Timed-out queries had left 256 dials in TCP's backoff, which filled the pool that the stream also used. | 1.1 s |
| 2 | A gateway with a clock over a slot fast, or a `max-drift` that closes windows, lost duties but was ready, with three `voting` replicas. | Not ready, with the cause |
| 3 | A replica's fork reached the signer as misses: 6,794 attestations that had all fired, and 7,245 duties of the fork after a gateway's restart. | None in the signer's stream. A replay still has the fork's duties if a healthy replica is down. |
| 4 | The manual had no procedure to replace tokens, and the obvious one lost the quorum. | Documented |
| 5 | An error redacted its own example URL, and a healthy start logged a warning. A slot without records replays with five `unconfirmed` events. | The first two are reported fixed. The events stay, and are documented. |
| 6 | A replica that had left a fork was `voting`, but could not vote for the attestations that it had fired there. The loss of another replica then cost 456 attestations in two slots. | It is `conflicting` until the epoch ends |
| 7 | Adding validators made all replicas `not_ready` until the epoch ended, which is the condition of the critical alert `DutydNoReplicaQuorum`. | They stay `voting` |
| 8 | On the loaded host, four queries that began within 23 ms of a gateway's restart took 55 to 81 ms, and were `unresolved`. | Two causes, [both fixed](#queries-after-a-start) |

## Queries after a start

Finding 8 had two causes. The gateway took an answer's replica ID from that replica's last status, so it dropped each answer before the first one. It now reads the
response's header. And its heap goal began at 4 MiB, so `gctrace` showed seven collections in the first 85 ms, each of which stops every processor. A ballast of 64 MiB
removes them. It is never touched, but garbage can add up to that much to the resident size.

Each run started a gateway 20 times beside three replicas with 120,000 validators, and sent a query every 2 ms. The load average was 100 to 150 on 32 cores, and control
requests to an idle node took up to 92 ms. The three versions ran alternately, twice. These are the queries that began 5 to 60 ms after the listener opened:

| Version | Unresolved | p50 from 5 to 25 ms, in ms | Slowest, in ms |
|-|-|-|-|
| Before | 145 of 251; 135 of 267 | 69; 58 | 315; 247 |
| The header's ID | 136 of 251; 120 of 255 | 72; 60 | 359; 317 |
| The same with the ballast | 0 of 327; 14 of 288 | 15; 23 | 71; 135 |

The header matters in the first 5 ms: 30 of 36 and 27 of 38 were unresolved before, and 11 of 33 and 17 of 41 with it. At a lower load, `GOGC=1000` in place of the
ballast gave none unresolved, and at most 23 ms. With the later
pipelined queries, at a load average of 107, none of 1,223 was unresolved, and the slowest took 67 ms beside control requests of 26 ms. No run had an idle host.

**`unresolved_without_cause` in `replicas-large`** is the gateway's timeout of 30 ms. One run before these changes, at a load average of about 100, had 49. Outside
the gateway's starts and the faults of two replicas, each of the 67 answers with reason `no_quorum` after the first slot took over 30 ms. They fell into eight slots,
and in at least four of those a plain node took over 50 ms for a query too. A host that stalls for 30 ms thus costs an answer at a gateway, and only time at a node.

## Mistakes of the test

- The first proxy dialled inside its accept loop, so finding 1 first looked like the proxy's fault. A proxy with a dial timeout then hid it.
  It was confirmed without one, and only the link faults now use a proxy. It depends on the phase of TCP's backoff, and the
  present `two_down` passed once without the fix, so that scenario is no reliable regression test.
- The first fork scenario lost nothing after the second kill, presumably because the epoch lock kept the replica from attesting early.
  Finding 6 needs a fork across an epoch's start.
- A plain node replays a proposal that it fired before a wipe as `missed` with reason `history_unknown`. The manual says that such a duty
  may have fired, so `P2/fired_and_missed` now excludes that reason.
