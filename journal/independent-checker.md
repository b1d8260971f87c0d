# A checker that does not repeat the scheduler

## Problem

At `861022f`, 1,040 of the checker's 4,222 lines repeated the scheduler's vote, clock inference, leases, fences and prefetch. It therefore
excused their faults. A wiped node that delivered no slot for 380 slots passed. In 40 long seeds, none of 57,321 firings under another root
failed. It also required firings that a more careful vote withholds, so it could not judge a redesign.

## Options

| Option | Result |
|-|-|
| Totals without exemption only | They compare two schedulers, but give no verdict on one. In seeds 1 to 300 of 200 slots, `861022f` has 1,466,626 canonical firings and 46,070 under another root, most beside a sole forked upstream. Kept beside the rules. |
| Require nothing for the recovery time after any start | The literal rule, and the shortest. It would not notice a fenced intact store or a restart inside an outage, which are promises. Not built. |
| Require a firing under the three outcomes, and forbid only a settled set's other roots | A tie that a fork wins would pass. Not built. |
| The same, and forbid each root that no outcome would elect | Chosen. |

`outcome.go` knows which root is canonical and which upstreams are healthy, so it counts upstreams and elects nothing.

**The checker did not shrink.** It had 4,404 lines when it replaced the old one, and about 4,600 with the rules on records and restarts. The vote's ties, stalls, replays and silent returns, the holdover clock, the spans of
`Date` headers and the prefetch window are gone. The outcomes, the totals, the required slots and shorter lines replaced them. The fences and the
epoch lock stay, because they are rules of the design. The causes of an `unresolved` answer stay as they were, because that rule is stricter than P3.

A profile of 8 seeds of 400 slots gives the checker 4% of the time, the state machine 53% and the simulated store 17%. No function has over 6% by itself,
so there was no cheap large gain.

## Figures of `861022f`

Seeds 50000001 to 50000700 of 1,000 slots, with the checker and the simulator of `4df8c0e`. That generator has the faults of public reports, so
these failures cannot be compared with the 67 of 2,000 seeds under the old checker. That checker lacks the later rules on records, the wall clock's slot and
the narrow fence, which `861022f` breaks by design. The totals do not depend on them.

| Total | Count | Seeds | Count |
|-|-|-|-|
| Canonical firings | 14,600,939 | That fail | 221 |
| Firings under another root | 941,810 | With a wrong firing or answer | 126 |
| Stale answers | 3,137,958 | With a repeat | 1 |
| Firings before their slot | 23,400 | With a lost record | 1 |
| Firings after their slot | 2,468 | With early firings | 166 |
| Upstream requests | 35,510,692 | With late firings | 36 |

A seed with wrong time sources can have early firings without failing. [`experiments/seedbaseline`](../experiments/seedbaseline) rebuilds this baseline with the present checker.

All 41 mutants that the simulation's plans and seeds must catch are caught, and all 21 of real processes.

## Rules that became stricter

| Rule | Before | Now |
|-|-|-|
| Slots | Owed only at the run's end, and while a sync set was settled | Each slot is owed before its end, whatever the upstreams do (`slot_withheld`) |
| A boot | Needed a current head | Two epochs past the last commit, or for good after any head that is at most two epochs old |
| A tie without the first upstream, or a plurality | The earliest upstream that answered won | Another root is wrong |
| A healthy first upstream with a late import | Lost a tie after 1 s | Stays healthy for a slot |
| An optimistic fork beside a validated upstream under 8 slots behind | Wrong while that had a vote | Wrong |
| A silent return to an older head; a replay after a restart | Exempt until the next block | The recovery time |
| Incorrect dependent roots | Definitions and answers were not checked | Checked |
| An orphan beside a silent upstream | Could fire until most upstreams had told | Until 3 s, or two request bounds, after any has |
| A `chain_reorg` without a head event | Told nothing | Makes answers stale at once, and firings after two requests |
| The holdover clock | Its due times were accepted | Only the wall clock's, also while that is wrong (`fired_outside_wall_slot`) |
| `Date` headers | Could delay a slot's `on_time`; a correction that most of them contradicted was exempt | No delay; one healthy upstream with a right clock ends the exemption |
| A set of the next epoch | Not before the prefetch's end | Also once the process has answered from it; another root is wrong from the boundary on |
| A downtime | Blocked whole slots, and an epoch whose start it contained | Blocks other duties than attestations by their due time. The epoch is required under a stored and confirmed root, beside no other root. |
| Lateness | By `fired_at`, which followed the sync | By the receipt, because `fired_at` precedes the sync |
| Records and misses | Not checked | `content_differs`, `unconfirmed_record`, `wrong_miss` and `miss_not_reported` |

## Rules that became looser

