# A smaller vote

## Problem

`chainview` and `quorum` had 3,530 lines, and grew by one rule for each failing seed. The question was whether stored evidence and one function that derives the root from it
can do as well in a third of that. A model wrote the experiment, [`experiments/blocktree`](../experiments/blocktree), in 90 minutes. No person has reviewed it.

**Result.** It has half the lines, not a third. On unseen seeds it failed less often than the old vote in one run (17 against 23 of 500). It failed more often in the later one (25 against 20 of 387), with more wrong seeds (8 against 6). It also fires or answers in 33 scripts that forbid it. So it has not replaced the vote.

**Verdict.** It stays an experiment: a replacement must have no more wrong or failing seeds, and run B has more of both. It was not measured again.
The alternative was to delete the present vote's rules one at a time. [Those ablations](ablations.md) found a gain for every mechanism, and removed only two small rules.

## Design

The algorithm is at the top of `internal/core/vote/vote.go` in the patch. Five ideas replace most of the old state:

| Idea | Replaces |
|-|-|
| Each statement has a date and an arrival. It overrides another only if its date follows that arrival. | Rivals, candidates, withdrawn roots, overtaken probes |
| A statement without a head, or before the proof of the chain, is a hint. It contradicts and never confirms. | Held roots, served roots, early events, bare reorgs |
| The tree records each block's first child. A head with a child is behind or stalled. | Imports, gaps, missed blocks, stalled branches |
| A lease ends when a ballot for another root changes. That is derived, so a `chain_reorg` that its head event explains leaves no trace. | The calls that end leases |
| A ballot has a rank and a trust, and one function counts them. A second count assumes that the pending upstreams follow an opponent. | Ten predicates for a suspension |

| Lines without tests | `e57f7450` | With the patch |
|-|-|-|
| `chainview` and `quorum`, or `vote` | 3,530 | 1,696 |
| `blocktree` | 308 | 411 |
| `internal/core` | 13,843 | 12,015 |
| Lines of the vote with four or more terms | 80 at `fa3a3517` | 0 |

## Figures

Both sides of a run have the same checker, and the seeds have 1,000 slots. None was traced for the patch.

- Run A has the seeds from 50000001. It compares `fa3a3517` with the patch as commit `fc0f747f` has it.
- Run B has those from 50000501 that both sides finished in time. It compares `e57f7450` with today's patch. Besides the commits in between, that dates a reorg's head by its arrival,
  lets a response contradict the stream once the endpoints have caught up, and fetches no headers for an event that only changes the root.

| | A: old | A: new | B: old | B: new |
|-|-|-|-|-|
| Seeds | 500 | 500 | 387 | 387 |
| Failing seeds | 23 | 17 | 20 | 25 |
| Seeds with a wrong firing or answer | 8 | 7 | 6 | 8 |
| Seeds with a repeat | 0 | 0 | 0 | 0 |
| Canonical firings | 10,496,398 | 10,468,287 | 7,823,353 | 7,833,465 |
| Firings under another root | 692,550 | 686,002 | 529,474 | 552,858 |
| Stale answers | 1,749,868 | 1,218,177 | 1,044,643 | 957,517 |
| Firings before their slot | 16,209 | 16,243 | 11,316 | 11,290 |
| Firings after their slot | 932 | 982 | 644 | 696 |
| Requests | 23,559,262 | 22,001,226 | 19,382,669 | 16,375,729 |

Both sides fail on the same 13 seeds in run A and 9 in run B, so the differences in failures rest on a few seeds and can be chance. Single seeds dominate the totals. In run A:

- Three seeds give 21,844 of the 28,111 lost canonical firings. Two of them also lose 9,117 firings under another root, so the new vote probably suspends where the old one fires.
- One seed gives 483,264 of the fall in stale answers, and 1.0 million of that in requests.
- Two seeds add 1.7 and 0.6 million requests. That is a defect, probably polling without an end. Requests fell in 376 seeds and rose in 124.
- One seed gives 43 of the 50 added firings after their slot.

In run B, firings under another root rise by 4.4%, and four seeds give 19,034 of those 23,384. One seed adds 11,921 canonical firings, more than the whole gain.
The old vote had gained rules between the two runs, such as that for a branch that is optimistic from the start, which the patch lacks.

| Other tests, with the patch | Result |
|-|-|
| Scripts | 67 of 618 fail: 33 use a forbidden root, 6 lose a duty, 14 resolve later, and 14 assert the old mechanism |
| `TestPlans` | `queries_follow_an_addition` fails: a query falls into a reload of 3 ms. With 12 other values of `seed` it passed on both sides. |
| Vote cases | A sole balancer that streams from a frozen backend loses a proposal at 2 s slots. |
| Fleet | The start's p99 is 13.40 s against a limit of 13.125 s. |
| 33 plans of earlier failing seeds | 3 fail against 2. That of seed 9800686 loses firings. |
| Expected failures | `reorg-looks-like-a-replay` and `optimistic-fork-beside-a-frozen-upstream` pass. `stall-inside-a-gap`, `restart-on-an-orphaned-last-block` and `balancer-suspends-the-root` use a wrong root instead of none. |

