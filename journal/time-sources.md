# Time sources

## Problem

With clocks that are off by up to 500 ms, a perfect scheduler reaches its quorum up to 0.5 s from the ideal instant, and a proposal up to 1 s late. The target is 5 ms, without coordination. Polite polling (64 s) and a 100 ppm oscillator already add 6.4 ms between polls. A proposal waits for the interval's lower end, so the bound must be tight, not only the estimate.

## Estimators

`go test -run '^$' -bench Estimators -benchtime 1x ./internal/clock`, in virtual time: 40 operators for one hour each, rate errors uniform in ±100 ppm, three correct sources and one 400 ms wrong, one reading per second. All estimators get the same measurements. A cell is the p99 (maximum) distance in milliseconds between a proposal's due time and the true slot start, then the share of proposals that would be due **before** their slot.

| Estimator | Local: 0.4 ms round trip | Internet: 20 ms + 10 ms jitter | 40 ms, all on the return path |
|-|-|-|-|
| Mean of the intervals | 99.7 (99.9), 100% | 87.4 (89.7), 100% | 59.8 (60.0), 100% |
| Median offset, no interval | 5.4 (6.5), 34% | 9.1 (14.7), 66% | 25.2 (26.2), 0% |
| Marzullo, last measurement, aged at NTP's 15 ppm | 6.3 (7.3), 21% | 19.9 (29.1), 0% | 46.2 (47.2), 0% |
| Marzullo, last measurement, aged at 200 ppm | 17.4 (19.1), 0% | 29.8 (40.9), 0% | 57.3 (59.0), 0% |
| **Marzullo, 16 measurements, measured rate bounds** | 1.1 (1.4), 0% | 17.8 (25.5), 0% | 46.5 (48.0), 0% |

NTP's 15 ppm presumes a disciplined clock: here it excluded true time in 72% of the local readings. 200 ppm is sound and misses both targets. The shipped estimator derives bounds on the rate from every pair of one source's measurements, adds 15 ppm for wander, and intersects all measurements under those bounds. It uses no statistics, so jitter and asymmetry can only widen it.

## What failed

- **A majority of the configured sources is not enough while one is absent.** The property test found four sources with one 1 ms wrong and one correct but without a measurement. The wrong one lay inside the wide intervals of the other two, made the third vote, and the result excluded true time. An absent source now counts for every offset, and a real majority is still required before anything narrows.
- **Doubling the poll interval up to 64 s** looked self-similar, but with a 40 ms round trip the rate is unknown until the history is minutes long: the error passed 50 ms after 99 s. The interval is now 16 s until a sixth of the history exceeds that. The history grew from 8 to 16 measurements in the same change; the maximum is 48.0 ms.
- **Sources at start.** With sources but no confirmed clock, the interval was built from an empty set and read as 1970. The comparison above showed it as a maximum of 57 years.
- **Falling back at once.** In the deterministic simulation, a source turned 24 h wrong in the middle of a 2 s slot, `latest` jumped by 1 s and skipped the aggregation window. The last agreed interval now widens at 5% until it equals the plain one.
- **A suspend is not exactly as long as the wall clock's step.** The wall clock drifts, or is set again, while suspended. Sources widened by the step alone then excluded the correct clock and confirmed one that was 224 s behind. The margin now includes the rate error and, after a large step, twice `max-drift`.

## Sources never select a stepped wall clock

A host's time daemon usually follows the same servers as dutyd. If they jump by 24 h, the wall clock and the sources agree with each other, and the slot cursor would be advanced for good. So sources can keep the clock that was in use before a step, and only slot checks can replace it.

## What time daemons tell the kernel

Read in chrony's `sys_timex.c` and `sys_generic.c` (`set_sync_status`) and systemd's `timesyncd-manager.c` (`manager_adjust_clock`, commit `0060bb8f`).

| | chrony | systemd-timesyncd |
|-|-|-|
| `maxerror` | Its error bound plus the offset that it has yet to slew | 0 at each poll, whatever the round trip |
| Pending correction | Included in `maxerror` | Up to 0.4 s, in `offset` |
| Clears `STA_UNSYNC` | Only with `rtcsync`, and below 16 s | Unless the RTC is in local time |

Trusting `maxerror` alone would claim zero error for a clock that is 0.4 s off. The `kernel` source therefore adds the absolute `offset`, and each of its results replaces the earlier ones, so that an optimistic value does not persist. It was tested on constructed `adjtimex` results; no test lets a daemon discipline the machine's clock.

