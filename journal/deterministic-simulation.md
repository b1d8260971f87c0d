# Deterministic simulation

## Problem

The state machine passed its scripted tests, but each of those had one fault at a time. The simulation drives it with overlapping faults from a seed. The first sweep failed 62 of 300 seeds of 200 slots. Some failures were oracle errors; the defects are below.

## Design

- **Upstreams reuse the simulated beacon node's fault model without HTTP**, so both kinds of run mean the same by a fault.
- **The store is the production segment log** on an in-memory file system. A map-based model came first. It always reported a restored disk as a history loss, so the test that the oracle can see a double firing (`--trust-store` with a restore) could not pass on it.
- **Each seed uses a random half of the fault kinds**, in episodes of 1 to 6 faults with quiet periods between them.
- **Liveness needs a fairness assumption**: no two consecutive attempts at the same information both exceed 500 ms.
- **Cost** is about 1.1 ms of CPU per slot for four operators (AMD EPYC). The profile is flat, with 46% in `Machine.Step`, so it was not tuned.

## Defects in the state machine

Each has a regression test in `internal/core/upstreams_test.go`.

| Symptom | Cause | Fix |
|-|-|-|
| One minority fork outvoted three healthy upstreams | Two empty slots made the majority look frozen | A majority's shared head loses its vote after 8 slots. Until then a disagreement makes queries unresolved. |
| Wrong proposers fired | A v1 response was keyed by an R(e−1) from before a reorg | Both roots must be shown to be on one branch |
| Wrong proposers answered | A prediction named R(e−1), and a reorg that emptied the epoch made that equal R(e) | Predictions are not kept |
| Stale answers for the past epoch | Its set was rekeyed to a root of another branch | The same one-branch test |
| Stale root after two quick reorgs | Only the last abandoned root counted as an old branch | Four abandoned roots; no probe is trusted for 1 s after a second unsettled `chain_reorg` |
| Stale root at an epoch boundary | A new boundary inherited neither a recent event of an old head nor a recent `chain_reorg` | It inherits both |
| Stale root after a reconnect | A probe replaced a root that the duty endpoint had never served | The event wins for one slot |
| Stale root after a forward clock step | Distrust was timed on the lease clock, which a step advances | It is timed on the monotonic clock |
| Stale root after `chain_reorg` | A health response had already moved the head from which depth is counted | Depth counts from the last announced head |
| Stale root after a suspend | A head beyond the cursor's epoch does not name the first boundary | That boundary is unsettled when the next changes |
| Stale root after a revert | The head event was taken for a lagging one | Only a switch that no event announced allows that |
| Unresolved with all upstreams healthy | An implied root's lease ended before the root that renews it was probed | The leases are compared |
| Unresolved for a slot after a long pause | The last buffered event of a closed stream overruled probes, a side effect of the reconnect fix | Such an event is forgotten |
| Unresolved after a lost block | The change of a provisional root was taken for a lost reorg | Other roots are rechecked, not withdrawn |
| Unresolved during empty slots | A healthy stream was closed for missing an older head, which ended the leases | Neither happens |
| Unresolved when one upstream began to sync | Its earlier or late lookup invalidated the validator list | Only a lookup that precedes its first health response does |
| First proposers of an epoch 2 s late | Answers from a slower upstream clock counted as failures, and the backoff doubled | Premature answers are retried without backoff |
| About 10 rejected probes per second and upstream at each boundary | The cursor enters an epoch before the upstream does | The probe waits unless that epoch's duties need it |

It also found these in the clock estimator: rate error during a suspend, slot checks that survive a short suspend, a window skipped when sources lose their majority, a wrong clock kept after a step and its reversal, two clocks too close to separate, a clock 4 h ahead confirmed by elimination, a step that hides a suspend from a lease, and a small step applied to the retained clock.

## Eight failures in 10,000 seeds of 1,000 slots

The regression tests are in `internal/clock` and `internal/core/fence_time_test.go`.

