# Invariants of the root vote

## Problem

At 861022f about one seed of 1,000 slots in a hundred fired or answered under an orphaned root. Each traced case had received a rule of its own, and the
suspension was derived again in every step from all of them. A model made the changes below; no person has reviewed them.

## What changed

| Invariant | Mechanism | Replaces |
|-|-|-|
| A contradicted root stays unusable | `Choice.isContradicted` lasts until a supporter. A suspension by rivals alone also ends when later answers refute them. | `isUndecidable`, `hasLostToFinalRoot`, `InheritSuspension`, the exception for a failing upstream's rival |
| An impaired upstream elects nothing against a healthy one | `quorum/health.go`. An upstream is inconsistent for a lease after it returns to a root without a `chain_reorg`, or after its headers refute a response. | `isBehindAbsentView`; "the earliest URL that answers wins a tie" |
| Every `chain_reorg` ends the leases | `depth` only decides whether the other upstreams are probed. Events of a closing stream are applied. | The reach of a reorg |
| A head that moves back is explained | `chainview/departures.go` | Nothing: the old inference stays for upstreams without headers by root |
| Headers decide doubts and stalls | `chainview/ancestry.go` | Nothing, for the same reason |
| The status names the winning branch | `quorum/heads.go` | The newest head of any supporter |

The code grew. Every rule that headers make redundant is still needed beside an upstream that refuses them.

## Measurements

The first three invariants and the head vote alone, on seeds 1 to 400 of 200 slots with one checker. The baseline also lacks that hour's other changes.

| | 861022f | With them |
|-|-|-|
| Failing seeds | 75 | 64 |
| Seeds with a wrong firing or answer | 44 | 41 |
| Canonical firings | 1,971,333 | 1,972,059 |
| Firings under another root | 59,072 | 58,820 |
| Stale answers | 90,721 | 92,467 |

Most remaining failures there were exchanged event roots and empty committees, which have their own entry. Seed 6 alone adds 1,183 stale answers: all four
upstreams are split balancers, and chance decides which branch wins. The invariants were not measured one by one on a range, only on their plans.

All changes, together with those to the clock, the records, the sets and the requests of the same day, on 481 seeds of 1,000 slots from 50000001 that nobody
traced. The later checker has more rules, so only the totals compare exactly.

| | 861022f | After |
|-|-|-|
| Failing seeds | 154 | 23 |
| Seeds with a wrong firing or answer | 85 | 7, of which 2 have a wrong root |
| Canonical firings | 10,041,086 | 10,077,357 |
| Firings under another root | 671,290 | 678,934 |
| Stale answers | 2,574,232 | 1,737,558; one seed gives 820,410 of the difference |
| Firings before and after their slot | 15,448 and 2,192 | 14,677 and 1,012 |
| Requests | 22,690,901 | 22,567,013; without that seed, 6% more |

Firings under another root rose by 1.1%, although they fell in 213 seeds and rose in 153. Four seeds add 13,035. At least three of them also gain canonical firings,
so they may be nodes that used to fire nothing. That is a guess.

## Wrong guesses

- **"Stay suspended until a supporter" for every suspension** failed 9 scripts. A rival can turn out to be an old head or another chain's root, and then
  nothing contradicts the root any more.
- **Inconsistency for the whole upstream** cost a firing where only the later boundary had alternated. It is kept per boundary.
- **Counting a briefly flagged view as an opponent once the root is suspended** made the suspension permanent beside an optimistic fork. It counts once its
  root has been seen without the flag.
- **Probing the opponents as soon as a lease lapses** made duties wait beside a slow healthy majority. They are probed when the lapsed view's probe times out.
- **"The node has the block that it left, so it has followed a reorg."** A real node can keep its blocks through a restart, and its old head would be elected.
  So the head must also be no ancestor of that block. For an ancestor neither root is used, which costs such a node duties until it has caught up.
