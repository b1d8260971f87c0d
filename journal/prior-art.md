# What production clients do, and what follows from it

The facts about other clients come from a reading of their sources that was supplied with the project's requirements:
Charon `8711e314`, Pluto `db74fa13`, SSV `304ef0af`, Vouch `4c60ba2f`, Lighthouse `b31bb4ed`, Prysm `37217027`.
The options below were weighed on paper; the measured comparisons have their own entries.

## Early wake-ups

Charon, Pluto, SSV and Prysm trust the timer and emit the slot they slept for, so they can emit early. Lighthouse's
proposer loop trusts the clock instead: woken 2 ms early, it computes the old slot, handles it again, and then sleeps
past the new one. When late, only Prysm visits every slot, and it does not flag them.

| Option | Verdict |
|-|-|
| Trust the timer | Fires before the slot. Peers discard early shares. |
| Derive the slot from the clock at each wake-up | Repeats one slot and skips the next. |
| Sleep a few milliseconds longer | Adds that delay to every duty and fails on the first larger error. |
| Keep a slot cursor, and let the clock only say whether the cursor is due | Chosen. |

We took the last idea further than planned. No step of the state machine depends on why it runs: each compares the
state with the clock, does what is due and computes the next wake-up. Early, late, lost and spurious wake-ups are then
one case, and so are pauses and clock steps.

## Reorgs

Charon deletes an epoch but its armed timers still fire. SSV and Lighthouse serve the old duties until the refetch
ends. SSV and Vouch ignore head events of any slot but the local one, which hides a reorg from a drifting clock. Only
Vouch filters a moved attestation, in memory; the others rely on the signer.

What follows: there is no timer per duty to cancel. A set is used only while its dependent root is the root in use,
and that is checked again after the sync. The snapshot is swapped before the refetch starts. Head events are
interpreted by their own slot. An attestation's identity is (validator, epoch), and it is durable.

## Queries during a fetch

Charon blocks and Pluto queues behind the fetch. SSV and Lighthouse return an empty answer that looks like "no duty".
Both come from one owner doing I/O and answering queries. Here the actor does no I/O, queries read an atomic pointer,
and "unresolved" is a result of its own.

## Slow subscribers

Charon starts a goroutine per event, which loses order and has no bound. Pluto's buffer of 100 ends the subscription.
SSV blocks on one channel and drops on another. A queue per subscriber must block, drop or grow, so there is none:
see [cursor-log.md](cursor-log.md).