## First measurements on real processes

These ran on a shared machine at the given load averages (absolute quorum lag in ms, seeds 1 to 3). `aligned` then inherited the
demo's reorg, which changes a proposal 100 ms before it is due, so its proposer p99 was one upstream request. The scenario's reorg
now changes the next epoch instead. A proposal that a reorg changes that late still waits for an upstream, whatever the clock.

| Scenario | Load | Proposer p50 | Proposer p99 | Attester p50 | Attester p99 | Aggregator p99 |
|-|-|-|-|-|-|-|
| `demo` (no sources) | 33, 48, 40 | 797, 499, 877 | 952, 883, 980 | 296, 219, 352 | 501, 500, 500 | 453, 500, 500 |
| `aligned` | 43, 34, 30 | 3.1, 2.9, 2.4 | 400, 163, 114 | 2.6, 4.1, 3.0 | 6.1, 9.0, 10.8 | 6.6, 7.7, 4.5 |
| `aligned` with `faults: []` | 15, 12, 7 | 2.9, 2.7, 1.5 | 6.8, 5.3, 2.2 | 3.8, 3.2, 2.3 | 6.2, 13.0, 3.5 | 8.4, 8.8, 4.2 |
| `aligned-one-dead` | 15, 10, 5 | 3.1, 2.1, 2.1 | 6.3, 3.7, 3.1 | 4.2, 2.8, 3.0 | 6.8, 3.7, 3.5 | 7.6, 7.7, 3.8 |
| The same, on a busier machine | 40, 37, 84 | 2.2, 2.6, 2.9 | 7.1, 7.9, 6.5 | 3.2, 2.4, 3.7 | 7.3, 16.1, 12.4 | 4.5, 6.4, 11.5 |
| `aligned-asymmetric` (40 ms on the request path) | 43, 37, 30 | 3.9, 3.0, 3.3 | 193, 51, 194 | 17.2, 17.2, 17.3 | 18.2, 18.6, 18.3 | 18.2, 18.8, 18.4 |
| 40 ms on the return path, `faults: []`, seed 1 | 9 | 43.2 | 45.1 | 22.3 | 23.1 | 26.2 |

## The `kernel` source under real daemons

Six hosts ran chrony 4.3, NTPsec 1.2.2 or systemd-timesyncd 252 for 24 to 27 minutes, against one server 20 to 24 ms away. Each ran commit
`a773762` and 0.1.0 side by side, with 40,000 validators and 12 s slots. Lag runs from the true slot start until a subscriber has the proposal,
from the daemon's first update on. True time came over a second path, and is known to about 4 ms, at worst 11. Times are in milliseconds.

| Daemon | Longest time without an update, s | Proposals | Lag p50 / p99 | In 0.1.0 | Lag minus margin and clock error, p99 |
|-|-|-|-|-|-|
| chrony | 128 | 132 | 18 / 28 | 35 / 79 | 5.2 |
| chrony, poll 1,024 s | 1,028 | 120 | 23 / 32 | 195 / 503 | 10.4 |
| NTPsec | 537 | 88 | 19 / 23 | 100 / 279 | 5.8 |
| NTPsec, poll 1,024 s | 1,428 | 119 | 216 / 229 | 505 / 511 | 7.2 |
| timesyncd | 1,366 | 133 | 17 / 33 | 291 / 515 | 4.3 |
| timesyncd, poll 2,048 s | 1,440 | 120 | 15 / 24 | 363 / 506 | 4.4 |
| The last of the three daemons at their default polls | | 88 | 22 / 34 | 426 / 516 | |

No proposal was early. The last column has a median of 2 ms, and includes the sync on a disk that both versions use at once.

- Without a drift file, NTPsec first updated the kernel after 540 s. Until then proposals waited 500 ms.
- Started at its longest poll, NTPsec reported a root distance of 198 ms after its initial burst, and did not update it again.

### Where the last milliseconds go

That run missed the target of 5 ms, and its reference was too coarse to say why. In the next, each host sent eight echo requests a second over an
undelayed path, and a line through their bounds gave true time to 0.7 ms. The aged root distance came from the probe's own `adjtimex`, not from
dutyd. Three daemons (this version, this version with a lead of 500 ms, and 0.1.0) and a bare sleep and sync took turns in each slot, so no two
shared a sync. The server was behind a relay that adds 10 ms each way.

