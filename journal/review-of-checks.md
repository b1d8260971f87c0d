# Review of changed checks, late fixes and undecidable pairs

A model that wrote none of the code reviewed what [the earlier review](review-of-limits.md) had left out, up to
`657961ff`. The verdicts are model-labelled, and no person has checked them. Each *mutant* is a deliberately broken copy
of `2a52502d`. The pairs were checked by reading only.

## Changed checks

No changed check is looser than its predecessor. Several were incomplete.

| Check | Verdict | Evidence |
|-|-|-|
| The simulator's gateway (`867351de`) | Accepted as a model of the product's new timeout, but **it does not test that timeout**. | The replica plans and seeds pass without the limit, and with a limit of 0. A simulated history has no latency. The loop is also a copy of `collectHistories`, and unlike it does not count a partial history as a failure. |
| `gateway/history_test.go` | Accepted. The former expected failure keeps its input and its bound. | Mutants without the limit, or with the whole window, fail. One that ignores failed replicas passed; `failed_history_test.go` now catches it. |
| The fake replica's `: end` line | Accepted. A real node sends it, and without it every history was partial. | The other tests pass with and without the line. **Still untested in `gateway`:** a mutant that takes a truncated history for a complete one passes. |
| `internal/replicas/order_test.go` | Accepted | Six mutants of the corrections each fail it. |
| The gateway model's test | Accepted, by reading | It expects a named violation of each simpler design, and that some path performs each duty. |
| The collective's outcomes (`d138f064`) | Accepted; stricter | The mutant of the early receipt fails. That of the foreign validator passed; `foreign_validator_test.go` now catches it. |
| `deterministic/fleet_test.go`, `requests_test.go` | Accepted. Both only gain a test. | Without the early requests, a start takes 1.5 s against the limit of 0.85. Without the budget, there are 40.6 probes per second against 13.8. |
| `handover/fleet_test.go` | Accepted; new | A duty that is delivered under a second ID fails it. The race detector runs only the fleets with overlapping calls. |
| `limits_test.go` | Accepted, by reading | The plan of the lost spec moved unchanged to those that must pass. The plan of another chain now forbids a repeat, but only up to its first failing seed. An expected failure whose seed was changed proves only that the bug exists. The script that replaces the plan of `unresolved-without-headers` keeps its fault. |
| The `plan` package since `cce67b9d` | Accepted, by reading | It draws no other fault for any seed. Only the collective's benchmark replicates all operators. |
| `.ci/run` since `861022f` | Accepted, by reading | It keeps every step, and adds `test-helm`, which has no skip. The Makefile drops only the deleted `adapters/eth2client`. CI does not run `make test-history`. |
| The checker's gateway rules (`b7dbbeec`), as corrected since | Accepted, **except for readiness.** The nodes' rules are not loosened. | Mutants trigger `id_differs`, `delivered_late`, `fired_before_due` and `fired_and_missed`, which the catalog does not name. A gateway that is ready only with three replicas passes the replica plans and seeds. `TestReplicaStatesAndReadiness` catches it. |

The gateway's `fired_after_cancellation` was only read.

## Changes of the scheduler

| Change | Verdict | Evidence |
|-|-|-|
| An omitted attester (`65eaee66`) | Accepted | It can only turn `not_assigned` into `unresolved`. With the former rule its script answers `not_assigned`, and without the test for activity other scripts fail. A set that an earlier release stored lacks the new entries. |
| Event IDs from the time (`973895e8`) | Accepted | A sequence still exceeds its predecessor on any clock. The time contributes at most 6,150, and a record that is saved ahead starts at 65,536. See the table below. |
| The stored list at a start (`f80850aa`) | Accepted, with a cost | It needs a valid marker, which [the steps for a move](../docs/restarts.md) delete. **Without that step a move can now repeat duties:** a stopped node whose URL has lost over half of its validators keeps all of them, and only warns. It applied that list before. A failed poll has the same cost. |

| Seeds of 100 slots | IDs | Canonical firings | Failing seeds | With a repeat or a lost record |
|-|-|-|-|-|
| 4001 to 4200 | A count | 492,201 | 1 | 0 |
| | The time | 492,201 | The same | 0 |
| | Mutant: the time, without the predecessor | 492,121 | 29 | 27 |
| 4201 to 4300, with a commit lead of 50 ms | A count | 239,433 | 0 | 0 |
| | The time | 239,433 | 0 | 0 |

That mutant passed every test of `internal/core` and `scheduler`, and so did one whose sequences pass 65,536.
`event_ids_internal_test.go` now catches both. The tests of the stored list passed with a stored count of 0;
`scheduler/stored_count_test.go` now catches that.

## Pairs

A pair is accepted if no request tells its situations apart, and the design requires what dutyd does.

