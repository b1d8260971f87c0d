# A CI run that passes every time

## Problem

`.ci/run` failed on a commit on which it had passed: `TestHealthyRunWithAReloadAndAPendingDepositRaisesNoAlert` saw
`DutydMissedDuty{reason="unresolved"}`. It had never run on 2 cores, and it stopped at its first failure.

## The false alarm

The first guess, a duty that is due before the first set arrives, was wrong: `increase()` does not see a count from before the first
scrape. The cause was the reload. Until an added validator's lookup and duties arrive, every duty type is incomplete. If a slot's deadline
passed in that round trip, each type was reported as `missed (unresolved)`, although the addition's fence barred all that was unknown.
The test's reload follows Prometheus's first scrape, so it fell near a deadline in about one run of eight. With a slow upstream, real
reloads would too.

| Option | Result |
|-|-|
| Exempt the alert in the test | Rejected: operators would still get it. |
| Ask for each unknown validator whether a fence bars it | Exact, but the step that closes a slot would take time per added validator. |
| Report such a type as `history_unknown`, without validators | Built. One run in eight then raised `DutydMissedProposal`, which is critical. |
| Remember which types were complete and fenced at the addition, and report nothing for them | Chosen. The events equal those of a reload just after the deadline. A set that a reorg takes, and an addition that stays unresolved beyond its fence, are still reported. |

The test now always reloads 200 ms before a deadline. The old code fails it every time.

## Other dependences

Each real-time test was repeated beside a load average of 25 to 110, and read for what repetition does not find.

| Dependence | Evidence | Change |
|-|-|-|
| A start in the last 500 ms of an 8 s epoch | With a random phase, 2 of 44 runs of the command tests failed. | Those tests used epochs of 32 slots until [the cause](bugs/status-omits-its-epoch.md) was fixed. |
| A free port that another process takes before the bind | Reading | Ports outside the ephemeral range, held in the other protocol. This first stopped Lodestar, which binds its port in UDP too despite `--discv5 false`. |
| Deadlines beside the compiler and the simulation | Reading | Packages with real deadlines run afterwards, one at a time. |
| A scrape during `dutyd quorum`, which replays past slots | One healthy run of seven had `DutydSubscriberLagging` pending. | The test read pending alerts two slots later until [the cause](bugs/quorum-report-counts-as-lag.md) was fixed. |
| 1,000 subscribers that reconnect at once in `chaos` | On 2 cores and on 8 busy ones, queries took 185 to 195 ms while the runner itself stalled for over 100 ms. It first looked like noise, but both runs failed in the same slot. | CI runs the same faults and limits with 50. The slowest query then took 21 to 38 ms on 2 cores. |
| A sync within an aggregation's 167 ms | None: 12 of 12 scenarios passed on the disk, and 12 of 12 on a tmpfs. | A tmpfs all the same, because other hosts have other disks. The unit tests keep the disk. |

No `-run` pattern had matched the 17 mutants of the restart rules, so CI had never run them.

## Time

Two cores were never the risk that they seemed: most steps sleep.

| Step, in seconds, on 2 cores with empty caches | Before | After |
|-|-|-|
| Tools | 182 | 123 |
| Race detector | 468 | 451 |
| Mutants | 517, without the restart rules | 868 |
| Lodestar, with its installation | 588 | 583 |
| Scenarios, with `demo` | 281 | 224 |
| Whole run | 3,067 | 3,249 |

The run did not get faster on 2 cores. Other processes shared them, most during the second run, in which four steps also failed early.
With 8 or more processors, three lists of the virtual-time steps run side by side, and
then Lodestar beside the steps that mostly sleep. Steps that compile while deadlines are due stay alone.
