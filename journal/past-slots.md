# When a gateway concludes a past slot

A gateway rebuilds an ended slot from the replicas' histories. It used to end 40 ms after the second answer. Every test had its replicas on
loopback, where the third answer always came in time. A tester put one replica 30 ms away, replaced another as the manual says, and lost history.

## The model

`TestRebuildRules` in [`experiments/replicamodel`](../experiments/replicamodel/README.md) tries 5,832 combinations of votes, wipes, silences and restores.

| Rule | False `expired` | False `missed` | Needless `unconfirmed` |
|-|-|-|-|
| The second answer starts a timer | 0 | 0 | 80 |
| The second answer with records does | 0 | 0 | 32 |
| Wait until the slot is decided, and count equal records twice | 312 | 78 | 0 |
| The same, and count a restored store's misses | 0 | 78 | 0 |
| **Wait until it is decided, and count each machine once** | 0 | 0 | 0 |

I expected a comparison of records to find every copy. But a miss is derived, and is the same on each machine, so a copied downtime outvoted a
real vote. The replica ID therefore has its creation time. The file's modification time would change when a volume is moved. The time is used only
between two histories without a firing, so an ID from a wrong clock costs little. But once two replicas have been restored, even from their own backups, each
earlier slot without a firing is `no_record`: 6 of 7 with one validator.

The search also got votes that a restart invalidates. It found a skipped event if a restarted replica proves the order, and none in 2.6 million
states without that.

## Distance

The simulator now has round trips of 1 to 25 ms in three of four seeds, and a history takes two. These are the attempts, in order:

| Attempt | What the seeds from 75,000,001 showed |
|-|-|
| Wait until decided, and then 40 ms for the order | Long replays did not catch up, as before the change: each slot waited for the most distant replica. |
| Wait for the order only if a subscriber has resumed in that slot, and request four slots at once | All of those passed. |
| Do not await a replica whose stream has no slot event after two status requests | Four seeds lost `expired` events. A stream has none until the replica's clock reaches the requested slot. It now lags only once that event is overdue. |
| A live duty limits only the previous slot | Three seeds delayed or lost live duties: a new gateway waited 3 s for a stalled link in an older, undecided slot. The limit now applies to each slot that such a subscriber waits for. A range that has ended is not limited. |
| Half of the window, and at least 40 ms | With 80 ms left, a history from 25 ms away was cut off. It now gets 60 ms. So does a distant replica with a slow clock. |
| 60 ms in each older slot | Seven undecided slots added up to a live duty's window. A replica that has sent no status 500 ms after the start now gets none. |

| 1,000 seeds of 200 slots from 75,000,001 | Failed at the gateway | Failed in a node |
|-|-|-|
| Release 0.4.0, without distance | 0 | 5 |
| The same with distance | 27 | 5 |
| These rules, before the last row above | 1 | 5 |

Of 1,000 seeds from 76,000,001, which nobody traced, none fails at the gateway. Four fail in a node, as in 0.4.0. In seed 75,001,332, one replica is
suspended and another sends no slots, so a replayed slot waits 500 ms. A subscriber that reconnected every 567 ms never caught up. That was the simulator's
error: it ran the timeouts of four slots in turn, which a gateway runs at once. With two replicas paused, such a subscriber replayed 15 slots from a real
gateway in 9.6 s, against 14.2 s with 0.4.0. The plan is `reconnecting-replay-beside-two-silent-replicas`. One that reconnected every 300 ms got only 4 slots
in 20 s, and all 15 in 14.7 s with 0.4.0: no connection outlasted the timeout, and each new one discarded the undecided slots.
[A result now stays](bugs/short-connections-never-get-a-slot.md) until one subscriber has read it.

A tester's recorder ran real processes under random faults, for 4 minutes per seed and on a saturated host. With 0.4.0, two seeds had 22,278 changed events and one
skipped event at a gateway. With these rules, ten seeds had neither. A gateway took up to 56 ms for 7 queries, and over 3 s for two validator lists. One query was
`unresolved` early, and one slot was late after a start beside two stopped replicas. All but three of the slow queries were in seeds with overlapping faults.

**An undecided slot is not cached for later subscribers.** Those that are already open share it. A cursor holds the replay queue while it waits,
so without that, 10,000 resuming streams would each wait for the same timeout in turn. With one replica hung, 1,500 streams that resumed within 1.5 s
waited 50 ms at the median, against 2 ms with 0.4.0, and 175 ms against 183 ms at p99.

## Repeats after a cursor

A slot repeats unless its order is proven, and the slot in progress always does. No stateless gateway can avoid that. Let duties A and B have votes
from replicas 1 and 2, and from 1 and 3. One process reads replica 2 first and sends A, B, and another sends B, A. Both give B the same ID, or a signer
would perform it twice. So the cursor B means "has A" in one case and "lacks A" in the other, and a third process sees the same input in both. The
model's designs "never repeats" are that counterexample.

The last slot of a range was exempt, so that an EventSource, which reconnects after each response, would reach status 204. Repeating unless the cursor
is the slot's last event would not do: that is the very event that overtakes. A range now ends with an ID that no event has.
The parser of `test/history` took an ID without data for an event, and now follows the standard. Sending the ID after the comment `: end` would spare such
parsers, but broke the benchmark, which relies on the documented last line.

## Changed tests

- Three tests had a cursor and `to_slot` in one slot of unknown order, and expected no repeat, which is the skip. Two now give the third replica its
  vote and keep their expectations. The other expects the repeat, and then nothing after the range's last ID.
- `TestRebuildWithoutTheSlowReplicaIsReportedAndRepeated` expects that repeat too, and no longer needs a slot event to empty the cache.
- Two tests list a live slot's misses in a rebuild's order. "One replica twice" now also expects the events of unknown duties.
- Two mutants that count one replica twice also remove the comparison of records, which is now a second defence against that.