| Seeds | Symptom | Cause | Fix |
|-|-|-|-|
| 6305 | A confirmed clock 4.9 s slow | A suspend of 4.25 s was treated as the correction of a wall clock that was 5 s slow | A suspend that the boot clock records is never a correction |
| 5578 | A confirmed clock 1 s fast | After a suspend of 3.45 s and a step of 5 s, the tie break preferred the candidate that treats the step as the suspend | Candidates that agree with the boot clock are preferred |
| 539, 1369, 7515, 7678 | Slot 1 or 2 missed after a start before genesis | One slow response shifted the first sweep, so no check came just after the boundary | The sweep keeps its phase |
| 7402 | A fence one epoch too long | It was dated on the monotonic clock, across a suspend of 6 minutes | The suspend is subtracted as far as both the boot clock and the reading at the request support it |
| 6585 | Unconfirmed 7.7 s after a pause that followed a reboot | An oracle error: the process had not been running at any slot boundary, so its checks allowed a clock about 4 s fast | The oracle's 5 s count from the next boundary in this case. An interrupted sweep is now repeated, so that this boundary suffices |

A sweep of 10,000 seeds of 20 slots then found two more defects, with tests in `internal/core/upstreams_test.go`. In seeds 1243 and 8094, one upstream's response ended the hedging of the others' slot checks, so slot 1 was missed. In seed 4371, a v1 proposer response waited for a probe that was delayed by a random part of a slot.

Those fixes changed the timing of seed 390, in which a host without a boot clock then saw a step of 4 h and one of 445 ms in one sample. The retained clock followed two later backward steps and excluded true time. It now defers backward steps until a forward one. A forward step in that state can still make it wrong, because it is indistinguishable from a suspend; the oracle does not exempt that case.

## What the simulation missed

Real-process runs, a black-box audit and a review of server source found these.

| Defect | Why the oracle did not see it | Fix |
|-|-|-|
| A rejoining upstream made an uncontested root unverified, in two ways | Query liveness was exempt around every upstream fault | Upstreams without a current report abstain, and catching up contests nothing. The oracle now requires continuity. |
| A restarted node fired a minority fork's duties | The first 5 s of a process are exempt from liveness, and an unverified firing is not checked against the canonical root | Nothing fires before the first vote |
| An orphaned branch fired after a revert that only `chain_reorg` announced | The same gap for unverified firings | A root that the duty endpoint has served can be replaced at once |
| The same after one such reorg with three upstreams, a side effect of the reconnect fix | A missing head event counts as an upstream fault, which exempts liveness | A root that is one slot old counts as served |
| Backoff outlasted genesis; obsolete forks, `el_offline`, the first sync committee | Not modelled | See the tests |

## Wrong guesses

- **Another chain's sync committee.** The simulation found it early. Discarding responses from a disconnected upstream was not enough. Dropping the set when its source turned out to be on another chain made it worse: the refetch went to the next switched upstream (3 failures in 600 seeds). I then lengthened the simulated restart until the failures vanished. That hid a real defect, and a real-process run fired wrong duties. The set is now held until the chain's identity has been read again, and the restart lasts 50 ms.
- Reading the identity after every stream opening cost 13,515 requests in the fleet start test, against a limit of 12,000. It is now read for a held set and after a reconnect, unhedged under overload.
- **Firing 100 ms before the deadline if the first vote is still open** looked like a fair compromise. It fired minority duties after restarts late in a slot, so it was removed. A restart with half of the upstreams hung now loses up to 3 s of duties.
- Distrusting every abandoned root for 1 s after `chain_reorg` fixed stale answers but caused the orphaned firing above.
- Requiring every rare path from 40 seeds was fragile: recovered records occurred 20 times in 300 seeds. Fixed scenarios reach those paths instead.

## Can the oracle fail?

Twelve one-line defects were planted, one at a time, under the 40 default seeds.

