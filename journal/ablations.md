# Ablations of the core's rules

## Problem

Core, clock and actor had 18,293 lines, and the aim was 9,500. [A new vote](smaller-vote.md) had not earned its place, so the question was which rules of the present one have
no gain. This entry covers `internal/core` without `firing` and `miss`: about 10,800 lines. A model did the work with [`experiments/ablation`](../experiments/ablation), and another
model reviewed the deletions. No person has reviewed it.

**Result.** Two rules with 39 lines are deleted. Every mechanism has a gain, so the aim is missed, and deleting rules cannot reach it. Deletions were written for 18 small rules that no test
of a promise needed. 15 of them were withdrawn, because a later measurement or test was worse without the rule.

The lists of the experiment have the names of commit `a579dda9`, on which it ran. This entry uses today's names.

## Mechanisms

Each row turns off one mechanism, and runs about 700 of the 948 tests: nearly all scripts with one seed, and the shortest plans. "Lines" is the size of its file before the wrap at
120 columns, or an estimate (~) for part of one. No seeds were run for a mechanism whose tests fail.

| Mechanism | Lines | Failing tests | Example of what breaks |
|-|-|-|-|
| Verification of responses' roots | 392 | 38 | An incorrect root is used |
| Verification of events' roots | Part of that | 6 | v1 proposers are keyed by exchanged roots |
| Lagging upstreams | 319 | 36 | An upstream that is four slots late keeps an orphan |
| Their stored branches | Part of that | 13 | A restart elects a replayed orphan |
| Their inference from gaps | Part of that | 6 | An old head fires at a start |
| Branch checks | 272 | 9 | v1 proposers are keyed by the roots of two backends |
| Votes on sync committees | 262 | 12 | A misrouted committee is used |
| Rewind checks | 241 | 9 | A reorg to a lower head is not followed |
| Repeated requests for a served root | 222 | 10 | The old head of a backend becomes final |
| Candidate roots | 211 | 21 | A contradicted root fires |
| Checks of a lookup's omissions | 151 | 7 | A frozen backend's omission is believed |
| Hedging | ~150 | 21 | A stalled response gets no second request |
| Empty committees | 140 | 7 | An empty committee is an answer |
| Required votes | 120 | 35 | A degraded upstream elects a root |
| Verification of views by ancestry | 86 | 3 | Balancers outvote a healthy upstream |
| The views' own test for incorrect roots | ~70 | 1 | A request count. With other seeds, wrong duties fire: see below. |
| Renewal of the lookup | 69 | 4 | A majority does not override the first upstream's lookup |
| Untested roots | 53 | 8 | A refuted root is used after a reboot |
| Discarding responses after a closed stream | ~50 | 4 | Another chain's response is used |
| Probe budget | 47 | 0, and 1 of the longer tests | 40.6 probes per second, against a limit of 13.8 |
| Speculative lookup | 47 | 1, and 1 of the longer tests | A start takes 1.25 s at the median, against a limit of 0.85 s |
| Lookups of an outdated list | ~45 | 2 | An added validator is not resolved during further additions |
| Votes of an unreachable majority | ~40 | 6 | An outage of the majority costs duties |
| Catch-up | 36 | 5 | The head of an upstream that catches up is a root |
| Slow uploads | ~35 | 1 | An upload is repeated on a slow link |

The block tree's ancestry replaces none of them. Several exist for upstreams that refuse headers by root, and ancestry says nothing about those.

## Functions and branches

| Switches | Count | No test fails | Tests run |
|-|-|-|-|
| Functions | 819 | 61 of the 797 that were decided | Up to 747 |
| Branches that at most 200 tests reach | 492 | 147 | The shorter ones, about half |
| Branches that more tests reach | 452 | Not run | |
| Operands | 2,687 | Not run, apart from a few | |

The other 22 functions are invariant checks or adapters, or no test of these packages reaches them. No test reaches 155 of the branches and operands; many are guards.
From these lists, 43 rules were selected by reading, and turned off together. A bisection attributed each failure to a rule. The stages were:

1. **All scripts with four seeds, and the deterministic simulation's tests** without the fleets.
2. **Random seeds:** 183 of 200 slots, for 28 rules. One failed with the rules and none without them, so this stage decided nothing.
3. **Written plans with other seeds:** 123 plans of the vote, in 1,212 runs. With all rules, 12 runs fail, and 4 have a wrong result.
4. **Unseen seeds** of 1,000 slots.
5. **The reviewer's plans,** which were drawn for one rule's situation.

### Kept