| Rule | Before | Now | Why |
|-|-|-|-|
| Ties and pluralities of three or four upstreams; a first upstream that is frozen under 8 slots | Firings were required | Not required | No outcome applies |
| An upstream that shows another root, also an optimistic one or one that restarted behind, while no outcome holds | A final set stayed required | It needs an outcome again | A contradicted root stays unusable |
| A sole upstream that is 8 slots behind, or that lags after a conflict | Firings were required | Not required | It is not healthy |
| A switch to another chain | Three requests | The recovery time, unless the others meet an outcome | The same |
| A `chain_reorg` without a head event | Required, if the root stayed | The recovery time | Every `chain_reorg` ends the leases |
| A healthy upstream beside a fork in empty slots | Appeared behind at 8 slots from the fork's head | Also at 8 slots from the slot on a fast clock | The same input as a frozen one |
| A majority that announces a fork with an older head from one backend | Disregarded as behind | Conflicts | A reorg has that input |
| A set of the next epoch without an answer | From 57 s on mainnet | From the middle of the epoch | The 45 s were the scheduler's constant |
| Lateness beside an upstream with another root | 1.1 s and the probes' time | Until the deadline | The probes were the scheduler's |
| A boot beside an upstream with a wrong clock | Depended on a vote of `Date` headers | Exempt until a healthy upstream with a right clock has been there for the recovery time | Evidence may stop firing |
| A fence beside fast upstream clocks | Up to two slots + 3 s | Up to two leases | The same |
| The start of a new disk beside another chain | Decided within 3 s by a prompt majority | Within the recovery time | The 3 s were the scheduler's |
| An exit beside another genesis | Depended on `--network` and on corruption | Whenever the disk can lack the chain | One rule |
| An answer after another upstream's response with the new root | Stale at once with one upstream | The same; with several, two requests later | One backend can differ |
| A stored firing that no subscriber got | A violation | Not if a stop, a backup or a listing can have preceded its abort | A synced record is fired |
| A repeat after a standby | A violation | Counted apart, if the standby attested across an epoch's start under a root that no upstream shows the returning primary, which has kept its marker | The design gives it up |
| A removal behind a blocked disk | Took effect within 1 s | By the end of that slot | A reload waits for a commit in flight |
| One record delivered twice | A violation | Not after a restart, with the same `fired_at` and root | A cursor that the store lacks repeats its slot |

## Situations with the same input

| Exemption | One situation | The other |
|-|-|-|
| A fork beside 8 empty slots | A healthy first upstream, outcome 1 | An upstream 8 slots behind a healthy one, outcome 2 |
| A majority that is behind on one branch | It is frozen on an orphan, outcome 2 | It is healthy in empty slots, outcome 3 |
| A healthy majority without a block after the boundary | An empty epoch beside a fork | Frozen upstreams beside a healthy one |
| An orphan fires for 3 s beside a silent upstream | The first hangs before a reorg | It is healthy and about to answer, and the second has forked |
| No slot after a boot without a head of the last two epochs | A right clock after a long downtime, a halt or beside lagging upstreams | A clock that is over two epochs fast |
| No firing after a boot beside only wrong upstream clocks | They are 1.2 s slow | This host is 1.2 s fast, and a standby would repeat its firings |
| No firing after a large correction without a healthy upstream | A correction | A wrong step of a right clock |
| A first start beside another chain | The URL is wrong now | The other upstream's is |

## Wrong guesses

- A healthy upstream was first defined by its faults. A lagging upstream then stopped counting against an optimistic fork, and the plan of that wrong firing passed.
- An upstream that sent a bare `chain_reorg` counted as a conflict, and also as a healthy majority of one.
- One answer was taken for the whole set. Another validator of the same set was still `fetching` 2 ms later in 3 of 181 long seeds.
- Upstreams that exchange their events' roots first counted as an outage, through which duties stayed required.
- The exemption for an unannounced standby let a mutant pass whose primary had not stored the set. The checker cannot see whether a prefetch had
  finished, so `TestPlans` allows no such repeat.

## Bugs that it found in the new restart rules

Both are open, and have a plan in `testdata/limits`.

- `standby-under-a-visible-fork`, a repeat in 1 of 181 long seeds. Permit the stored root only while no upstream has named another root for that boundary
  since the start. The checker already requires no attestation there.
- `moved-attestation-blocks-other-duties`, in about 1 of 35 seeds of 500 slots. `fenceMovedAttestations` copies `DueBefore` into a fence that blocks whole slots of
  every duty type. It is counted by name, because it would otherwise fail drawn tests by chance. Both are [fixed](restart-rules.md), and that count is deleted.

## Tests that changed

Eleven cases of `TestWhichFiringsAreRequired` have the new ranges of the tables above. Five plans that passed became expected failures of the scheduler:
`correction_among_empty_slots`, `most_dates_reject_a_correction`, `primary_continues_the_holdover_clock_from_an_old_record`,
`lagging_upstreams_share_a_backward_step` and `root_of_an_empty_epoch_without_events`. So did seed 4 of `TestSeeds` and seed 6 of
`TestOneHealthyUpstreamIsEnough`. Three expected failures no longer break a rule, and count their lost firings instead:
`reboot_follows_a_switch_to_another_chain`, `first_forks_in_empty_slots_without_a_healthy_majority` and `optimistic_fork_beside_a_frozen_upstream`.
