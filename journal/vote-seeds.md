# The vote's failing seeds, by cause

## Problem

At cb31b29, 40 of 600 seeds of 1,000 slots failed, and 12 had a wrong firing or answer that the vote caused. On 300 unseen seeds, firings under another
root exceeded those of 861022f by 2.8%. A model traced the seeds and made these changes; no person has reviewed them.
Another model has [reviewed](review-of-limits.md) the changed tests of the first half, and [the inputs that fit two situations](indistinguishable-inputs.md).

## Causes and changes

Each plan is in `internal/sim/deterministic/testdata/drawn`, and failed before its change. The changes were not measured one by one on a range.

| Seeds | Cause | Invariant now | Plan |
|-|-|-|-|
| 9800467, 10186, 10146 | Responses were stored by the parity of their boundary. Roots of two epochs looked like an exchanged pair, which "refuted" the correct events. | A served root has its boundary. | `earlier_roots_of_two_epochs_do_not_refute_events` |
| 9801216, 10244 | A root passed untested once a view held it, also if only an event, or no header, had supplied it. | The tree records which epoch a block is in, apart from the skip links. A root that only an event has named needs that record. | `exchanged_event_roots_meet_earlier_roots_in_a_reorg` |
| 10244, 10146 | At a start, the only upstream with headers had not shown a head yet, so it was not asked. | Any upstream that has not failed is a source, and each has 3 s. | `only_header_source_answers_last_at_a_start`, `all_upstreams_name_earlier_roots_at_a_reboot` |
| 10616 | After a restart, the root of an epoch earlier replaced the stored one. | An upstream that has named the root in use for the next boundary cannot replace it. | `earlier_roots_do_not_replace_a_stored_root` |
| 10186, 10178 | A lease outlasted the failure of its upstream. A response in flight outlasted a contradicting event. | A root that an answering view has left, and none holds, is suspended. This replaces `IsRefusing`. | `forked_first_fails_while_its_lease_lasts` |
| 13190 | The same, for an event that waits for the proof of the chain. | A rival counts as having left. | `buffered_event_opposes_the_leases_of_unreachable_upstreams` |
| 10228, 10123 | A view before the boundary never opposed a root. | It does after a `chain_reorg`, or if all supporters are impaired. | `frozen_orphan_beside_a_reorg_to_before_the_boundary`, `inconsistent_fork_beside_a_head_before_the_boundary` |
| 10309, 10123 | Their plans still failed with 6 and 11 of 21 other seeds. | Headers that alternate make an upstream inconsistent. Any unimpaired view with another root, however old, opposes impaired supporters. Now 1 and 0 fail. | The same plans |
| 10391 | A flagged vote completed a majority. | It counts for a new root once it has been validated. An optimistic view also counts beside a healthy opponent. | `flagged_vote_completes_no_majority` |
| 10309 | Stalled views formed a final majority, which excuses old heads. | A stall is no sparse chain. | `lagging_upstreams_are_no_final_majority` |
| 9800442 | A stall of the first upstream elected the second's root, although a first that lags beside a fork gives the same input. | A stalled view opposes like a healthy one. A reorg within 8 slots of a freeze now costs duties until then. | `lagging_first_beside_a_fork` |
| 10201 | A lower head that is an ancestor was never followed. | It is after 3 s, if the node has the block that it left and is under 8 slots lower. | `sole_upstream_returns_to_an_ancestor_without_an_event` |
| 10707, 11156 | A root that could not be tested was believed, also right after a refuted one, or if it emptied a known epoch. | It is dropped in both cases, and an invalid body no longer counts as a refused route. | Scripts in `untested_roots.txt` |
| 10632 | A lagging backend's header made a rival provisional, which ended the suspension. | A rival that is no earlier than the root in use is no old head. | A script in `evidence_conflicts.txt` |
| 13201, 13304 | A response with a root that the stream had left always counted as a lagging endpoint. | Not after a response has followed the stream. | `response_returns_to_a_root_that_the_stream_has_left` |
| 13078, 13143 | A majority in empty slots counted as stalled once a fork had won in its absence. | It is stalled only behind a known block. | `majority_in_empty_slots_returns_beside_a_fork` |
| A replica seed | The head event of a reorg to an old slot counted as catching up if it preceded its `chain_reorg`. | Both orders have the same effect. | `head_precedes_its_reorg_before_an_epoch` |
| 10553, 10066 | A held `chain_reorg` overrode the roots of its own head event. | It does not. | `buffered_reorg_event_follows_its_head_event` |