| Pair | Verdict |
|-|-|
| [`downtime-across-an-unknown-slot-duration`](indistinguishable-inputs.md) | Accepted while no upstream answers. Known duties must fire through an outage. |
| `first-upstream-misses-a-fork`, with shorter slots | Accepted. An aggregation of the second slot is due at 20 s on one schedule, and its deadline is at 19.5 s on the other. |
| [`early-block-after-a-reboot`](indistinguishable-clock-cases.md) | The input is the same, but **rejected for proposals and attestations at 12 s slots.** They are inside the slot on both clocks, so narrowing the window is right in both. Accepted for later duties and for 2 s slots. |
| [Seeds 15392 and 15760](wrong-roots.md#open) | **Rejected.** The simulated upstream still serves `/eth/v1/beacon/headers?slot=N`, which would refute the root. dutyd's vote never asks by slot. The earlier acceptance of `incorrect-root-without-headers` holds only if that route fails too. |
| A `chain_reorg` of an understated depth | **Rejected.** A probe of the others decides, and `unresolved` until then is right in both. |
| Seed 15972 | **Rejected as a pair.** One answer is right in both situations. The seed stays an unexplained failure. |
| The first of two hangs inside its lease | **Rejected,** as that page says |
| `forked-majority-fails` | The input is the same, but **rejected.** Outcome 2 requires the remaining root, and dutyd uses neither for 8 slots. `outvoted_fork_does_not_win_a_short_outage_of_the_majority` asserts that departure from the design. |

The accepted pairs of forks assume equal participation on both branches. dutyd reads no sync aggregates, which could
decide many real forks.

## The 48 known issues of `657961ff`

### Unavoidable: 14

Each of these has an accepted pair under its name: `small-clock-error-is-accepted`, `upstreams-share-a-wrong-step`,
`reboot-after-empty-epochs`, `machine-pause-moves-a-fence`, `fork-beside-empty-slots`,
`fork-wins-beside-impaired-upstreams`, `short-pause-delays-a-reorg`, `failed-save-revives-an-orphan`,
`first-start-binds-a-wrong-chain`, `first-upstream-misses-a-fork`, `downtime-across-an-unknown-slot-duration`,
`lock-bars-earlier-attestations` and `upgrade-revives-a-downtime-fence`.

The pair of `absent-majority-suspends-a-split` is **the reviewer's own, and so unreviewed.** A majority stops
answering, and the remaining upstream imports another branch. In A the majority was a fork, and outcome 2 requires the
remaining root. In B it was right, so its duties are lost.

### Unavoidable in part: 8

| Issue | Unavoidable | Open |
|-|-|-|
| `standby-with-a-wrong-clock` | The upstream shares the error, or sends no `Date`; 2 s slots | 1.5 s fast at 12 s slots |
| `fast-clock-at-reboot-in-outage` | No upstream contradicts the clock. | A second upstream would, within 3 s. |
| `slow-upstream-after-reboot` | Firings | Slot events |
| `early-block-after-a-reboot` | Duties late in the slot; 2 s slots | Proposals and attestations at 12 s slots |
| `frozen-majority-keeps-an-orphan` | The orphan's duties fire. | Nothing fires if the majority had missed a block. No pair covers that. |
| `balancers-outvote-a-healthy-upstream` | The backends are chosen consistently. | They alternate. |
| `incorrect-root-without-headers` | Headers by slot fail too. | They are served. |
| `misrouted-sync-response` | Every request is misrouted. | After a brief misrouting, the wrong committee stays for up to two epochs. One more request would show it. |

### Open: 26

None has an accepted pair. Nor do the five observations without a test.

- **Upstreams:** `forked-majority-fails`, `first-proposal-before-fulu`, `stall-inside-a-gap`,
  `lower-head-in-a-reconnect`, `silent-return-to-older-head`, `reorg-back-without-a-head-event`,
  `optimistic-fork-beside-a-frozen-upstream`, `balancer-suspends-the-root`, `reorg-looks-like-a-replay`,
  `restart-on-an-orphaned-last-block`, `last-block-of-a-dead-second`, `late-import-of-a-last-block`,
  `late-return-from-a-fork-without-a-stream`, `forked-second-costs-duties-after-restart`,
  `stored-suspension-outlives-another-chain`
- **Late duties:** `outage-before-prefetch`, `slow-last-refetch-in-a-fleet`, `frozen-and-slow-first-delays-a-reorg`,
  `overlapping-faults-lose-firings`, `first-sync-committee-is-late`, `unresolved-without-headers`
- **Others:** `reorg-at-a-start-blocks-the-epoch`, `many-hung-reads-block-replays`, `start-exits-on-read-error`,
  `slow-queries-in-a-reconnect-storm`, `slow-exit`