| Rule | Stage | Without it |
|-|-|-|
| A persistent candidate root (`hasPersistentCandidate`) | 1 | An orphaned root fires, with the third seed of a script |
| `OrphanedHead` | 1 | A wrong root and stale answers in a plan |
| `contradictsKnownRoots` | 1 | Seed 34 has an unresolved query |
| Degraded views are no final majority | 1 | Two plans have a wrong result |
| `RootAfterReorg`, `ExtraRequestCount`, `isMoreComplete`, the probe after a proven root | 1 | One or two scripts fail for each; the last only together with other rules |
| `isIncorrectRoot`, with `requestOtherRoot` and `waitsForLaterRoot` | 3 | Wrong definitions in 2 of 6 runs of one plan |
| `findSimilarHead` | 3 | Lost duties in three runs, and a wrong definition in one |
| `RemoveCandidate` | 3 | Lost quorums in 3 of 6 runs of one plan |
| `RecordReplacedRoot` | 3 | An orphaned definition in one run |
| `isOfOtherBranch` | 3 | Lost quorums in one run, and in another together with other rules |
| `extendsFinalMajority` | 3 | A stale answer in one run |
| `dependsOnLag` | 3 | A late firing in one run. A group with this rule and the last saved 2% of the requests. |
| Rounds of probes for a provisional root (`needsSamples`) | 3 | More firings under another root in three of the four runs that differ: 111 against 87 on average. It was turned off with other rules, and not bisected. |
| `refutedHead` | 4 | 5,250 more firings under another root in one seed |
| `hasValidatedCandidate` | 4 | 2,572 more in that seed |
| The conflict of a view that catches up | 4 | 146 more in that seed, and 4 more late firings in another |
| `isKnownBefore` | 4 | 16 more late firings in one seed, and 1,199 more stale answers in another |
| `isReportedOnlyByFlaggedViews` | 4 | 23 more firings under another root and 4 more late ones in one seed. No test reaches it. |
| `isIncorrectByOtherView` | 5 | In 300 plans with incorrect roots and mostly without headers, 63 have a wrong result instead of 24, and firings under another root rise from 162 to 8,031 |

A row with one run can be chance: a changed request changes all later latencies. Such a rule stays, because a wrong firing costs more than its lines.

The other 16 of the 43 stay without a measured gain. Most are single clauses of two to five lines. One is the lag of a view that imports its last block late, and another
is `reportedRoots`; other changes of the same day use both.

### Deleted

| Rule | What decides its case now |
|-|-|
| An unreachable view keeps its vote while it announces heads of future slots (`EarlyEventSlot`) | It keeps it only as part of a majority. Its plan, `slow_clock_rejects_all_heads_but_those_of_a_fork`, passes with 11 seeds. |
| An extra probe makes a possible old head final (`getFinalityTime`) | The probe that renews the lease |

A third deletion landed and was reverted: that an upstream which has lagged lately loses a tie on the spec (`laggingUntil`). The ablations had not run the tests of package `scheduler`, and there
`TestSlotScheduleOfTheSecondUpstreamAppliesOnceTheFirstLags` loses a proposal without the rule. The three were measured together, not one by one, so "these three" below includes it.

The table has 300 seeds of 1,000 slots from 50030001 (A), and the next 300 (B), on commit `b7c8bee0`. Range A first had nine deletions. Five of its seeds were then counted
for each rule, not traced, and that withdrew five rules, so only B is independent of the selection. The changes of the vote that followed `b7c8bee0` are in neither side.

| | A: before | A: nine deletions | A: these three | B: before | B: these three |
|-|-|-|-|-|-|
| Canonical firings | 6,141,263 | 6,146,851 | 6,141,298 | 6,051,384 | 6,051,635 |
| Firings under another root | 416,713 | 421,333 | 416,713 | 408,643 | 408,801 |
| Stale answers | 680,842 | 687,082 | 680,736 | 631,674 | 630,782 |
| Firings before their slot | 11,411 | 11,406 | 11,411 | 11,093 | 11,094 |
| Firings after their slot | 634 | 655 | 634 | 764 | 764 |
| Requests | 13,682,874 | 13,700,999 | 13,690,123 | 14,514,227 | 14,517,073 |
| Failing seeds | 14 | 14 | 14 | 12 | 12 |
| Seeds with a wrong result | 4 | 4 | 4 | 1 | 1 |
| Seeds with a repeat | 0 | 0 | 0 | 0 | 0 |

B is slightly worse in two totals: 158 more firings under another root (0.04%), and one more early firing. It is better in canonical firings and stale answers.
Stage 3 ran on these three with `isIncorrectByOtherView`: the same 12 runs fail, and firings under another root are equal.
The reviewer's 700 plans had no more wrong firings or stale answers without the first two rules. The third was reviewed only by reading.

## Wrong guesses

- **"No test fails, so the rule has no gain."** Most of these rules came in a commit with tests, which pass without them today. They still decide at other latencies.
- **"Random seeds will show the loss."** They showed none in stage 2. A written plan with another `seed` costs a second and stays near its rule's case.
- **"Four stages are enough."** `isIncorrectByOtherView` passed all four, with 600 unseen seeds, and its deletion breaks outcome 1 with a single fault. Only a search that was
  aimed at the rule showed that.
- **"The mechanisms overlap with the block tree."** They do only where upstreams serve headers by root.

## Tests

No test was changed or deleted. `TestIncorrectRootsWithOtherLatencies` now runs the two plans that need `isIncorrectRoot`, `findSimilarHead` and `RemoveCandidate` with six seeds.
The other rules of stages 3 and 4 still have no test that needs them.

These runs had a wrong result at `a579dda9` with all rules, and were not traced. The plans are in `testdata/drawn`.

| Plan | `seed` | Violation |
|-|-|-|
| `earlier_roots_do_not_replace_a_stored_root` | 201 | A wrong answer and a wrong miss |
| `time_does_not_end_the_inconsistency_of_a_hung_first` | 101, 301 | An orphaned definition |
| `buffered_event_opposes_the_leases_of_unreachable_upstreams` | 303 | A stale answer |

The new table tests of `chainview`, `quorum`, `identity` and `dutytable` detect 11 of 12 hand-written mutations. In the other, a view without a lease votes for its own root, which a
second rule masks.
