# Open: what fences cannot tell apart, and what they cost

A model reviewed each claimed limit of the fences. In each row the node has the same inputs in both situations, and acts as in the second.

## Repeats

| First situation | Second situation | Result |
|-|-|-|
| A standby starts with a slow clock, which its upstreams share. | It starts earlier, with right clocks. | Its fence ends too early, and it repeats the primary's last slots. |
| A slow clock has dated a fence, and a reboot corrects it in a locked epoch. | The fence is right, and the downtime was longer. | An attestation whose record was lost can fire again. |
| A standby, or a process whose store is then lost, fired slots early on a fast clock. | The host was down, and nothing fired. | The next process fires those slots again. |
| A virtual machine is restored with its memory, and so with its marker. | The process was paused. | Duties since the snapshot can fire again. |
| Another node runs with the same keys at the same time. | There is none. | Both fire. |

The first three need a clock beyond `max-drift`; [the clock's limits](open-clock-limits.md) have the attempts.
A return to an earlier host or `data-dir` is no longer such a limit,
because it is a downtime. In 300 seeds of 1,000 slots with standbys, reorgs and lost stores or removals, nothing fired twice and no
delivered record was lost. Each of the seeds that are known to repeat a duty has a clock that is 2 s wrong or more.

## Losses

| First situation | Second situation | Result |
|-|-|-|
| A restart that takes 1 s or more | A standby fired meanwhile. | The slots of the fence are lost. |
| A downtime across an epoch's start | A standby attested under a root that has been replaced since. | The epoch's attestations are lost. |
| A downtime inside an unlocked epoch, and then a reorg | A standby of an earlier release, which has no epoch fence, attested. | The attestations that the old root puts into the downtime are lost. |
| A lost disk; a reboot without a lock | The lost process attested under another root. | The epoch's attestations are lost. |
| An added validator has been idle. | It attested on another node under another root. | Its attestation of that epoch is lost. |
| Release 0.1.0, which refreshes its marker once per slot and not at its stop, ran until the upgrade. | It stopped at that refresh, and a standby fired. | Most upgrades from it count as a downtime, and one in an epoch's first two slots can lose that epoch's attestations. |

Three more losses need no second situation:

- A record that a stop or a reorg separates from its delivery is not replaced. A duty counts as fired once its record is saved, so a second
  record would be a second firing. Without `--commit-lead`, the gap is one sync.
- Release 0.1.0 stored no duty sets, so its successor cannot fire before its first fetch.
- A fence is dated after the store and the list are loaded. An addition needs that, because the list can change until it is read. The
  fence of a start could be dated earlier by the loading time, which stays as slack for a predecessor that is still exiting.

Two testers' scripts expect attestations after a downtime across an epoch's start, and a third expects none for the same inputs, because a
standby has attested. No scheduler passes all three, and the second attestation is worse. `TestSetThatPrecedesTheVoteOnItsRootSetsNoFence`
and `TestStoredLookupWithoutAnActivationEpochIsRepeatedAtTheStart` cover the faults of the first two.

## Cost

In seeds 0 to 399, misses of the class `history_unknown` rose from 12,516 at `90bd462` to 19,485, of 1.99 million firings. With all other
fixes, 0.18% fewer duties fire. Those plans have a fault every few slots. At 12 s slots, a restart of 3 s loses the rest of its slot,
and the next slot in one case of eight. In about one case of 100 it spans an epoch's start and loses that epoch's attestations.

## The search

A breadth-first search over the rules, for one validator and one epoch, with a clock error of -1, 0 or +1 times `max-drift` at each reading
and any assignment at each use. It models corruption only with an accepted slow clock, and `--commit-lead` only for lookups. `go test ./internal/actor -traces 40000` draws the same
steps at random on the real code.

| Faults | States without a repeat |
|-|-|
| One host: kills, reboots, wipes, a backup, failed syncs, moves to a peer, offsets, a slow clock | 15.8 million |
| One host with three slots, or with three backups | 7.2 and 11.9 million |
| Two hosts: handovers, kills, reboots, wipes and copies of either directory, in three slots | 3.5 million |
| Two hosts and a backup, in two slots | 24.6 million |
| Two hosts and a proposal | 0.4 million |
| Exact clocks, a backup, and [lookups that return any index](key-attests-under-two-indices.md) | 3.1 million |
| Exact clocks, two processes at once, and [two directories that replace each other](adoption-ignores-another-writer.md) once each process has tried the lock | 5.9 million |
| An accepted clock that is up to four whole slots slow on all hosts, pauses, wipes and corruption; only a repeat after its correction counts | 1.8 million |
| Such a clock up to two slots slow, with corruption, but with the last commit | 0.7 million |
| The same with wipes, and with most `Date` headers right and in time | 0.3 million |

Each of these changes has a counterexample: no delay of firing or of the lock after a takeover; an interrupted takeover that counts as a
run; a downtime that bars no epoch, or that omits a pause of the counter; a marker that is refreshed before its fence is durable; a lock that permits an earlier slot, or a later
one after a fenced slot; a record of removals that any commit deletes; a reassigned key's fence that is not stored, or that a lock lifts; a lock before its
lookup is saved; an adoption that ignores a held lock or found records; a commit that does not check the path; a fence that keeps its date, always or once it has ended;
a fence that ignores the last commit, its epoch, the stored fences or the `Date` headers. The first version of the two-host search missed the first, because
it started processes only at multiples of `max-drift`.
