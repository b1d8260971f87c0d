# Review of the checker's exemptions and of the weakened tests

## Problem

Several exemptions and limits were added after a run had failed, and several tests were weakened then. A model that had written none of
them reviewed each, and each change to the checker since `90bd462`.

An exemption stays only with two situations that a node cannot tell apart, or with an assumption of the promises: a clock within 500 ms.
The others are bugs. An *ablation* checked the histories of seeds 1 to 1,000 again without one exemption, at `3d63196`.
"Seeds" is the number whose result then changes. Zero is no proof: long seeds and real processes reach more cases.

## Bugs

| Exemption | Seeds | Why no pair exists | Now |
|-|-|-|-|
| A repeat after a standby, or under `--trust-store` | 0 | The fences now cover both. What remained needs a clock beyond `max-drift`, but the promise of at most once has no such condition. | Removed: the checker excuses no repeat. Three plans are the expected failure `standby-with-a-wrong-clock`. |
| No rule on identities while the chain is unknown | 0 | A node knows what it has delivered. | Removed. Long seed 2005364 then showed a stored event that a subscriber never gets. |
| `moved_after_lock` | 196 | A running process knows that it was not restored. The lock binds it so that a later reboot is cheap. | Known bug `lock-bars-earlier-attestations` |
| `before_prefetch` | | A scheduler could fetch at the boundary. | Known bug `outage-before-prefetch`. The class also lasted until the middle of the epoch, although the prefetch now ends after 57 s; it ends there too. |
| An exit at a start on a faulty disk | 28 | A scheduler could wait for the disk. | Known bug `start-exits-on-read-error`, for read errors only. Any other exit is a violation. |

The checker counts a known bug by name, and each has a test that is expected to fail. It does not fail a run: the prefetch time is random,
so a scenario with an outage would pass or fail by chance.

## Exemptions that stay

| Exemption | Seeds | One situation | The other |
|-|-|-|-|
| A downtime of 750 ms fences the slots up to the restart | | No standby ran | One ran and fired. It needs 1 s, and a marker can be 250 ms old. |
| A downtime across an epoch's start bars its attestations | 122 | No standby ran | One attested, under a root that this node never sees |
| `moved_from_downtime` | 4 | No standby ran | One attested under the other root |
| A lost disk or marker, or an addition, bars the epoch without a lock | | Nothing has attested | The lost history, or a peer, has |
| A stop before a removal is stored | 1 | The removed validators stayed away; a power loss tore an unrelated write | A peer served them; it tore the record of their names |
| Two outcomes in a slot that a standby serves | 91 | No standby ran, and the duty was missed | It fired there |
| `interrupted`; `fired_not_delivered` | 5; 0 | The wait for a vote, or the delivery, ends in time | A stop comes first |
| A firing may wait for a contested root beyond 1.1 s | 0 | The dissenting upstream is on a fork | It has a reorg first |
| An upstream that switches to another chain contests the root until its genesis arrives | 1 | Another chain's head | A deep reorg |
| An upstream that ends a stall has its vote 100 ms later | 0 | Its event is in flight | It still stalls |
| After a reboot, wrong `Date` headers that right ones do not outnumber | | The upstreams' clocks are wrong | This host's is |
| A silent return to an older head | 0 | A reorg without an event | A frozen backend, or a restart behind |
| A head with another previous root opposes; a frozen majority wins | 2 | Nodes that are stuck on an orphan | A sparse canonical chain beside a fork |
| Nothing is required for S after a reorg or a start | | The response is in flight | There is none yet to fire from |
| A lease, and a slot more after a pause | 0 | No reorg | Its events are lost or buffered |
| `chain_unknown` | | The only answering node is right | It is on another chain |
| An exit when no upstream has the configured or stored genesis, without a stored spec | 0 | The configuration is wrong | All upstreams are. Nothing can fire in either. |
| A correction against most `Date` headers loses duties. None may fire outside its slot. | 0 | The upstreams share the former error | The step is wrong |
| Wrong time sources advance a due time, for up to 1,024 s. They never move the deadline. | | Most sources are 400 ms fast | The wall clock is 400 ms slow |
| `not_assigned` on a branch before the deposit | 0 | The upstream is behind | No such validator exists |
| No rule on times beyond `max-drift`; the kept clock's due time; a start on a slow clock; the cursor's lead | 1 | The assumption on clocks | |
| An upgrade from 0.1.0 loses sets and locks | | That release stored none | |

Three more only soften a rule that is stricter than the promises, so they excuse none: a firing may be 1.1 s late inside its slot; the first
payload committees may be `unresolved` for S; a stream may skip the duty events of a slot that the disk cannot read, if it says so (20 seeds).

