# Proof and reversal of the chain's parameters

**Problem.** One upstream's spec could repeat duties, move the cursor, delete records, and keep a node on a dead branch. Five scripts on the real programs and two seeds showed it.

## What proves a slot duration

A head that is current under a duration excludes shorter true slots only if it is not frozen. Under slots of twice the length, a head that froze at slot 339 is current in slot 678.

| Option | 300 seeds of 400 slots from 71000001 | Result |
|-|-|-|
| Before: any recent head | 4 fail; 2,717,874 canonical firings | Both seeds of the bug repeat duties. |
| Every start without a stored spec, except a declared first one, waits for a new block on time | 29 fail; 2,708,851 | Rejected. After an ordinary wipe or a switch to a standby it loses the first proposal, and beside a lagging upstream all slots. It broke 17 tests of those faults. |
| `sync_distance` as the upstream's own slot | Not built | Teku and Lodestar report 0 there, so a frozen one looks current. |
| The runtime directory keeps one slot's start, and a named network's genesis implies one. Only a spec that contradicts it waits for a new block. | 4 fail; 2,717,893 | Chosen. It costs nothing while the spec is right. |

A new host on a network without a name stays exposed, and so does a first start whose only head is old and whose slots are too short: its cursor moves ahead. Refusing
old heads there withholds slots from a first start in two empty epochs (the plan `upstream_is_hours_fast_in_empty_slots`).

**Wrong guess:** A schedule that is learned late first needed a new block too. A restart two slots after a real fork then published one slot at its former time. A frozen head
cannot be current under shorter slots, so those need no new block.

**Also wrong:** The slot time first named no genesis. A test network that is started anew on the same paths would have waited for a block that only its own proposers could make.

## What removes a fork

| Option | Why not |
|-|-|
| Only a majority, as before | One of two can add a fork, and never remove it. |
| Any vote | An outdated upstream excludes an upgraded one that restarts. |
| A lone voter cannot add a fork either, once the other side has had a block | An outdated first upstream with one block of its own, which is then shut down for its upgrade, would exclude the healthy second. |
| The vote of all upstreams with their last specs | After a restart the lag of an outdated first upstream is unknown, so it wins the tie. |

The chosen rule needs positive evidence, a current head. A lag is measured by an upstream's highest head, so that a restart behind does not count as a missed fork.

## Aimed plans

`experiments/parameterplans` gives any subset of one to four upstreams a wrong duration, schedule or Gloas epoch, and times wipes for the moment at which a frozen head
fits. Its checker does not model wrong schedules, so only repeats and lost records count. After the first fix, each lost record is
`stored_not_delivered`, and none is missing from the disk.

| Plans with a repeat, and with a lost record | 200 from 71000001, debugged | 400 from 72000001, not traced |
|-|-|-|
| Release 0.4.0 | 38, 49 | At least 78, 95. The run was stopped with its slowest plans unfinished. |
| The proof of a late schedule, and the runtime directory's slot time | 10, 14 | |
| The cursor stops when the heads prefer another schedule, and a wipe waits for the epoch that it had reached | 7, 10 | |
| A new store keeps the slot time across a reboot, and the schedule in use needs a head on time | 1, 1 | 6, 6 |
| The conflict outlasts a restart | | 5, 6 |

So the aim of none is missed. In 600 more plans from 71000201, ten failed, and two of those led to the last row. Five others have a new host beside frozen upstreams
with a wrong duration. In three, a wrong change to shorter slots had moved the cursor ahead before a standby or a restart. Both are known issues. A smaller
tolerance would shorten that lead, but a real change followed by one late block would then stop every node.

### A second attempt

