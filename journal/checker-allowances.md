# Review of the checker's allowances

## Problem

Zero avoidable loss means little if the checker excuses what dutyd happens to lose. A reviewer who had written neither listed each allowance, and asked whether a scheduler with the same observations could do without it.

## Method

Two experiments, both with `go build -overlay`. A *mutant* plants a defect that acts only inside one allowance, and runs seeds 1 to 100. An *ablation* removes one allowance and runs the unmodified dutyd: if nothing fails, even dutyd does without it.

## Verdict

In a first round, six allowances hid planted defects or were wider than their reason, and three more were unnecessary. A second round decided those that it had left. **One remains that a scheduler could do without, `before_prefetch`**, because two requirements contradict each other.

The second round stored the histories of 1,000 and later 2,000 seeds and checked them again for each of 66 ablations, which takes 5 s instead of 3 minutes. No mutant was written for it.

### Narrowed or removed

| Allowance | Mutant | Before | Now | The rule now |
|-|-|-|-|-|
| Any fault of any upstream explains `unresolved` | Queries are unresolved while a fallback fails beside a healthy first upstream | Survived | 10 seeds | Only if no fault-free upstream has had a block within a lease, or one has shown another root |
| Any empty slots, chain fault or reload of any operator explain `unresolved` | A lease is renewed only at its end | 2 seeds | 5 seeds | Reorgs, reloads of the queried cluster, a head that is two epochs old, and empty slots if a probe can take 3 s |
| A reorg explains `unresolved` for the long S | Ablation | | No further failure in 600 seeds | For the short S while no upstream has a fault |
| `already_recorded` whenever the process started, the disk failed or the set settled after the due time | A record that was due before the start is voided | Survived | 4 seeds | A process must have stopped, or an upstream shown another root. A failed sync can be repeated. |
| | Every late record is voided | Survived | 10 seeds; 104 of its misses stay excused | |
| `moved_after_lock` for the whole epoch | A lock also bars the attestations that kept their slot | Survived | 11 seeds | Only a validator whose slot differs under a root that can be locked |
| `chain_unknown`, with no safety rule, until a majority is fit | The last URL selects the chain | Survived, and 864 misses in one plan were excused | That plan fails | A fit first upstream suffices, unless most are on another chain |
| No answer is judged for 12 to 30 s after an addition | An added validator is `not_assigned` until its duties arrive | Survived | A plan fails | Judged from the reload on |
| `clock_fault` until a head has arrived after *any* return into `max-drift` | Ablation | 3,680 misses | 2,955 | Only after a step of over twice `max-drift`, or a boot |
| No rule on firing times until a head has accepted a corrected clock | Ablation | | No failure in 1,000 seeds | The rules apply as soon as the wall clock is within `max-drift` |

`fired_not_delivered` also now needs an interruption within 1.1 s of the firing, not anywhere in its slot; no mutant was tried. `make test-mutation` keeps five of the mutants.

