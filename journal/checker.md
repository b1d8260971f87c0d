# What the checker may excuse

## Problem

P5 holds "with three of four operators alive", and a chaos run always has some operator dead, restarting, fenced or refetching. If the daemon's own `missed` reason decided what is excused, any defect could excuse itself. If every duty near a fault were excused, chaos would check nothing.

## Decision

Outages are computed from the scenario, per operator, and compared with that operator's firing window. A firing is required if 100 ms of the window are free. The rule is per operator because a quorum hides one broken operator.

## What was wrong, and how we knew

| First version | Evidence | Now |
|-|-|-|
| A start may take two fetch allowances: 7 s in `demo` | In chaos seed 1 most restarted operators fired again after 0.4 to 1.8 s | 4.45 s |
| A full or stalled disk excuses the rest of the window, on the guess that a failed write is not retried | The state machine retries every 100 ms | The fault plus 100 ms |
| Recovery from a large clock step needs 7.5 contiguous seconds with a healthy upstream majority, and a miss is attributed to the oldest outage | The report gave a 1.9 s step 23 s to full firing, because later misses were charged to it | Two slots with one healthy upstream, then a fetch. Certain causes and recent faults rank first. |
| Any overlapping pause excuses an event's status | The mutant that never flags a late slot survived | Only a pause that can have started after the status was computed |
| After a clock step the window is that of the new clock error | Chaos seeds 9, 12, 15 and 18 reported `not_fired`. In seeds 9 and 12 the stored clock readings showed forward steps of 412 and 684 ms over the 167 ms aggregation window. We exempted that, on the wrong guess that no scheduler could fire there. The clock then learned to keep its `latest` bound across a step, and the same seeds fired. | The exemption is removed. The later of the two deadlines applies. |
| One upstream of three on a minority fork is no cause for `unresolved` | Chaos seed 14: 83 violations, starting 2 ms after the fork. A root that a voter abandons must be unverified. | One fetch allowance from the fork's start |
| With time sources, payload attestations have a window in 2 s slots | 112 `not_fired` violations for a type that dutyd had disabled, and logged, because of its configuration | `no_window` follows from the offset and `max-drift` alone |
| Attestations that a reorg moves into the past are exempt duties | 4,341 of the demo's 59,780 duties, plotted in slots before the reorg | A separate count, since they were never due |

The rule `unresolved_without_cause` is stricter than P3's wording, which a node satisfies by always answering `unresolved`. It found that a rejoining upstream made healthy nodes answer `unresolved` for up to 2 s. We treated that as a defect of the state machine and kept an upstream's recovery allowance at one slot. `wrong_definition` found another chain's sync committee being fired after an upstream changed chains between the genesis request and the opening of its stream (chaos seed 10).

After a 91 s pause under query load, 14 queries sent after SIGCONT all returned 215 ms after it. The likely cause, not confirmed, is the connections of timed-out queries ahead of them in the accept queue. We added no allowance for that: it is `query_slow`.

Two other mutants failed on the first run for reasons in the mutant. One blocked `QueryDuty` only, while the test calls `QueryDuties`; it now blocks both. One left a lagging subscriber waiting forever, which hung the test instead of failing it; it now closes the subscription, and the silent variant runs on real processes.

## Races in the mutation tests

The mutant that installs a response for an orphaned root survived 2 of 8 runs on real processes. It now fails a virtual-time test whose only upstream serves the old branch. A review of the other mutants found these margins:

| Mutant or control | Margin | Now |
|-|-|-|
| Early wake-up | An event had to arrive within 2 ms | Virtual time only. A mutant that is 500 ms early covers `slot_early`. |
| Stored records ignored; wiped store not fenced | A restart within 700 ms | 1.5 s |
| Late slot not flagged | SIGSTOP within 200 ms | 1 s |
| Deadline ignores the clock error | SIGCONT within 300 ms | 400 ms, in two slots |
| Every control | An aggregation's sync within 167 ms | 833 ms, with 4 s slots |

The first scenarios with 4 s slots failed in three ways, in three concurrent runs:

- The lagging subscriber's mutant survived 3 of 3, probably because the one subscriber reconnected to a paused operator. There are now eight.
- The reorg control had `unresolved_without_cause` in 3 of 3. A probe that the one upstream on the old branch answers contests the new root again. Virtual time shows the same with 2 s slots, where it ended 130 ms before the allowance did. P3 permits the answer, and the probe could be a real revert, so the state machine is unchanged. No mutant needs that fault any more, and it was removed from the scenario. The checker still reports the case.
- The restart control had `stored_not_delivered` in 2 of 3. The disk became full at a proposal's due time. From the code, the record was synced and its marker and outcome writes failed, so the store lists as `unconfirmed` what subscribers received as `missed`. The fault now starts between due times. The checker still reports the case.

## Memory and time

Store listings arrive at the end of a run and a stalled subscriber delivers minutes late, so no single pass in time order can discard old state. No identity spans two epochs, so the checker rereads the files once per batch of epochs instead.

A synthetic one-hour history with 40,000 validators, on a busy 32-core AMD EPYC:

| Version | Total | Definitions | Quorums | Identities | Reading |
|-|-|-|-|-|-|
| Maps per epoch keyed by (slot, validator); a digest per observation | 52 s | 17.4 s | 14.8 s | 9.1 s | 10.1 s |
| Maps per slot; a digest per duty; 64-bit identity keys | 25 s | 4.3 s | 5.7 s | 3.9 s | 10.1 s |

Each of the three changes affects one column. Rereading costs 5.9 s of the 25 s, which is the price of bounded memory without temporary files.