The rest are errors of the measurement: 400 µs for a simulated reload, and in real time 500 ms for a start, 20 ms for a signal, 50 ms for a
delivery and the runner's own stalls. **One gap has no such reason.** No query's latency is judged in the warmup or in a process's first
500 ms, where some exceed 50 ms. It stays because 16 processes and their runner start on one host, so a slow answer has no clear owner.

## False reports

Long seeds showed four, of which a model that worked on the vote traced three. Each correction has its pair.

| Seed, of 1,000 slots | The checker assumed | In fact |
|-|-|-|
| 2000445 | An upstream with one optimistic backend never opposes | The other backend served the same fork as validated |
| 2000019 | An event that arrives after a root's last confirmation withdraws it | The same stream named that root later, so the event was older |
| 9000838 | A slot is `on_time` for 100 ms of true time | The node measures them on its own clock, which was slewed by 8% |
| 2000057 | An upstream with a wrong spec and a silent stream serves no root | It answered the probes |

A second model then checked these changes, and found three exemptions wider than their pairs, two of which this review had accepted or
overlooked and one of which it had written. Each is narrowed, and its counterexample is a case of `TestWhichFiringsAreRequired`.

| Exemption | It covered | It covers |
|-|-|-|
| A switch to another chain | A lease and 3 s | Three requests, if the switch closes an open stream; and only a window that ends in that time |
| Wrong `Date` headers after a reboot | Any one upstream's | Those that right ones do not outnumber |
| A validated backend opposes | Also a fork that two faults flag, one on each backend | A backend without any flag |

## Lost firings

Seeds 1 to 1,000, of 200 slots, on the code of `3f8bcd3` with the final checker. 4,786,367 firings happened, and 3,959,960 were required.

| Counted | Lost firings |
|-|-|
| With the exemptions that stay, and without the known bugs | 7, in 2 seeds |
| With the known bugs: 1,917 before the prefetch, 1,476 by the lock | 3,400 |
| Without exemptions, where the process ran, listed the validator, could sync and had a window | 351,612 |
| Without any exemption | 757,424 |

Four seeds fail; they also have 13 late firings and 3 under a wrong root. Another 152,784 firings had a root that was not canonical while
their set was not settled, as when the only upstream follows a fork.

## Weakened tests

| Change | Now |
|-|-|
| CI's reconnect storm had 50 subscribers | `test-chaos` has 1,000. On five shared cores, three of three runs had 2 to 9 queries of up to 116 ms and no other violation, so slow queries are an expected failure there. The run with 50 stays, without one. |
| Steps with real deadlines keep their files in memory | `test-disk-scenario` runs `demo` on the disk, with 12 s slots. The others stay: a 2 s slot leaves a sync 167 ms. |
| `demo` made its reorged epoch unjustified | `justified-reorg` runs without that fault, and its lost attestations are an expected failure. |
| The vote's cases left out 2 s slots before Fulu | They run at both slot durations, before and after Fulu. Three cases with a frozen backend then failed in 8 to 10 of 16 seeds, some with a wrong proposal. |
| The vote's properties left out attestations, sparse chains and a second lagging upstream | Restored, on the same 16 seeds. Two failed: a fork beside empty slots, and an optimistic one. |
| The lossy fleet bounded the p99 instead of the maximum | The original 3.75 s for every process is an expected failure. |
| Three failing plans passed after a change of the checker | `most_dates_reject_a_correction` passes with the rules on times in force. The other two returned to `limits`, where an excused loss fails too. |
| Two plans were deleted or replaced, and two edited | The originals are back beside their successors, and pass. |
| No test ran `testdata/limits` | `TestLimits` does. |
| The command's tests have 32 slots per epoch instead of 4 | Not restored. The bug that they avoid is fixed and has a script, but a start in an epoch's last 500 ms still has no sets of that epoch. |
| The alerts are read two slots after `dutyd quorum` | Agreed. The alert is only pending, and needs a minute to fire. |
| The library's tests have an unlimited loss budget, and skip `fired_before_due` with `DutyOffsets` | The budget is zero in the slots that have ended. Twelve tests set one, for a fault or a setting of which the checker is not told. The fixture checks the due times under `DutyOffsets` itself. |
| Scripts replaced the core's tests, and a third of the condition mutants survived | CI runs [a sample](core-test-scripts.md#disabling-rules), of which a quarter survives. |

The changes to `TestWhichFiringsAreRequired` since `90bd462` follow the wider fences and are agreed: its restarts last 700 ms instead of
1 s so that they stay unfenced, and two new cases pin the limit at 750 ms.