- **Sampling the head only after the ancestry was known** lost 13 firings in 40 runs of a balancer with a frozen backend, where 861022f lost none. With the
  samples first it loses none, and makes 43,131 requests against 55,211.
- **Taking a balancer's former head as merely behind** gained one firing in those runs, and was dropped.
- **Every move to another root ended the other upstreams' leases,** also that of a node that had restarted behind. A test of the library met that in 3 of 500 runs.
- **Ignoring a flagged rival of a stored root** (seed 2005364) let an orphan fire after a reorg under a brief flag. The suspension stays.

## Open

| Case | Two situations, or the next step |
|-|-|
| The first of two hangs just before a reorg, with 2 s slots | It hangs, or it is healthy, takes 3 s, and the second has forked. Outcome 1 decides, so the root in use fires at a deadline inside those 3 s. |
| Seed 9800442 | The first freezes one slot before the second forks, or before a reorg. Its stall is confirmed after a third of a slot, while the checker calls it healthy for a slot. Confirm after a slot, and measure the cost. |
| Seed 9800704 | A sole balancer under a rate limit replays an orphan on one backend. Seen once, and not traced. |
| Seed 9800821, 500 slots | A silent revert to a branch whose last known block is higher than the new head counts as a stall. Run the departure check for that block too. |
| Seeds 9800040, 9800609 | No header route at all, so a lower head cannot be told from a restart behind. |
| Seed 9800461 | All upstreams are frozen for epochs, and the lookup and the attester duties are repeated hundreds of times per slot, as at 861022f. Each now also costs a header. |
| Balancers whose stream comes from the forked backend | Events renew their leases, so no response ever contradicts them. Probe them during a split. |

## Changed tests

Each keeps its fault.

| Test | Kind | Change |
|-|-|-|
| `shallow_reorg_as_the_first_event_keeps_the_leases`, `reorg_depth_counts_from_the_lower_head` | 3 | Now `shallow_reorg_ends_the_leases_until_a_probe` and `reorg_ends_the_lease_of_a_root_beyond_its_depth`: unresolved until the probe |
| `reorg_just_before_a_boundary_does_not_verify_the_old_head_as_its_root` | 3 | No attestation fires while the endpoints lag a bare `chain_reorg` |
| `buffered_reorg_that_a_probe_has_overtaken_changes_no_root` | 3 | The last firing waits for an answer |
| `upstream_that_has_lost_a_boundary_has_no_vote_on_the_next` | 3 | A tie without the first upstream is unresolved |
| `outvoted_fork_does_not_win_a_short_outage_of_the_majority`, and the pattern of `absent-majority-suspends-a-split` | 3 | A silent majority's duties end one slot earlier, 3 s after its leases |
| `header_that_was_sent_before_an_event_does_not_move_the_head` | 2 | A late head event keeps the probe in flight, which a reorg no longer does. It fails without the rule. |
| `final_root_does_not_fire_after_a_silent_return_to_before_the_boundary`, `candidate_root_of_an_upstream_that_has_lost_its_vote_blocks_a_root_without_a_winning_view`, `announced_block_that_becomes_the_final_root_is_accepted_after_one_lease`, `old_head_does_not_fire_at_a_start_before_a_slow_upstream_has_answered`, `fork_inside_a_gap_does_not_override_the_first_upstream`, `lag_inside_a_gap_of_the_other_upstreams_events_supplies_no_provisional_root` | 2 | They assert the waiting that headers now end, so their nodes refuse headers by root. New scripts cover the same kinds of input with headers. |
| The known bugs `final-root-outlives-an-unseen-reorg`, `lower-head-in-a-reconnect`, `stall-inside-a-gap`, `balancers-outvote-a-healthy-upstream` | | Fixed with headers by root; the expected failures refuse them |
| The known bug `stored-suspension-outlives-another-chain` | | Its plan no longer reached the bug in 40 seeds, and is now an ordinary plan. A script reproduces the bug. |
| The scripts' node | | A move to a lower slot loses the later blocks, unless it has `keeps-blocks` |