## Result

517 seeds of 1,000 slots from 50000001, which nobody traced. The build has that hour's changes to the clock and the records too, and lacks the fixes for seed 13190 and the replica seed.
The totals were read four times on the first 150 to 300 of these seeds, and one reading decided to keep the rule on optimistic starts. The baseline is
`experiments/seedbaseline`. It also fails the checker's later rules on records, so its number of failing seeds does not compare.

| | 861022f | Now |
|-|-|-|
| Canonical firings | 10,840,322 | 10,873,685 |
| Firings under another root | 697,798 | 689,140 |
| Stale answers | 2,615,139 | 1,480,831 |
| Firings before their slot | 17,825 | 16,598 |
| Firings after their slot | 2,251 | 1,003 |
| Requests | 24,398,396 | 23,308,117 |
| Seeds with a wrong firing or answer | 96 | 8 |
| Failing seeds | | 24 |

The target was no wrong seed, and 0.5% failing. It is missed. One seed gives 1.1 million of the difference in stale answers, and 2.2 million of that in requests. Without it,
stale answers fall by about 2%, and requests rise by about 5%. Without the best seed, firings under another root are 0.4% above the baseline.

## Firings under another root

In 80 debugging seeds, by the state of the operator's upstreams at the firing:

| All upstreams that hold the root | Share | Avoidable |
|-|-|-|
| Follow a validated fork, and no upstream is canonical | 60% | No: a reorg has the same input |
| Are frozen, lag or restart, and none is canonical | 20% | No: empty slots have the same input |
| Follow an optimistic fork | 8% | Yes: no outcome applies |
| Follow a fork beside a canonical upstream, as the first or a majority | 7% | No: outcomes 1 and 3 |

So a branch that a view entered by a reorg, with a flag that then lasts, is no longer used. A node in that state refuses to produce attestations anyway. A reorg
that follows the flag's start is still followed, because the flag then says nothing about the branch.

That alone saved 1% in 150 unseen seeds, because most such forks precede a start. So an upstream that is optimistic from its first root on also needs
that root to be the stored one. That saved 6% in 122 unseen seeds, nearly all in two of them, and cost 258 canonical firings.

## What failed

- **A header for every root that a reorg brings.** 900 processes then took 4.35 s instead of 3.25 s to refetch, and broke the fleet's limit. Exchanged event
  roots and earlier response roots disagree on the earlier boundary, so one response for that boundary tests both roots at no cost.
- **Testing an accepted root again** when its header had timed out delayed a fleet's start from 17 s to 19 s.
- **Confirming a stall after a full slot** fixed seed 9800442, but not a first upstream that is 5 slots behind.
- **The first landing broke two tests of a fleet's start,** by 0.2 and 0.5 s, together with another change. They had passed by under 0.1 s. One header now covers
  all upstreams that name its roots, and the lock's requests also yield after an overdue response. The slowest process takes 16.3 to 16.6 s instead of 17 to 18 s (4 seeds).
- **Following an ancestor of a stored root after a start.** A node that had restarted 60 slots behind was elected. The view must have shown the higher head itself.
- **A branch check instead of the walk for v1 proposers** would save 24 requests at a start, but a balancer that routes by request passes it.

## Requests of a healthy node

Per process, at 12 s slots, from a start without a store in slot 20 of an epoch. Four processes, one seed.

| Upstreams | 3 slots: 861022f | cb31b29 | Now | 130 slots: 861022f | cb31b29 | Now |
|-|-|-|-|-|-|-|
| 1 | 22 | 25 | 23 | 82 | 86 | 84 |
| 2 | 30 | 39 | 32 | 85 | 93 | 86 |
| 3 | 45 | 54 | 45 | 220 | 225 | 217 |
| 1 with only v1 proposers, after Fulu | 31 | 56 | 54 | 95 | 120 | 118 |

A stream that opens now costs a header, and no duty request unless the head has moved. A view without a root no longer counts as a split, which had started a walk.
The rest stays above 861022f: the headers that test a start's root and checkpoint, the walk for v1 proposers, and one request per epoch for an empty
payload committee beside a second upstream. Each prevents a wrong answer that has a test.

## Open