| Defect | Failing seeds |
|-|-|
| Publish before the sync | 39 |
| No wait for `earliest` | 37 |
| An orphaned set stays usable | 37 |
| Attestations keyed by slot | 31 |
| A cursor resumes at its slot's start | 29 |
| Deadline by the estimate | 15 |
| No fence after a history loss | 15 |
| `chain_reorg` ignored | 13 |
| Hedge after 4 s | 7 |
| Steps continue after cancellation | 4, by panic |
| Recovered identities not spent | 3 |
| Queries do not check the lease | 0; a fixed scenario with a reorg during a pause now catches it |

## The second full sweep

The fixes shifted the timing of every seed, and 7 other seeds of 10,100 failed at `a0eea5e`.

| Seeds | Cause | Outcome |
|-|-|-|
| 3282 | A sync response arrived after its upstream had been found on another chain, and was used once the upstream returned. | Fixed: finding another chain cancels that upstream's requests. |
| 6766 | Two upstreams were last seen on another chain before a suspend, so the third, on a minority fork, was a majority of one. | They are now awaited after a pause. The seed also passes without this change on the later code, so no test pins it. |
| 2494, 6431 | A `chain_reorg` followed its own head event, and the new root was distrusted for a lease. | Fixed: a root that was just learned is not distrusted for that long. |
| 673 | Without a boot clock, a step came 67 µs before a suspend, with no sample between them. | The oracle's existing exemption now starts at the process's last sample. |
| 4451, 8380 | The first clock confirmation came later than the oracle allows. | Fixed by the [boundary search and the Date header](interval-clock.md#the-first-confirmation). |

The first regression test for 3282 passed without the fix, and was rewritten until it failed.

## A stricter oracle

The oracle accepted any root on an unverified firing, which had hidden three defects. It now checks that root, allows a start or a pause 1.2 or 4 s instead of 5 s, and the generator aims a `chain_reorg` without a head event at an epoch's last second. The state machine of `2406d3c`, which still fired an orphaned proposal there, fails 13 of 1,000 seeds of 200 slots under the final oracle.

**Short runs found more per slot than long ones.** The first 30,000 seeds of 60 slots (1.8 million slots) failed 5 times; the next full sweep (10.1 million) failed 5 times too. A short run has proportionally more starts and boundary reorgs. Seven rounds followed, on 48 cores for 44 minutes with 10 to 1,000 slots per seed and mostly new seeds in each round. Every failure was replayed, because a fix shifts the timing and a seed can then pass by chance: 5501089 and 16002227 did, with their causes still present.

### Defects in the daemon

Their tests are in `internal/core/{orphans,resume}_test.go`, `internal/clock/slot_check_test.go` and `TestSeedsThatFoundDefects`. Seeds are given as seed/slots.

| Seeds | Symptom | Cause | Fix |
|-|-|-|-|
| 209926/60 | Another chain's sync duties fired | The upstream switched chains and back during a pause, so the later identity matched | A held set is discarded after a pause or when its source is found on another chain |
| 6307377/200 | Another chain's root fired and keyed a v1 set | The switch fell between two stream connections | Roots since the last proven identity are discarded. Holding every changed root for an identity request would close the window too, but not for a boundary's first report |
| 3128/1000 | Wrong proposers fired | A prediction was in flight when a reorg emptied the previous epoch, so its root matched | Such a response needs a settled branch or an upstream that has entered the epoch |
| 3931/1000 | Wrong proposers answered | A reorg and its revert fell between the two probes that pair R(e−1) with R(e) | Both are repeated after either was in doubt |
| 1323561/20 | A confirmed clock 2 s slow | Only the oldest candidate was advanced by a second suspend | A recorded suspend advances all |
| 211635/100 | A retained clock left the drift bound | Without a boot clock it followed small forward steps | It follows only recorded suspends |
| 3849881/60, 11131418/10 | The interval missed true time by 8 and 14 µs | The clock record held an estimate at the drift bound, which then drifted | It holds the interval's midpoint |
| 208851/60 | Stale root after a suspend | A boundary that the cursor reached later forgot the last `chain_reorg` | The reorg is replayed on it |
| 16001935/1000 | Stale root | The cursor was two epochs behind, so the reorg's head event named none of its boundaries | They are unsettled |
| 216170, 218973, 219036/60 | Stale root | A second stream closure looked like a pause and discarded a recent event | Only a pause does |
| 5002525/100, 3012233/60, 2024678/30, 4025593/60 | Stale root | A root from a head event of the last second escaped the long distrust | Only a probe can overtake a `chain_reorg` |
| 1947516/20 | Stale root | The old branch overruled a revert's head event after 1 s | After one slot; a stream that opened after the switch is trusted at once |
| 5501089/1000, 4013162/60 | A frozen upstream verified its root alone; head events were ignored | Three distrusted answers counted as failures and removed a voter | Any recent answer keeps the vote |
| 6431/1000, 7492/1000, 6009795/200 | An orphaned or minority root fired | A probe discarded the event that it confirmed; a revert was taken for a delayed event | The event is kept; `chain_reorg` shows that the stream has caught up |
| 1089918/15, 6555/1000, 6301973/200 | A minority fork fired | A healthy upstream counted as frozen after empty slots: it imported a block 20 ms late, or another's health came from the old branch, or the majority had returned to its head | 1 s of propagation is allowed, an event wins for a slot, and freezing is decided anew |
| 3526354/60, 2526109/30 | A minority fork won a three-way tie | The third upstream's endpoint had yet to switch | The tie waits for it |
| 3502941/60, 5500283/1000 | Unresolved 1.2 s after a pause | A backoff outlasted a 1 s distrust | It ends with it |

### Errors in the oracle and the fault model

Each allowance is in [the manual](../docs/checker.md).

| Seeds | Finding |
|-|-|
| 2066430/30, 1356703/20 | Overlapping faults moved an upstream back to a branch or head that it had left, which is a silent reorg. Overlapping `old_branch` faults are no longer drawn, and faults apply in order of their start |
| 5316638/100, 1602253/20, 5499/1000, 1308714/20, 11056778/10, 6801807/1000 | The oracle missed the instant at which an endpoint switches, applied a shallow reorg to a deep boundary, counted another chain's events, or took a recovered record for a new one |
| 2050165/30, 5021462/100, 6007060/200, 4304726/60 | The ambiguity of a suspend without a boot clock outlives a restart or a lost time source, and extends a fence |
| 4011864/60, 6001638/200, 2029777/30, 1316332/20 | Ties and reverts that no operator can decide before a probe returns |
| 2015719/30, 12012376/30, 2710335/30, 4804598/200, 2349088/30 | Events of unknown age, after a forward step or a pause |
| 2354623/30, 4319374/60 | A duty endpoint that lags by two reorgs seems to serve the new branch |
| 1453/1000, 2352172/30, 13007249/200, 11206214/10, 12022325/30, 12045036/30, 4319413/60, 16002227/1000 | Recovery that needs evidence which does not exist yet |

### Rejected

- **Dating an event at the previous step** would remove the 1.5 s that an unnoticed pause adds to a lease. It would shorten every lease by up to 1 s, which the 2 s probe lead cannot spare, and a delay in the network would remain.
- **Keeping the events of a stream that closed during a pause** trades a stale answer from a lagging endpoint for an orphaned firing after a silent revert. Both need three coinciding faults.
- **Exempting the whole operator** after a delayed `chain_reorg` was too wide. A review narrowed it to the roots within reach.
- **A `Date` from every simulated upstream** left the path without one untested. The same review found this; drawing both exposed the limits of slot 1.

### Outcome

| Commit | Seeds × slots | Failures |
|-|-|-|
| Before these fixes | 30,000 × 60 | 5 |
| After the first three | 10,100 × 1,000 | 5 |
| `7ae6a62` | 10,104 × 1,000; 100,000 × 40; 70,000 × 25 | 0; 1; 0 |
| `1666ddd` | 10,100 × 1,000; 100,000 × 40 | 0; 1 |

Other full sweeps were stopped early for newer code; one of them had failed seeds 3931 and 5499. Seeds 1 to 10,100 were used to find defects, so the short runs on new seeds are the independent result. The last hunting round still found one defect in the daemon, so rarer ones probably remain.

The remaining failure was seed 20092999/40. The midpoint in the clock record makes it rarer but cannot remove it: any retained clock near the drift bound leaves it at its rate error. Widening a retained clock's interval would fix that, and would shrink the 167 ms aggregation window of a 2 s slot to nothing after 14 minutes of a wrong wall clock.

## The release check

Seed 20092999 is fixed by [widening the retained clock](interval-clock.md#caveats-that-were-faults). The oracle then changed as the manual's caveats were removed.

| Oracle change | Evidence that it can fail |
|-|-|
| No exemption from clock safety, since every host has a boot clock; no allowance for an early record | Unit tests only: 5,000 seeds of 40 slots pass with the old estimate |
| `missed` events must not list an orphaned branch | The earlier state machine fails 7 of 5,000 seeds of 40 slots |
| Every contiguous `chain_reorg` counts, however long the duty endpoint lags | It fails 1 of the same 5,000 |
| In odd seeds, an upstream switches chain with no failing request | Seeds 31005095 and 32000643, below |
| A lagging endpoint is exempt only for a branch that no head event has named | Removing this exemption altogether fails seed 31009624/40: the upstream was frozen during the first of two reorgs |

New seeds ran against each batch of fixes, and found these. The daemon's defects have tests in `internal/core`.

| Seeds | Symptom | Cause | Fix |
|-|-|-|-|
| 31005095/40, 32000643/1000 | Another chain's sync duties were answered | The response arrived up to 50 ms before the stream's closure, and an open stream vouched for it | The chain is confirmed after every such response |
| 31014391/40 | Unresolved for over 4 s after a pause | A buffered answer from another chain cancelled the new identity request, and the next one was slow and unhedged | It is hedged while no upstream can serve |
| 32001082/1000 | Unresolved in empty slots beside a frozen upstream | After a common outage, its head was seen to move 0.1 to 0.5 s after the others' | Moves within 1 s are simultaneous |
| 36014752/30, 36044455/30 | Unresolved while one upstream's health endpoint failed | A regression: lookups had just been dated by their source's head, and a refresh at an upstream with an unknown head replaced a current lookup | Such an upstream is not asked |
| 39001574/25, 40000832/1000 | The same, for one round trip | My first fix checked only when sending. The stream reconnected while the refresh was in flight | Its answer is discarded too |
| 34019607/20 | Unresolved for one round trip after 12 empty slots | Intended: a lookup from an empty epoch cannot be told from one at frozen upstreams | A new allowance of the fetch time, for queries only |
| 36094892/30 | A proposal fired 1 ms after a second upstream's `chain_reorg` | An oracle error: the starting process had not read the identity of one of the two, which so had no vote | Its events are not counted |

Both relaxations of the oracle were checked by a separate review.

| State of the code | Seeds × slots | Failures |
|-|-|-|
| After the clock fixes | 40,000 × 40; 1,500 × 1,000 | 3; 2 |
| `72ceae3` | 40,000 × 20 | 1 |
| After the fixes for 31014391 and 32001082 | 1,500 × 1,000; 100,000 × 30 | 0; 3 |
| `b8219bd` | 50,000 × 40; 2,500 × 1,000 | 0; 0 |
| `98cccf3` | 80,000 × 25; 3,000 × 1,000 | 1; 1 |
| `4b13793` | 70,000 × 40; 2,500 × 1,000 | 0; 0 |
| `a415d9c`, the release | 100,000 × 40; 10,000 + 100 × 1,000 | 0; 0 |
| `b04129a`, `make simulate` on its old seeds | 10,100 × 1,000 | 0 |

The defect that `98cccf3` showed was already in `b8219bd`, whose 4.5 million slots passed.