## Rules and ablations

Each row turns off one rule. "Scripts" counts those that then fail, and those that then pass, with one seed, at a version 15 minutes before that of run A.
The seeds are 78 debugging seeds of 200 slots, chosen because they had failed or differed, at a version 35 minutes before it. One changed request moves their totals by a few hundred
and their failures by about two, so only the bold figures are gains. The machine was too busy to run the seeds for the other rules.

| Rule | Scripts | Seeds or plans without it |
|-|-|-|
| A change of another ballot ends the lease | 11, 4 | Five other seeds fail, and four pass |
| A provisional root of an upstream that imports late is impaired | 3, 0 | **2,705 more firings under another root, and 13,639 more stale answers** |
| The same for a final root, against an opponent | 3, 1 | |
| The same for 3 s after an outage | 1, 1 | |
| A provisional head with a known child abstains | 7, 2 | No difference |
| A head whose child is a slot old is impaired | 4, 0 | |
| A head below the upstream's highest is impaired | 7, 2 | |
| A `chain_reorg` below the highest head is a replay | 3, 1 | |
| After a move back, the upstream is asked for its former head | 9, 1 | Three other seeds fail, and four pass |
| Responses cannot name a root that the stream has just left | 5, 2 | |
| An upstream that has named two roots is impaired | 4, 4 | |
| That ends after 5 equal answers, or 20 after an alternation | 14, 1 | No difference |
| 20 are needed after a move back too | 0, 1 | Seed 10066 of 1,000 slots fails |
| A paired root that looks like an old head needs those answers | 0, 0 | `first_balancer_has_a_frozen_backend` fires under a wrong root |
| A trusted upstream with the same root restores the trust | 1, 0 | Seeds 566 and 718 fail |
| It also lets an optimistic upstream count against other roots | 1, 0 | |
| A paired header clears the optimistic flag only after 20 answers | 0, 0 | `sync_status_of_another_backend_follows_an_optimistic_fork` fails |
| An optimistic ballot does not replace a validated final root | 3, 0 | |
| A response with a new root ends the lease on the other boundary | 8, 0 | Five seeds pass, so its gain is doubtful |
| A statement that is behind ends the lease | 0, 0 | Seed 10032 of 1,000 slots fails |
| A refuted response impairs its upstream for a lease | 0, 2 | Seed 13080 of 1,000 slots fires wrong definitions |
| The loss of a holder ends its opponents' leases | 1, 1 | |
| All upstreams get a new attempt when the first returns | 0, 0 | No difference. It was added for the vote case `second_is_on_a_fork_after_an_outage`. |
| An old provisional head waits for the others' first answers | 2, 0 | |
| A root is elected only once no pending answer can reverse that | 2, 0 | |
| A contested root waits | 5, 2 | Two other seeds fail, and two pass |
| A disputed root waits | 10, 2 | One other seed fails, and three pass |
| A suspension by a final root needs a supporter to end | 3, 2 | No difference |
| In a conflict, walk from the head to its root | 5, 1 | |
| Walk from another root to a provisional one | 1, 0 | |
| An outvoted fork does not win for 8 slots of its majority's outage | 4, 0 | `only_a_fork_has_blocks_while_probes_fail` fires under a wrong root |
| The branch check, where headers by root are refused | 4, 0 | Seed 1296 fails, in a set of 140 seeds |

Dropped for want of a gain: distrust of a buffered stream's new root (0, 2), and a test of a paired root against other upstreams' events (0, 0).

## What failed

- **The branch checks stay.** A v1 upstream without events and headers by root has no other link between two roots. Polling in turn would take five probes, which the recovery time does not allow.
  That is reasoning, and was not built.
- **One lease of waiting instead of counted answers** passed the seeds, but cost up to 15 s of duties after each silent reorg.
- **A stalled upstream as a lower rank** lets a fork win beside one that lags. It now counts against other roots only.
- **Impairing a stalled upstream after 1 s** suspended healthy majorities that import within a quarter of a slot (seeds 223 and 566).
- **Taking a move back on an open stream as a reorg** elected the old heads of frozen backends. It needs 20 equal answers now.
- **Letting an upstream's own responses restart its probe** reset the backoff, and looped.
- **Testing the headers of each event that changes the root** fixed seed 991, but raised a fleet's requests after a reorg from 11 to 18 per process.
- **"A few principles will do."** The first version had about 10 rules and failed 13 of 200 seeds, mostly by one bug. Reaching the old vote's rate took 32 rules, and most came from one seed or script.
  What the design changes is their cost: a rule is a case in one `switch`, with no state to reset.
- **Seeds do not measure a vote.** At an equal rate of failing seeds, 144 scripts failed. Scripts found a busy loop and several wrong firings that 1,500 seeds had not.
- **Most wrong seeds are not the vote's.** On the debugging seeds they come from incorrect dependent roots, which `named_roots.go` judges on both sides.

Sync aggregates were not tried.

## Changed tests

No script or plan was changed. [`failing-scripts.txt`](../experiments/blocktree/failing-scripts.txt) sorts the failing scripts. The patch replaces the mutants of the deleted packages by 11, which were not run.