| Seeds | State |
|-|-|
| 10146, 10759, 13149 | All upstreams name earlier roots, beside further faults. Some serve headers, so these are bugs. Not traced to their ends. |
| 10885, 11110 | An optimistic fork continues the last canonical block through 8 empty slots, so the healthy upstream looks stalled. Neither root should now be used, but outcome 2 asks for duties. |
| 10677, 10878, 10981, 13131, 13151 | A stale root for up to a few slots while most upstreams are impaired in different ways |
| 10627 | A lagging backend answers an empty payload committee while the view's head is in its epoch. |
| 10013, 10573, 11077, 11093 | Sync duties wait 3 s or more for the vote. They queued behind a recovered record, which is [fixed](restart-rules.md#a-search-with-dense-restarts). |
| 10041, 13406 | A new store fetches no duties while the only heads are over an epoch old, on a young chain. Outcome 2 asks for them. |
| 9800821 | A silent return to a branch whose last known block is higher still counts as a stall. |

## Changed tests

Each keeps its fault. Kind 3 is a behaviour that the design gives up: firing where the same input also fits an orphaned root.

| Test | Kind | Change |
|-|-|-|
| `stall_suspends_the_root_after_one_second_and_replaces_it_after_three`, `stalled_first_upstream_loses_a_tie`, `stall_that_precedes_a_restart_or_reload_loses_a_later_tie`, `upstream_that_has_lost_a_tie_by_a_stall_is_polled` (all renamed), `duty_waits_while_a_lag_that_decides_a_tie_is_unconfirmed`, `pause_does_not_end_a_lag`, `restart_or_reload_does_not_end_a_lag`, `lag_on_the_root_in_use_survives_a_reorg_during_a_restart_or_reload`, `lagging_upstream_that_follows_the_reorg_without_an_event_does_not_restore_the_orphan`, `lagging_upstream_that_has_caught_up_during_a_restart_wins_the_tie`, `upstream_that_imports_each_block_slots_late_does_not_keep_an_orphan`, `upstream_that_is_four_slots_late_does_not_keep_an_orphan`, `frozen_upstream_without_the_header_endpoint_counts_as_lagging`, `TestFrozenUpstreamLosesItsVote`, `TestVoteFollowsTheCanonicalRoot/first_is_frozen_before_a_reorg` | 3 | Neither root is used until the stalled upstream follows or is 8 slots behind. |
| `reorg_beside_a_hung_or_slow_stalled_upstream_is_followed_at_once` (renamed) | 3 | It is followed once that upstream's probe has timed out. |
| `outvoted_fork_does_not_win_a_short_outage_of_the_majority` | 3 | A majority that refuses requests loses its duties, as one that hangs did. |
| `only_upstream_is_used_whatever_its_flag` (renamed) | 3 | The flag begins after a validated head. A new script expects no firing under a flag that precedes a first start. |
| The mutant `stalled view wins a tie` | 3 | The scripts now catch it, because its simulated case no longer expects the second upstream to win. |
| The known bug `stopped-majority-keeps-its-fork` | 3 | Its fork no longer fires. The script forbids that root. The duties that wait for 8 slots are `absent-majority-suspends-a-split`. |
| The known bug `late-import-of-a-last-block` | 3 | Its script expects no firing, by the same rule. Seed 6 of `TestOneHealthyUpstreamIsEnough` remains its test. |
| The known bug `silent-return-to-older-head` | | Its node now has `keeps-blocks`, as one that has not restarted does. Without headers it is `lower-head-in-a-reconnect`. |
| The known bugs `two-incorrect-roots-agree`, `lagging-backend-names-a-first-root`, `flagged-reorg-beside-a-fork` | | Fixed; their scripts are unchanged |

A model that did not write these tests [checked the list](review-of-limits.md#changed-tests).

## 2,000 unseen seeds

At `a014429f`, 1,999 of the seeds of 1,000 slots from 50000001 finished. 101 fail, 38 of them with a wrong firing or answer, and none loses a record. The next comparison
needs another range, because three of these were traced:

| Seed | Finding |
|-|-|
| 50001491 | A repeat: `lost-spec-repeats-slots`. Release 0.3.0 passes the seed, but fails the reduced plan in the same way. The frozen head counts as recent under slots of 24 s, which proves that duration. [Fixed since](restart-rules.md#a-lost-spec). |
| 50001899 | A repeat: `first-start-attests-on-another-chain`. Release 0.3.0 binds the wrong chain too, but fences the whole first epoch, so **this repeat is new** with the fifth restart rule. [Fixed since](restart-rules.md#an-upstream-of-another-chain). |
| 50001607 | Stopped after about three minutes. From slot 281 on, the node repeats head, spec and duty probes at each response, beside four balancers with a frozen backend. Release 0.3.0 finishes with 525,215 requests. |