| Plans with a repeat, and with a lost record | 400 from 72000001, now debugged | 400 from 72002001, not traced |
|-|-|-|
| Before | 5, 6 | 3, 4 |
| [A minority's heads and a proven change cause no conflict](bugs/real-change-is-taken-for-postponed.md) | 6, 6 | |
| Also [a majority on the slot times at a first start](bugs/first-start-binds-unproven-slot-times.md), and [a vote per change and the slot time in the manifest](bugs/split-vote-and-reboot-keep-a-wrong-schedule.md) | 4, 3 | 3, 4 |

The untraced range shows no gain: one plan stopped failing, and another began. Five debugged plans remain:

- 72000155 and 72000311 have a standby beside frozen upstreams with slots that are too long. Only the full proof, which was rejected above, excludes that input.
- 72000125 has a wipe, then no upstream, then a reboot. A store without a spec has no manifest, so the reboot deletes the only slot time. Writing a manifest without a spec was not built.
- In 72000241 and 72000335, the vote's winners announce a change to shorter slots that does not take place. In the second, the upstreams also lag, so no head is on time under either schedule. Keeping
  the former times until a head proves the change was not built: at a real change from 12 s to 10 s it delays each further proposal by 2 s more, and in an outage it loses stored duties.

### A third attempt

Two lost records followed [slots that were published under an unproven change](bugs/unproven-change-records-no-slot-time.md). Either of two rules removes both. The table
has the 43 of 1,178 plans from 140100001 and 140200001 whose totals the two rules together changed.

| Rule | Lost records | Canonical firings | Failing plans | Firings before, and after their slot |
|-|-|-|-|-|
| Before | 2 | 59,832 | 36 | 5,638, 180 |
| A slot time is no proof of a change, so a new store waits for a current head (`experiments/parameterplans/current_head_after_a_change.patch`) | 0 | 58,977 | 42 | 4,860, 236 |
| The slot time follows the published slots | 0 | 59,851 | 36 | 5,608, 180 |

The first rule looked like the root cause, and was written first. But after a real change it withholds slots from a wiped node beside lagging upstreams, so the second was chosen.

With 600 plans from 146000001, the 1,800 had 13 plans with a repeat and 11 with a lost record. Four of them had no new host, but
[a start without a spec before a reboot](bugs/start-without-a-spec-loses-the-slot-time.md), like 72000125. With both fixes, 11 repeats and 5 lost records remain in 12 plans.
Each has a standby beside frozen upstreams with slots that are too long. Only those that had failed and 680 others were run again, and none of those began to repeat or lose a record.

### Earlier seeds

The plans of the seeds 2000579 and 2005364, which once repeated a slot and lost a record, pass with their own and 20 other seeds. So do the seeds 2005574, 2007809
and 186, but the generator has changed since they failed, so that does not show their cause.

## Other seeds

Release 0.4.0 against these changes and the clock's, on code that also had the release's fixes of lists and records. Three of the first range are left out, because
the checker could not read their stores under a fault that has been fixed since.

| | 297 of 300 slots from 72000001 | 300 of 100 slots from 72001001, with wrong clocks |
|-|-|-|
| Canonical firings | 2,013,481 → 2,013,498 | 695,879 → 695,232 |
| Firings under another root | 74,326 → 74,348 | 11,704 → 11,696 |
| Stale answers | 171,606 → 170,217 | 21,454 → 21,510 |
| Firings before their slot | 1,785 → 1,784 | 3,290 → 3,230 |
| Firings after their slot | 127 → 127 | 1,754 → 1,430 |
| Failing seeds | 4 → 4 | 2 → 3 |

The new failure was traced to [a regression](bugs/pending-upstream-refutes-dates.md), and fixed after this run.

## What stays unavoidable

- **A first start on another network** has the input of a right start whose URL later becomes wrong. Following the new URL would fire another network's duties in the second case.
- **A downtime across an unannounced change of the slot duration**, with no upstream at the start, has the input of a plain outage. Holding stored duties until an upstream
  answers would end it, and would lose every duty of a restart in an outage, which `TestStoredSlotScheduleAppliesWithoutAnUpstream` and others require.

## Changed tests

| Test | Change |
|-|-|
| `TestForkThatTheFirstOfTwoUpstreamsMissesStartsOnTime`, an expected failure | Deleted. It required the second upstream's fork, which `postponed_fork_does_not_start_in_empty_slots_of_the_first_upstream` forbids on the same input. A script now requires `unresolved` and the misses. |
| `TestNothingFiresLateWhenTheFirstOfTwoUpstreamsMissesShorterSlots` | It passes, and checks each firing's time. Its former body stays an expected failure, for the slot events. |
| `TestOldHeadDoesNotBindASlotDurationThatAnotherHeadFitsBetter` | Both heads are old now. The first upstream's current head proved the right duration at once, so the test no longer reached its rule. |
| The plan `fast_standby_fires_a_slot_of_a_later_gap`, an expected failure | It showed its bug with 5 of 20 seeds, before and after. With short latencies it does with 16 of 16. |