The narrower rule on `unresolved` found a fault at once. After 8 empty slots, the first of two healthy upstreams lost its vote for a round trip in each lease, while the second was probed. Two mutants found another by changing the timing of seed 51: v1 proposers were keyed by roots from two backends of one balancer. That one still fires wrong proposals, and is among [the known limits](upstream-views.md#limits-that-seeds-still-show).

### Decided in the second round

| Allowance | Decision | Reason or evidence |
|-|-|-|
| A firing may be 1.1 s late although nothing is pending | Kept | It is the definition of avoidable loss. A mutant that waits 1 s beside a failed fallback survives; only the excess lag shows it. |
| Nothing is required for S after a reorg | Kept | It is the definition of a settled set. 19% of the firings that happen are not required, so the core's scripts must cover that region. |
| `before_prefetch`: S starts in the middle of the epoch | Kept, as a contradiction | The definition starts S at the boundary, while fetches must be spread over the first half of the epoch. With `faults: [{kind: upstream, mode: hang, targets: [0], slot: 130}]` and one upstream, only a fetch in the first two slots has epoch 5. Without the allowance, 24 more of 1,000 seeds miss firings, and the loss grows by 3,206. |
| The first payload committees settle from the attestation offset | Removed | It restated dutyd's fetch time. No further failure in 2,000 seeds, but one in a stored plan: `unresolved` answers are still explained for S after the fork, since the request must follow the proposal. |
| A stop before a removal is stored fences every validator | Kept | A removal must empty the marker, which then names no validator. In one run the removed validator stays away; in the other a peer has attested for it and it is listed again. We first let the lock exempt the others, which 2,000 seeds passed and one written plan did not: no lock binds that peer. Without the allowance, 1 seed in 1,000 fails. |
| An attestation may fire on a standby and again on its primary | Narrowed | Only if the primary never had the standby's root settled, or the standby lasted up to two slots. **This is still an exemption from P2.** |
| Wrong time sources count for the rest of the run | Narrowed | For their fault, a silence that follows it, and 1,024 s, NTP's default longest poll interval. With S instead, 20 of 1,000 seeds fire before their slot; with one epoch, 3. |
| A silent source allows the whole run's rate error | Narrowed | That since the silence began. Removing it passed 1,000 seeds and failed seed 1889. |
| An upstream that fails any endpoint is no supporter | Narrowed | The version, finality, sync and payload endpoints count only for what needs them. Duty requests are also probes, and a start needs genesis and spec, so those still count. |
| A rate limit below five requests per operator disqualifies | Removed | The request bound includes queueing |
| An upstream whose clock is over 3 s slow is no supporter | Narrowed | Until the boundary on its own clock. 30,906 more firings are required in 1,000 seeds. |
| A slow disk never stores a set, lock or fence | Narrowed | It stores after four of its syncs |
| Any injected sync latency makes a short window `interrupted` | Narrowed | Only if two syncs exceed the window's last 100 ms |
| An exit beside upstreams of another genesis | Narrowed | Only with a configured network |
| A reload waits for a blocked disk; a start under a read error, or on another chain, loses its sets | Removed | No failure in 2,000 seeds or a stored plan |

Ten more ablations changed nothing in 1,000 seeds, such as the longer lease after a pause and `--trust-store` after a restore. They stay, because each describes a case that is rare or occurs only in real time, and a long run would report it falsely.

### Necessary

| Allowance | Reason or evidence |
|-|-|
| 100 ms of a window; the lease; 3 s; 8 slots; 1 s until a view is stalled; S | Constants of the definition. A lease that is 500 ms longer fails 2 seeds, a query that ignores it 2, and a vote without disputes 1. |
| `operator_down`, `operator_paused`, `validator_unlisted`, `disk_fault`, `no_window`, two sync latencies | The process cannot act |
| `history_unknown`, with 3 × `max-drift` and the lock | P2. A fence at every start fails 43 seeds, one without its lock's exemption 12, one that is 300 ms longer 2, and a lock without justification 21. |
| `moved_attestation` | P2's identity |
| `interrupted` | The wait for a pending root cannot know that a stop follows. It held 118 misses in 1,000 seeds. |
| No rule on times while the wall clock is beyond `max-drift` | The premise of the promises. dutyd does better, so a mutant that opens a slot early after a forward step survives the seeds, and the library's tests assert the true slot themselves. |
| Both windows at a restart with time sources | Its ablation fails seed 40. |
| A longer lease after a pause, a deposit on a branch that ends early, a standby of up to two slots, a restore under `--trust-store`, a misnamed root | Each has two indistinguishable runs in [the checker's entry](checker.md#exemptions). The ablation of the first two changed nothing in 200 seeds. |
| 0.1 ms, the clock's rate, 100 ms for an event; in real time 500 ms for a start, 20 ms for a signal, 50 ms for a delivery, and the runner's stalls | Errors of the measurement |

### Added in the second round

Triage of about 15,000 seeds found correct runs that the checker reported.

| Allowance | The rule that forces it, or the run that cannot be told apart |
|-|-|
| A head with another final previous root opposes, also from behind the boundary, and most such heads do not lag | A root is orphaned with its ancestor. Those nodes can be canonical and sparse. |
| A provisional root opposes if another upstream holds it as final | It is then not a provisional root of the vote |
| After an unannounced return to an older head, an upstream supports from its next block | It can have restarted behind on the branch that it left |
| A due time can be that of the clock before a large step, until the wall clock is inside its interval | A rejected wall clock is not in use until then |
| A clock stays wrong after its correction while most `Date` headers share its error | A right clock was stepped wrongly |
| A primary's clock is new when it returns from a standby with a large step | It has not seen the heads that the standby accepted |
| After a fast clock, `pruned` answers, a silent stream and early events at a slow subscriber, for up to two epochs | The cursor may lead by that much |
| A process that starts on a clock that is slow beyond `max-drift` can fire a past slot, which streams and listings have passed | The promises assume `max-drift` |
| With `--upgrade-from`, a stop before the upgrade loses the sets and the lock | Release 0.1.0 stored neither |

One false report is known: under `--trust-store`, a power loss that tears a commit looks like corruption and is fenced, and the history does not show the tear (1 seed in 4,000).