| Part, ms | Before, at `ed986b8` | After, at `3224893` and `8fdd090` |
|-|-|-|
| Error of the reference | 4 to 11 in the first run | Under 0.7 |
| Margin over the root distance: an update was first read after the kernel's next increment | 0.5 in four hosts of five | 0: the kernel is read 10 ms before each second |
| Margin for a correction that advances the clock, which is late by that much already | All of it: 1 to 6 under timesyncd | 0: it widens only the other end |
| Wake-up, p50 / p99 | 0.2 / 0.4 | 0.15 / 0.3 to 1.4 |
| Sync, p50 / p99 | 1.1 to 1.4 / 3.0 to 5.6 | 1.1 to 1.3 / 3.2 to 4.9 |
| Delivery, p50 / p99 | 0.3 / 0.8 | 0.3 / 0.8 to 1.0 |
| A bare sleep and sync, p99 | 2.9 to 7.5 | 2.7 to 3.8 |

So the rest is the disk. The margin could hide the sync, but that saves a record before it is due, which is what `--commit-lead` is for.

| Daemon | Longest time without an update, s | Proposals | Lag p50 / p99 | In 0.1.0 | Over root distance and error, p99 | With the lead |
|-|-|-|-|-|-|-|
| chrony | 261 | 264 | 15 / 20 | 43 / 140 | **5.5** | 1.4 |
| chrony, poll 1,024 s | 1,043 | 264 | 25 / 35 | 271 / 502 | 3.9 | 1.6 |
| NTPsec | 1,059 | 254 | 20 / 32 | 133 / 502 | 4.0 | 1.0 |
| NTPsec, poll 1,024 s | 2,115 | 264 | 108 / 503 | 501 / 504 | 4.5 | 1.5 |
| timesyncd | 1,024 | 176 | 10 / 26 | 130 / 510 | 4.2 | 1.8 |
| timesyncd, poll 2,048 s | 2,048 | 176 | 24 / 36 | 501 / 506 | 3.9 | 1.3 |

At its longest poll NTPsec reported a root distance of 950 ms for 18 minutes, and then 83 ms. No proposal was early under chrony or NTPsec.

**timesyncd reports no bound, and its errors make proposals early.** Four of the 176 above were, by up to 3 ms. In an earlier attempt, which started it
together with the daemons, its first sample was 40 ms wrong. It then overshot to 30 ms fast for the 17 minutes of that run, and 73 of 86 proposals
were early, by up to 32 ms. At its longest poll the same sample left a pending correction in the wrong direction, and the last column was 40 ms.
0.1.0 had no early proposal in either, because it waited longer.

The same hosts ran `ce0d258` for 22 minutes, with 107 proposals each. None was early. That is too short for timesyncd's longest poll, and for
NTPsec's second update at its own.

| Daemon | Lag p50 / p99 | In 0.1.0 | Over root distance and error, p99 | With the lead | A bare sleep and sync, p99 |
|-|-|-|-|-|-|
| chrony | 14 / 16 | 32 / 75 | 3.1 | 1.0 | 2.8 |
| chrony, poll 1,024 s | 20 / 29 | 213 / 501 | 2.9 | 0.6 | 3.5 |
| NTPsec (its first root distance was 950) | 19 / 503 | 87 / 503 | 2.6 | 0.0 | 2.9 |
| NTPsec, poll 1,024 s (950 throughout) | 502 / 504 | 502 / 504 | Below 0 | Below 0 | 2.9 |
| timesyncd | 4.0 / 9.1 | 78 / 250 | 3.7 | 1.0 | 3.8 |
| timesyncd, poll 2,048 s | 11 / 21 | 330 / 503 | 3.1 | 1.3 | 2.9 |

### A step that the daemon did not make

The wall clock was stepped 300 ms forward, which is inside `max-drift`. The kernel marks that as unsynchronized. chrony and timesyncd then
reported the offset, and no proposal was early. NTPsec cleared the mark after 20 s with its old root distance of 17 ms, and **every proposal fired 280 ms
before its slot**, in 0.1.0 too.

`adjtimex` does not say who made a step. So the source keeps its bound from before the step, on the unadjusted counter, and is unavailable
while the daemon's bound lies wholly after it. That ends when the clock is stepped back, when the daemon reports the offset, when the old
bound has widened enough at 200 ppm, or after an hour. A right step after a pause of the virtual machine thus costs up to an hour of the default wait.

Three more hosts, on which NTPsec polled every 4 s, stayed unsynchronized after a step of 400 ms, so it does not always happen. On two of them the
observed state was then written with `adjtimex`: proposals fired 380 ms early without the change, and 102 to 109 ms into the slot with it.
