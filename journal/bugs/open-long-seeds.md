# Open: the failures of long seeds

- **Found by** seeds 9000001 to 9003000 with 1,000 slots, at `eccfcdf`. 113 fail. A model traced these five:

| Seed | Failure | Cause |
|-|-|-|
| 9000972 | Busy loop | [Fixed](earliest-stands-still.md) |
| 9000442 | A firing before its due time | A reboot with a clock 840 ms fast |
| 9001354 | An aggregation fires twice | [Fixed](slow-clock-repeats-after-corruption.md) |
| 9001600 | A sync message fires twice | [Fixed](fast-clock-firing-repeats-after-power-loss.md) |
| 9002436 | A subscriber lacks a stored event | [The checker's error](checker-requires-a-wiped-record.md) |

A model grouped the wrong firings and answers by their traces. Any change of the requests' timing can make a single seed pass or fail.

| Cause | Seeds | State |
|-|-|-|
| A stall decides a tie | 9001738, 9002259, 9002379, 9002691; by their messages about ten more | [Fixed for short stalls](late-import-loses-a-tie.md) |
| A buffered fork | 9000696, 9001081, 9001217, 9002514 | [Fixed](buffered-fork-is-elected.md) |
| A replayed reorg | 9000480, 9001735 | [Fixed for the first](replayed-reorg-replaces-a-final-root.md) |
| A lagging backend's proposers | 9002476, 9002485 | [Fixed](old-header-passes-a-branch-check.md) |
| Overlapping responses | 9000369 | [Fixed](overlapping-response-refutes-a-reorg.md) |
| Most upstreams are split balancers | 9001047, 9001796, 9001869, 9001910, 9002388 | `balancers-outvote-a-healthy-upstream` |
| A lookup beside a frozen backend | 9001256, 9100173, 9100666, 9101609 | [Mostly fixed](lookup-from-a-frozen-backend.md) |
| A final root beside older heads | 9000329, 9002253 | [Suspended now](final-orphan-beside-older-heads.md) |
| Misnamed roots | 9000019, 9000743; the shrunk plan of 9000048 needs them too | `misnamed-root-without-a-reference` |
| An optimistic and a validated fork | 9000079 | [Fixed](optimistic-fork-wins-a-vote.md) |
| An addition is queued behind a removal's commit, and the checker takes it for done | 9001529 | [The checker is corrected](checker-ignores-queued-reloads-and-a-standbys-disk.md) |
| Upstreams with clocks 60 s slow restart behind, and predict the proposers under a root that is the provisional one | 9002740 | [`slow-clock-predicts-after-an-empty-epoch`](slow-clock-predicts-after-an-empty-epoch.md) |
| Another chain's slow response arrives after the upstream has returned | 9001536 | [Fixed](old-head-of-another-chain.md) |
| Not traced to a cause | 9000517, 9000668, 9000739, 9000902, 9001043, 9002251, 9002818, 9002991 | Open |

Three short seeds were kept as shrunk plans.

| Seed | Known issue | The shrunk plan at `0cf10ea` |
|-|-|-|
| 7500016 | [Fixed since](brief-switch-to-another-chain.md) | Fails |
| 7400801 | [Fixed since](return-to-a-withdrawn-root-is-ignored.md) | Fails |
| 7500018 | [Fixed since](restarted-upstream-replays-an-orphan.md) | Passes, by timing or because a later fix caused it |

Of the long seeds 9100001 to 9103000, 91 fail at `0cf10ea` (39 with a wrong firing or answer) and 79 at `afcd909` (32). 9100079 and 9100282 fire a wrong
definition only at the later commit, and 9100241 an orphaned one. The first two are not traced.

## The 7,500 seeds from 9100001

At `afcd909`, 95 had a wrong firing, a wrong answer or an exit. At `4fc8859`, 35 of those 95 do. That overstates the gain, because a change of the requests'
timing also makes other seeds fail. Of the first 500 seeds, 21 failed before and 20 do afterwards; 11 and 5 of them are wrong. A model shrank 76 and grouped them. It traced the seeds in bold, and placed the others by their shrunk faults and messages.

| Cause | Seeds | State |
|-|-|-|
| A lookup from a frozen backend | 9100666, 9101609 and six more | [Mostly fixed](lookup-from-a-frozen-backend.md) |
| A brief switch to another chain | **9106805**, 9105027, 9105902; the shrunk plan of 9100282 needs one too | [Fixed](brief-switch-to-another-chain.md) |
| The checker | **9101386**, **9104865**, 9107278 | [Corrected](checker-ignores-queued-reloads-and-a-standbys-disk.md) |
| A balancer's backends are on two branches | **9106088**, **9107920**, 9100191, 9100269, 9100426, 9103111, 9104068, 9104803, 9105575, 9107157, 9107364, 9107429 | `balancers-outvote-a-healthy-upstream` |
| The canonical upstreams catch up, fail their probes or seem early, and a fork does not | **9100582**, **9105651**, **9106787**, **9107638**, 9102589, 9105029, 9106509, 9106981, 9107508, 9107623 | [Partly fixed](fork-wins-beside-impaired-upstreams.md) |
| Misnamed roots | 9100509, 9102851, 9105746, 9106833, 9107554 | `misnamed-root-without-a-reference` |
| Every head is before the boundary, without a `chain_reorg` that explains it | **9100241**, **9104247**, **9105622**, 9105739, 9106433 | [Partly fixed](final-root-outlives-an-unseen-reorg.md) |
| A flagged reorg beside a fork | **9106132** | [Partly fixed](flagged-reorg-beside-a-fork.md) |
| An event for a future slot is discarded, and the other leases go on | **9106023** | [Fixed](future-head-hides-a-reorg.md) |
| A wrong clock | 9101582, 9107274 | `upstreams-share-a-wrong-step`, `small-clock-error-is-accepted` |
| A new store is unbound beside a frozen upstream, which then switches | **9105985** | `first-start-binds-a-wrong-chain` |
| Not shrunk | 9101767, 9102716, 9105509 | See below |

**Were 9100079, 9100282 and 9100241 regressions?** No commit was identified. Each shrinks to faults of a group above, 9100079 to forked backends of three
balancers, and all three pass at `4fc8859`. The shrunk plan of 9100241 passes or fails with the order of requests.

## The wrong seeds at `a90b201`

A model traced each seed that failed. "Later" seeds passed at `a90b201`, and failed after other fixes had changed the requests' timing.

| Seeds | Cause | State |
|-|-|-|
| 9300351 | Another branch's v1 proposers | [Fixed](pending-heads-do-not-oppose-v1-proposers.md) |
| 9300397 | A lapsed fork's vote | [`lapsed-fork-keeps-its-vote`](lapsed-fork-keeps-its-vote.md) |
| 9300057 | A restart behind ends a suspension | [Fixed](restart-behind-ends-a-suspension.md), [also inside a probe](restart-inside-a-probe.md) |
| 9300483 | An answer after 3.0 s, to a probe that was sent 50 ms into the vote | Passes at `594957d` |
| 9300768 | A buffered stream replays a root that a response has contradicted | Passes at `594957d` |
| 9300599 | A slew after a correction | [`slew-after-a-corrected-clock`](slew-after-a-corrected-clock.md) |
| 9100191, 9100269, 9300013; later 9101767 | At least half of the upstreams are balancers with a backend on a fork | `balancers-outvote-a-healthy-upstream` |
| Later 9300083 | The first upstream misnames its roots after an empty epoch | `misnamed-root-without-a-reference` |
| Later 7400257, a short seed | A head event of an earlier slot | [Fixed](old-head-event-during-a-commit.md) |
| Later 9100330 | Both upstreams serve another chain for 469 ms, and its sync committee stays. Those faults alone gave no wrong duty in 80 seeds, before or after | `misrouted-sync-response`; not shrunk |
| Later 9100407 | All four upstreams misname their roots | `misnamed-root-without-a-reference` |
| Later 9100303; short seed 7600519 | Stale answers beside forked upstreams | See below |
| Short seed 7600961 | Without a stream, an epoch's only block arrives after the last probe. The next proposers are taken under the old root | [Fixed](late-block-ends-an-empty-epoch.md) |
| Later 9100408 | The previous epoch's answers keep the root of a balancer's backend on an orphan | Probably `balancer-routes-by-request`; passes again by timing |
| Later 9100426 | One answer for the previous epoch, 235 ms after another root was served | Not traced; passes again by timing |
| 9102716 | The checker takes upstreams with a wrong spec to serve no root. The answer names the canonical one. | [The checker is corrected](checker-hides-the-roots-of-a-wrong-spec.md) |
| 9105509 | Unknown; it passes at `a90b201` and `594957d` | Not traced |

## The failing seeds at `5bc13b2`

A model traced each seed in bold, and placed the others by their faults and messages. Short seeds have seven digits and start with 7.

| Wrong firing or answer | Cause | State |
|-|-|-|
| **9500110**, **9500480** | A suspension ends without a supporter | [Fixed](suspension-ends-without-evidence.md) |
| **9100303** | A late event ends the leases on one of two roots | [Fixed](late-event-spares-the-later-root.md) |
| **9500232** | A flush after a reorg to a lower head | [Fixed](flush-above-a-lowered-head.md) |
| **7600683** | The second upstream's lease lapses during a suspension | [Fixed](fallback-lapses-during-a-suspension.md); it still loses a proposal |
| **7600519**, **9300371** | Half of the upstreams are balancers with a forked backend, and one lacks the header route. Its sync status comes from the fork and its root from the other backend, so the healthy first upstream seems to have missed a block. | `balancers-outvote-a-healthy-upstream` |
| **9500311**, 9100191, 9100269 | Most upstreams are balancers with a backend on an orphan or a fork | The same |
| **9500518** | 8 empty slots, a forked first upstream, and two healthy ones of four | `fork-beside-empty-slots`, whose row named only two upstreams |
| **9100407** | All upstreams misname their roots while they lag before the boundary | `misnamed-root-without-a-reference` |
| 9100330 | It is the plan `all_upstreams_switch_chains_briefly` | `misrouted-sync-response` |
| **9106132** | Each probe meets a brief optimistic flag | [`flagged-reorg-beside-a-fork`](flagged-reorg-beside-a-fork.md) |
| **9500310** | An addition is queued behind a removal, which waits 1 s for a commit on a node without an accepted clock. The answer fits the list in use, and the reload had not returned. | The checker's error. It allows that wait only during a disk fault, and was not loosened. |

Discarding a gap once its upstream's event names another root would save 7600519 and 9300371. It was not built: a real reorg whose head event
precedes its `chain_reorg` gives the same input, and a frozen first upstream must keep losing that tie.

| Lost or late firing, or an unresolved query | Cause | State |
|-|-|-|
| **7300211**, **7300289**, **7500035**, 9100154, 9100255 | A new store waits for a recent head. This is the commonest cause; [its fix was tried](new-store-waits-for-a-recent-head.md). | `new-store-waits-for-a-recent-head` |
| **7500392**, **7300742** | A restart just after a switch to another chain | `stored-suspension-outlives-another-chain` |
| **9100338**, **9100082** | One answer of a frozen or forked backend suspends the root over a deadline. It can equally be the first sign of a reorg. | `balancer-suspends-the-root` |
| **7300741**, **7600709**, 9100159 | One upstream's late `chain_reorg` or old head ends the other leases. Its slot does not show its age. | `late-reorg-event-ends-the-leases` |
| **7600673**, 9100481 | An upstream leaves a fork by a restart behind | `lower-head-in-a-reconnect` |
| **9100041**, **9100035** | An unannounced return to an older head, or a reorg to another last block, before an empty epoch | `silent-return-to-older-head`, `restart-on-an-orphaned-last-block` |
| 9100301 | A majority freezes before a reorg | `frozen-majority-keeps-an-orphan` |
| **7300442** | An optimistic fork beside a frozen upstream. A flagged reorg gives the same input, and `undecidable.txt` requires that it fires nothing. | `optimistic-fork-beside-a-frozen-upstream` |
| **7500119** | The finality of an unannounced reorg locks the orphan's set | `justification-of-another-backend` |
| **7500284** | A backward step is rejected. While a slew undoes it, a head arrives before its slot on the retained clock. | `slew-undoes-a-rejected-step`; no fix tried |
| **7500340** | After a reboot, the clock waits 3 s for the `Date` headers of hung upstreams | `reboot-beside-a-hung-majority`; no fix tried |
| **9100252** | A healthy stream needs no probes, so a fast `Date` stands after its correction, and moves an addition's fence | `old-date-extends-a-fence`; no fix tried |
| 7600185, 7600626, 9100071, 9100433, 9100487 | Upstreams restart behind, or a balancer leaves a fork, and the vote takes until a deadline | Not traced to one rule: `overlapping-faults-lose-firings` |

With the fixes of the first table but that of 7600683, 16 of the long seeds 9100001 to 9100500 fail instead of 18. 9100426, a split balancer, fails only
afterwards. The same 5 of the short seeds 7300001 to 7301000 fail with the first three.

Long seeds 9700001 to 9700500 had not been looked at. These have a wrong firing or answer:

| Seeds | Cause | State |
|-|-|-|
| **9700095** | A slow member's lease lapses, and the majority loses its votes in empty slots | [Fixed](slow-member-ends-a-majority.md) |
| 9700420 | A restart beside a fork, after 15 empty slots | Probably `fork-beside-empty-slots` |
| **9700130** | A wrong step of 1.2 s for 1 s | `small-clock-error-is-accepted` |
| **9700203** | The first upstream wins a tie for a fork, and is cut off | `lapsed-fork-keeps-its-vote` |
| **9700264** | A first start reaches another chain | `first-start-binds-a-wrong-chain` |
| **9700291** | The healthy upstream switches to another chain 5 ms before the forked one is seen to | `fork-wins-beside-impaired-upstreams` |
| **9700257** | After a reorg, the sole upstream misnames the new sets with the old root. They replace that root's sets, and the reorg is reverted. | `misnamed-root-without-a-reference`; no fix tried |
| 9700336 | A sole balancer with a forked backend, for 7 ms after a reorg | Not traced; it has since passed by timing |

**Cost:** Each fix's file has its own.

## At `b12745f`

| Seeds | Fail at `5bc13b2` (wrong) | Fail at `b12745f` (wrong) | Newly failing |
|-|-|-|-|
| 1,000 short from 7300001 | 5 (0) | 4 (0) | 7300283 |
| 1,000 short from 7500001 | 5 (0) | 10 (0) | [7500736](standby-cursor-skips-a-saved-firing.md); not traced: 7500306, 7500361, 7500451, 7500880 |
| 1,000 short from 7800001, not seen before | Not run | 8 (0) | |
| 500 long from 9100001 | 18 (5) | 16 (4) | 9100047, 9100144, 9100287 and others |

The long seeds' wrong firings fell from 234 to 45, and their avoidable loss rose from 711 to 1,007. The later checker exempts less beside slow `Date` headers.

## At `78a36a93`

Of the 800 long seeds from 148000001, 27 fail. None has a repeat or a lost record, and none is traced. Two have a wrong answer:

- 148000468 has `P3/wrong_answer`, and is wrong at `dd29cab6` too.
- 148000652 has `P3/stale_answer`, and passes at `dd29cab6`. With 8 other draws of latencies, neither commit has a stale answer.

The others end in 038, 054, 064, 146, 179, 197, 200, 267, 271, 305, 320, 362, 437, 580, 602, 643, 655, 665, 667, 672, 673, 713, 726, 796
and 800. The short seed 147001185 fires a wrong proposal at both commits, and is now the plan `v1_proposer_follows_exchanged_event_roots`.
