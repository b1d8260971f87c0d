# Seeds that broke P1 or P2

## Problem

A sweep of 10,000 seeds of 1,000 slots left 23 seeds with a violation of P1 or P2, or an exit, that had no known
cause. Each was traced at `42d42d2`. Most were also shrunk, and each cause was tested by removing it from the plan or from the code.
The plans named below are in `internal/sim/deterministic/testdata/limits`, and `seeds run` reproduces them.

None of the 23 fired a duty twice or after its slot on a host whose wall clock had always been within `max-drift`.

## A chain stayed replaceable while duties fired

A product fault, which needs a majority of the upstreams on another chain. Plan: `majority_replaces_a_chain_with_old_heads`.

| Seeds | Violation | What the replacement did |
|-|-|-|
| 1000575, 1005548, 1005625, 1008072, 1009796 | `delivered_not_stored` | The store dropped its records |
| 1009241 | `stream_ended` | The node used twice the slot duration, so no clock was in use |
| 1008250 | `unexpected_exit` | After a reboot, the store was still bound to the first chain and had no spec of it |

A majority confirms a new store's chain only with a head under 8 slots old, so that a wrong slot duration stays replaceable.
That rule assumed that nothing fires without such a head. But a lagging upstream serves duties, and the node fires them for
hundreds of slots. A later majority with another genesis or slot duration then replaces the chain, as after a lost disk.
The replacement's fence holds: none of these seeds fired twice.

| Further condition that confirms the chain | Seeds that pass, of 7 | Other effect |
|-|-|-|
| A clock is in use | 7 | A wipe beside a wrong slot duration binds the store to it. No test had that case; a new plan showed it. |
| The head is in the current or the previous epoch | 5 | |
| The current slot's proposer set is known | 7 | None in the tests of `internal/core` and `internal/sim/deterministic` |

The third was adopted, in `isChainUsable`. With it, 72 of the seeds 1008000 to 1008999 fail instead of 70: four pass, and six
others fail, by rules that the sweep also shows without it. Those six were not traced.

## Slots wait for the history

A product fault that delays slots and loses none. Plan: `disk_stalls_before_the_history_is_read`.

In seed 1009296 (`stream_ended`), a reboot beside old heads left the node without a clock for 14 slots, and meanwhile the disk
stalled until after the run's end. The cursor does not advance before the history is read, because the incarnation and the
recovered records depend on it. That read starts only once a clock names the epoch. With the stall shortened from 140 to 100 s
the seed passes, and the delayed slots arrive as `missed`.

## Wall clocks beyond `max-drift`

All are outside the assumptions. Without its clock steps and slews, no seed below violates P2.

| Seeds | Violation | Wall clock at the firing | Cause | Plan |
|-|-|-|-|-|
| 1009762, 1009790 | `fired_twice` | 2 to 5 s slow at the second | A standby dates its fence by a slow clock, and repeats the primary's last slot ([fixed](bugs/slow-standby-ignores-date-headers.md)) | `standby_has_a_slow_clock` |
| 1006696, 1004908, 1006633 | `fired_twice` | 5 s, 48 s and 576 s fast at the first | A duty fires early. A move to another disk or a corruption hides its record, and the fence ends before the duty is due. | `standby_has_a_clock_that_is_slots_fast` |
| 1000928 | `fired_and_missed` | Fast: the duty fired 3.4 s early | As above, but the duty was then reported as missed | |
| 1007620, 1000218 | `fired_after_deadline` | **Within `max-drift`** | The kept clock has an earlier error | `holdover_clock_has_the_error_of_an_earlier_slew` |
| 1000090 | `fired_after_deadline` | **Within `max-drift`** | A correction of 1.2 s was rejected. One of two upstreams shared the former error, and the other sent no `Date`. | `correction_is_rejected_by_one_date_header` |

The guess that the wall clock was wrong at each firing failed for the last three. In 1007620, a clock that was being slewed from
5 s slow was accepted while it was still 0.85 s slow. The accepted record follows the wall clock by only 200 ppm, so that a
slew cannot move it unnoticed, and the remaining 0.8 s counted as no step. Eleven minutes later a wrong step was rejected, and
the node returned to that record. It stayed there while the step was slewed away, because a slewing clock is not accepted.
So the assumption about the wall clock covers the whole boot, and not only the instant of a firing.

## Errors of the checker

The second remains, so its seeds still fail.

**`unlisted_validator`: 1001179, 1006094, 1009614** ([fixed](bugs/checker-misjudges-forks-and-standbys.md)). Plan: `validators_leave_and_return_during_a_standby`. A validator is removed
and added again while a standby runs. The primary returns to an unchanged list, and attests later in the epoch of the addition.
It cannot know of the removal. With a kill in place of the standby it fires the same attestation, and the checker accepts that:
`removed` counts only while a process runs, but does not distinguish the standby's from the primary's. The manual's step of
deleting `runtime-dir` before the return makes the shrunk plan of 1009614 pass.

**`stored_not_delivered`: 1003522, 1006604, 1008522, 1000090.** Plan: `standby_fires_early_and_stops_before_the_slot`. A standby
fires a proposal before its slot, by time sources that are 400 ms fast or, in 1000090, a fast wall clock, and stops before the slot
starts. A slow subscriber then reads that slot from the primary, which has no such record. The checker excuses a record on another
disk only if the standby overlaps the slot in true time. With right time sources, the first three seeds pass.

## The second sweep

Seeds 2000001 to 2010000, of 1,000 slots, ran at `42d42d2`. 746 fail, and 49,735 of 150,090,562 required firings are avoidably lost, 17,425 of
them under a wrong root. That is 331 per million, against 11 in seeds of 200 slots and a target of 5. Ten seeds hold 47% of the loss and thirty
62%, led by 2009391 (9,770), 2000445 (4,147) and 2007251 (3,194). Most of those have several upstream faults that last for hundreds of slots,
which a short seed cannot hold. Their causes were not traced. In 2008273, a store that is wiped beside a wrong slot duration keeps it. 175 seeds fire a wrong definition; every such seed that was shrunk had v1 proposers behind a load balancer.

The seeds that fire twice were run again with the confirmation above, and their plans or traces were read. They were not shrunk.

| Seeds | Finding |
|-|-|
| 2000594, 2005040 | They pass with it |
| 2002967, 2007251 | **A second attestation.** A standby fired under a root whose set the primary never had. That is the documented limit, but the checker's narrower exemption did not cover these two. |
| 2006772 | A standby of under one slot |
| 2000829, 2000833, 2008962, 2009014 | A wall clock that is 5 to 288 s wrong, beside a standby or a restore |

Three seeds with `delivered_not_stored` (2005364, 2005574, 2007809) and one with `slot_repeated` (2000579) still fail, and were not traced. Their plans have a
majority with a wrong spec or chain, or a clock that is 48 s slow at a reboot.

Long seed 1009790 also failed by [an error of the checker](bugs/checker-omits-the-clock-records-age.md).
