# The interval clock

## Problem

A duty must fire inside its slot in true time, on a clock that may be 500 ms off. An operator that fires a proposal at its own slot start is early whenever its clock is ahead; with independent signs, 11 of 16 clusters have at least two such operators. So a reading is an interval, a duty waits for its lower end and must finish before its upper end.

A clock that is hours wrong is worse: the slot cursor never moves back, and stored records spend their identities. The only outside evidence by default is the upstreams' current slot, which is 12 s coarse, arrives with a latency of up to seconds, comes from a clock that also drifts, and may be wrong.

## Design

All arithmetic is on offsets: a time minus the monotonic clock. The offset of a correct clock is constant, so evidence from different moments intersects.

- Each slot check bounds one upstream's offset. Consecutive checks intersect, and one that contradicts them starts again.
- A check that is sent when a hypothetical clock reaches a slot boundary compares the upstream with that clock. Two such checks, just outside the allowed range, test a clock as sharply as the latency permits. Bisection is used only while something is wrong.
- The wall clock and its settings before large steps are candidates. Votes accept or reject candidates and never move one, because upstreams are not time sources.

A rejected wall clock leaves the node on the monotonic clock. At first its interval was not widened, to keep the 167 ms aggregation window of 2 s slots open. [That was reversed](#caveats-that-were-faults).

## What failed

Each item now has a test in `internal/clock`.

| First version | How it showed | Now |
|-|-|-|
| Three rounds of two timed checks at start | A check for a slow clock succeeds only if its latency is below the estimate, about half the time. In over 1% of 1,000 seeds, a clock 5 s slow was still confirmed after 40 slots of 12 s (median 11.1 s) | Eight checks across the first slot, before the rounds: median 3.1 s, maximum 10.2 s. A clock 5 s fast gained less: 15.8 to 14.7 s |
| `head_slot + sync_distance` is the upstream's clock | Teku's source (`calculateSlotsBehind`) returns a distance of 0 whenever it is in sync. Each late block would have looked like a fast local clock | Until an upstream reports a positive distance, it may lag 32 slots without stopping a confirmed clock |
| After a step, the upstreams' majority intersection narrows the span of both clocks | Twice it selected a clock 4 h ahead: on one wrong and one coarse answer of three, and by elimination after a step during a suspend, when both clocks were wrong | Removed. A vote against one clock counts only if it agrees with another |
| Steps within the drift bound change nothing | A property test with five short suspends: a check that was in flight rejected the correct clock | Every forward step raises all upper bounds and discards checks in flight |
| Clocks that checks cannot separate stay spanned, narrowed by the upstreams' bounds | Sound, but after a suspend of 1.1 to 1.8 s the interval stayed too wide for good, and the deterministic simulation lost duties at 2 s slots | After four slots of checks the wall clock wins, as it would after a restart |
| Small steps that add up count as one large step | Suspends of 572 and 515 ms, a minute apart, cost a correct clock an aggregation | Only backward series widen the interval. After a forward series the old setting is a fallback |
| The order of the candidates is their age | After +5 s and back within 100 ms, the wrong setting counted as the established clock, which takes two slots to reject | Candidates carry their age, and the wall clock inherits it on return |
| A full set of candidates evicts its second entry | Property test, case 3,594: eleven unanswered steps evicted the correct clock | The established clock is never evicted |
| Every forward step may be a suspend | Runs with random faults: steps of 412 to 684 ms within the drift bound jumped over the 167 ms aggregation window. A suspend and a step in one sample left no correct candidate | `CLOCK_BOOTTIME` separates the two. After a small step the previous interval holds and widens at 5%. A large step still spans both clocks, because a paused virtual machine records no suspend |

## Asymmetric evidence

"It is at least slot N" is hard for an upstream to get wrong by failing; "it is still slot N" is what a frozen one says. So the established clock is found too fast only on checks from two different slots, and too slow on one. This is why a fast clock at start takes a slot longer to reject.

## A wrong clock at start

A black-box test started the daemon 5 s fast at 12 s slots, and duties fired 4.5 s before their true slot. A check agrees with such a clock in about 60% of a slot's phases, and one agreeing check was treated as proof. The manual listed this as a limit, and the simulation's oracle exempted it.

| Fault | Change | Effect |
|-|-|-|
| An upstream that had reported only `sync_distance` 0 kept only its last upper bound, so the next check erased a contradiction | Each upstream retains its tightest bounds. They widen only to what evidence near a boundary supports; head events count | A contradicted ±5 s clock stays unconfirmed through 50 slots of varying block delays |
| Slot 0, which has no lower bound, confirmed a fast clock: slots 0 to 4 fired early | Slot 1 needs evidence from just after its start | Only slot 0 can fire early |
| A step across a restart was invisible | The clock record makes the previous clock a candidate | The node fires on the previous clock |
| No record exists after a reboot | Checks on both sides of a boundary are required | ±5 s is confirmed in 0 of 1,000 seeds; before, for a median of 14.7 and 3.1 s. A correct clock waits a median of 7.4 s |

Requiring a boundary at every start would need no record, but every restart would cost those 7.4 s. After a reboot the epoch's attestations are fenced anyway, unless `--trust-store` is set.

Blocks that always arrive 4 s late, with both clocks at their drift bounds, give the same checks as immediate blocks and a clock that is 5 s fast. A test required the first case to be confirmed at start, which made the second unavoidable. The threshold is now 4 s on the local clock, and that test starts with timely blocks.

What failed:

- **Unaligned checks**, 1.5 s apart for two slots, repeated the same phases: a correct clock's p99 was 44.1 s. One slot of checks, aligned so that one is sent 1.02 s after the local boundary, gives 11.6 s.
- **Retained bounds as votes between two clocks.** An upstream that had been frozen selected a wall clock 5 s slow. A retained bound shows that support is missing, so it only withholds acceptance.
- **Never firing slot 0** was safe, but cost every correct clock that slot.
- **Both sides of the boundary after slot 0.** One slow check before the boundary cost all of slot 1 (seed 933). Only the lower bound is required now.

Four related faults were fixed, each with a test. A wrongly confirmed clock was kept after the wall clock's correction, because head-only checks could not reject it. A backward step hid a suspend from `Reading.Advance`. The candidate from before a large step followed small steps that were known not to be suspends. Two suspends with a rejected wall clock left no correct candidate.

## The first confirmation

Two of 10,100 seeds confirmed their first clock too late. After an outage across the first boundary, bisection needed over ten slots, and after a start before genesis slot 1 depended on a response inside a 500 ms window.

| Change | Effect at 12 s slots, p50 / p99 in seconds |
|-|-|
| A stateless search: evenly spaced checks, at most 500 ms apart, until any boundary has been seen | With no record a correct clock is confirmed after 6.9 / 10.7 instead of 7.4 / 11.6; with upstreams that report only their head, after 6.4 / 10.7 instead of 7.4 / 51.0. At 2 s slots the median rose from 0.06 to 0.17 |
| The `Date` header bounds an upstream's clock to a second at any phase, also before genesis | A clock and record that are both +5 s wrong are confirmed in 0 of 1,000 seeds, against 14.7 / 20.4 without it |

A proxy can set the header, so a contradicting date rejects nothing. It only requires checks on both sides of a boundary.

## Caveats that were faults

The release check counts a caveat that excuses a wrong result under default settings as a fault. Each fix below has a test that fails when the fix alone is undone, except the macOS one, which has been compiled but not run.

| Caveat | Cause | Fix | Effect and cost |
|-|-|-|-|
| A duty can be saved early while a step is unresolved | In an interval that spans two clocks, the estimate followed the older one, even if that was ahead | The estimate is at most `max-drift` after `earliest`. One `min` replaces the span | After a backward step, duties are late or missed until it is resolved: a median of 3.7 s for −5 s at 12 s slots |
| A retained clock's rate error is not added | See the design above. Seed 20092999/40 missed true time by 9 µs, and a day at 100 ppm is 8.6 s, of which slot checks notice only what exceeds 1 s | Each candidate has an age, and the clock record carries it to the next process | A wall clock that stays wrong now closes the windows: for aggregations after 2.4 h at 12 s slots and 7 min at 2 s. The promises do not cover that clock, and P2 wins |
| Outside Linux a suspend can confirm a wrong clock | I had assumed that only Linux has a boot clock. On macOS, `CLOCK_MONOTONIC_RAW` counts sleep and `CLOCK_UPTIME_RAW`, which Go reads, does not. No other system builds | Both systems read a boot clock, and the mode without one is deleted | The oracle lost its only exemption from clock safety |
| A late block delays a start if upstreams report only their head | A restart asked more of a clock than the running process had | The record says whether the clock was confirmed. If so, and without a step, a head may lag 32 slots, as while running | With blocks half a slot late, p99 falls from over 40 slots to 0.4 s. With blocks 1/6 slot late, from 1.5 s |
| One absurd slot report delays a start by two boundaries | Retained bounds moved outward only on checks from two consecutive slots | A report over 32 slots from the retained bounds replaces them, and needs one boundary | p50 / p99 at 12 s slots fall from 17.0 / 22.7 to 7.1 / 11.2 s |

What failed or was rejected:

- **Keeping the sources' estimate in a wide interval**, instead of raising it to `earliest + max-drift`. After a forward step with the sources lost, the interval is 1 s plus the rate error wide, and `latest` closed the aggregation window before the estimate opened it: 2 of 1,500 seeds.
- **The oracle never needed its allowance for early records.** With the old estimate and no allowance, 5,000 seeds of 40 slots pass: a seed's older clock is always the right one. Only the unit test covers that fix.
- **Bounding a retained clock by slot checks** would keep the windows open, but makes upstreams time sources. The first version that did so selected a clock 4 h ahead.
- **Letting an agreeing `Date` excuse a late head** would cover a first start too. A proxy on the same host shares the wall clock's error, so any clock up to 32 slots fast would be confirmed for good.
- **Requiring a boundary whenever `Date` is missing** would remove the early slot 0 and the early duties of a clock that was wrong at `init`, and some code. It costs every correct clock slot 0, and 6.9 s at each start. Those errors break the stated assumption, and the first answer cannot reveal them, so they stay limits.

## Sampling

`time.Now` reads the wall clock and then the monotonic clock. A process that is paused between the two would see a step and its reversal. `host.Clock.Now` brackets the call with a second monotonic read and repeats it after a gap of over 100 µs. This is a precaution; the fault was not observed.
