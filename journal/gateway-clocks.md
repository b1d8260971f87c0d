# A gateway uses its replicas' clocks

Two faults had one cause: each status has the replica's clock, and the gateway used it only for a label. `internal/replicas/clocks.go`
now extrapolates those readings. Both rules were modelled first, in [`experiments/replicamodel`](../experiments/replicamodel/README.md).

A reading counts from before its request, by the larger increment of the wall clock and the counter, and for 5 s. An offset to the wall
clock would be simpler, but a legal backward step of the gateway would then move a deadline 1 s past the slot's end.

## The deadline with short slots

[The first design](replicas.md#the-deadline-with-short-slots) kept the gateway's own clock, and so lost duties under the plain conditions of
2 s slots and ±500 ms. The model tries all errors in steps of 100 ms.

| Bound of true time | Lost, three up (of 14,641) | Lost, one down (of 1,331) | One wrong replica | Two wrong replicas |
|-|-|-|-|-|
| The gateway's clock | 5,355 | 705 | Never late | Never late |
| Also the second slowest replica's | 0 | 570 | Never late | Late without a limit, with any slots |
| **The same, inside the gateway's own interval, and only with short slots** | 0 | 570 | Never late | Up to 1 s late; never with slots over 6.4 s |

A clock that is far too slow must stay among the three, as the slowest. Without it the bound is the faster right clock, although the second
vote comes from the slower one.

The loss with one replica down [is inherent](replicas.md#the-deadline-with-short-slots).

The second lowest of all four clocks would also protect against a slow gateway. I did not build it: it ends a right gateway's window up to 1 s
early beside fast replicas, which loses the duties of a restart. A gateway's own clock therefore still has to be within `max-drift`.

## A replica that votes twice

| Rule | Result |
|-|-|
| None | 99,216 of 1,915,812 cases in the model repeat an attestation. |
| Refuse a replica in the state `wrong_clock` | That is all three if the gateway's clock is the wrong one. |
| Refuse a validator that the third has attested, if a voter lacks that slot's records | A slow replica lives through that slot after its wipe, and has records of it. The third can also be down. |
| Refuse a young replica ID for such a validator | It costs attestations when a fork follows a correct replacement within two epochs. |
| **Two votes count only if their clocks' intervals overlap** | No case repeats, and two right clocks lose none. |

At first that applied to every attestation. Seed 143000239 then lost one: a replica's clock stepped back by 1.2 s while another was down. A replica whose
stream has been open since before the epoch cannot have been wiped in it, so the rule now needs a newer stream, or a vote that precedes its epoch.

Seed 143001480 then showed that a withheld attestation breaks the order: the same two replicas fired a sync message, the gateway was killed, and the signer's cursor
followed the attestation in the rebuilt slot. The model has one duty, and could not show that. Such a pair now fires nothing more in that slot.

The model has the default offset of 4 s. With an offset of 0, an error that the partner's interval still overlaps can fence the wrong epoch, as at
[a single node](indistinguishable-clock-cases.md). A replica whose clock is corrected later moves its own fence.

On real processes, a replica that was wiped on a clock 6.4 s slow repeated 3 attestations at a restarted gateway before this rule, and none with it.

The simulator's statuses had no interval, so its gateways had always taken their own clocks for contradicted. They now have one.

## A clock that is corrected after the vote

The rule above compares present clocks. With a correction between the vote and a gateway's restart, 3 of 14 validators still attested twice on real processes.
The model now lets a correction, a restart, a downtime, an addition or a reboot follow the vote, which can be fired or read 3 s late.

| Refuse a vote if | Repeats (of 7,680) | Lost on right clocks (of 5,280) |
|-|-|-|
| The present clocks conflict (kept in every row) | 3,840 | 0 |
| The two votes' own times differ by over 1.1 s | 2,560 | 1,760 |
| The vote's interval has ended when it arrives | 0 | 1,760 |
| The status has any fence of the epoch | 2,880 | 3,960 |
| The status has a history loss's fence that has moved into the epoch | 2,880 | 0 |
| Or one that waits to move while the clock is `spanning` | 1,920 | 0 |
| Or one that a step will move, which the node has not processed yet | 960 | 0 |
| **All three, and a restarted node delivers no attestation of a fenced epoch again** | 0 | 0 |

The first guess was that `fired_at`, `clock_earliest` and `clock_latest` decide it. They cannot: a slow replica fires when its own clock shows the due time,
so its record equals that of a right one. Only the arrival differs, and a gateway that starts later reads every vote late. Those two rules refuse a late or paused replica.

The node knows more, because its counter dates the wipe on the corrected clock. `fenced_until` does not say why a fence exists, so the status has the new
`store.revoked_until`. Expiring the record in the node's event log would need no field. I did not build it: published records are immutable, and it would not reach a
vote that is already in the gateway's socket.

My first version read only the last step's fences. The status extrapolates the clock, so until the actor's next step it showed an interval that overlapped the
partner's, and no revocation. I found that by reading. The status now predicts the move from the same reading.

The model enumerates these cases and has no concurrency. It does not have a legal step, or a pause that the counter misses. The latter
[looks like a correction](indistinguishable-clock-cases.md), and moves the fence already. It now also revokes that replica's earlier votes of the slot.

200 seeds of `--replicas --slots 100` from 147000001 have the same firings and misses before and after (655,151 firings, no failed plan). That shows only the absence of a cost,
because neither run has this repeat.
