# Review of the checker's allowances

[A later review](exemption-review.md) replaces the verdicts below.

## Problem

Zero avoidable loss means little if the checker excuses what dutyd happens to lose. A reviewer who had written neither listed each allowance, and asked whether a scheduler with the same observations could do without it.

## Method

Two experiments, both with `go build -overlay`. A *mutant* plants a defect that acts only inside one allowance, and runs seeds 1 to 100. An *ablation* removes one allowance and runs the unmodified dutyd: if nothing fails, even dutyd does without it.

## Verdict

In a first round, six allowances hid planted defects or were wider than their reason, and three more were unnecessary. A second round decided those that it had left. A third, by a reviewer who had written neither, narrowed six more, of which one hid a planted defect. **[Five allowances remain that a scheduler could do without](#what-a-scheduler-could-do-without).** Each follows a rule of dutyd that the definition of a required firing lacks.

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
| An exit beside upstreams of another genesis | Narrowed | Only with a configured network or a corrupt store, and without a stored spec |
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

Triage of about 15,000 seeds found correct runs that the checker reported. [The third round](#the-additions-of-the-second-round) tested them.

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

## Third round

It reviewed every change to the checker and the tests since `ed986b8`. Each of 35 ablations checked the histories of seeds 1 to 1,505 again. A mutant ran the stored plans and 150 or 300 seeds. With the six narrower rules, 2,000 seeds of 200 slots and 150 of 1,000 slots fail in the same seeds and rules as before.

### Narrowed

| Allowance | Evidence | The rule now |
|-|-|-|
| `moved_after_lock` although no upstream serves finality, so that no lock exists | **It hid a mutant** whose fence of moved attestations starts before the downtime | An upstream must serve finality. `set_is_orphaned_long_before_a_downtime` fails that mutant. |
| `moved_from_downtime` back to the last long period with a working disk, or to the start of the run | Its ablation changed nothing | Back to a slot and 2 × `max-drift` before the stop |
| Any repeat in the handover's slot, if the standby's clock exceeded `max-drift`; any repeat under one root, if either firing had a wrong slot | Both were wider than their reason | Only a duty that is due after the primary's fence; only if the standby's firing had the wrong slot |
| A SIGKILL after SIGTERM excused any exit code | An exit with code 1 passed | Only -1, the code of a signal |
| With a network, any exit beside another genesis | It passed for a process that had its spec and duties | Only if the disk can lack the spec |
| A clock stayed wrong while most `Date` headers had any error of its sign. No rule on times applied meanwhile. | The allowance took 20,892 firings out of the required ones, and one seed needed it | Their error must not exceed the host's by more than a `Date` can hide. Limiting it to corrections by a step failed `most_dates_reject_a_correction`. |

### The two seeds that fire twice

Both are real repeats across two disks, and a signer without slashing protection would sign both duties.

| Seed, of 1,000 slots | What happens | Verdict |
|-|-|-|
| 101146, shrunk to `drawn/standby_has_a_fast_clock` | A standby's clock is 5 s fast. It fires a proposal that is due 3 s after the handover, and the primary fires it again. | Outside the assumption on clocks. The primary of a standby with a right clock must fire it. The rule reads the error at the handover, so a correction just before it is still reported. |
| 100799, shrunk to `first_upstream_reports_an_incorrect_root_beside_a_standby`, and fixed since | A standby attests from a set that an upstream has named by another root. The primary has the true set of that root, and attests again. | The repeat is the known limit of a set that the primary never has. **The wrong set is a fault of dutyd**, since three of the four upstreams have no fault. The plan still fails with 72 `wrong_definition`. |

`moved_from_downtime` is agreed: in one run a standby attested under the other root, in the other none ran, and P2 wins. It excuses 177 firings in 51 seeds. For 44 of them no upstream has served that root since the stop, but a stopped primary cannot exclude a revert. A mutant that fences one slot more fails 5 seeds.

### The additions of the second round

All nine are agreed, the one on `Date` headers in its narrower form.

| Allowance | Seeds that fail without it | Mutant |
|-|-|-|
| A head with another previous root opposes | 3 | Two survive the seeds and the core's scripts, also without the allowance: `holdsReplacedAncestor` disabled, and `extendsFinalMajority` without its majority. **Those rules lack a test.** |
| A provisional root that another upstream holds as final | 1 | A provisional root replaces a final one: 6 of 150 seeds |
| An unannounced return to an older head | 1 | No root is trusted afterwards: 2 of 150 seeds |
| The due time of the kept clock | 0 | A rejected wall clock never returns: 3 of 300 seeds |
| Most `Date` headers share the error | 1 | One `Date` rejects a correction; a rejection is final. Only the clock's own tests fail them. |
| The cursor leads after a fast clock | 1 | The lead is not limited to two epochs: one plan |
| A step during a standby; a start on a slow clock; an upgrade, which seeds do not draw | 0 | None. The first two need a clock beyond `max-drift`. |

### What a scheduler could do without

| Allowance | Seeds that fail without it | The rule of dutyd that forces it | Counterexample |
|-|-|-|-|
| `before_prefetch` | 24 of 1,000 | Fetches are spread over the first half of the epoch | A scheduler that fetches at the boundary |
| A repeat after a standby of one to two slots | 10, with 79 violations of P2 | A marker counts as old after two slots, because it is refreshed once per slot | Standbys of 13 and 18 s at 12 s slots repeat duties, although none is required after a downtime of over one slot. A scheduler could refresh its marker more often and fence them. |
| An exit at a start on a disk that cannot sync or be read | 38 | A start refuses such a data directory | A scheduler that waits for the disk. The time until its supervisor restarts dutyd counts as `operator_down`. |
| An exit beside another genesis, without a stored spec | 3 | That is a documented error of the configuration | A scheduler that waits for an upstream of its chain |
| A stop before a removal is stored fences every validator | 1 | The emptied marker names no validator | A marker that lists the removed ones |

The other exemptions from P2 have their pair of runs: a standby of up to one slot, and a set that the primary never has (4 seeds). Two allowances that have a pair were never needed: `interrupted` beside a slow sync, which covers 2,634 firings, and `fired_not_delivered`.

### Changes to other tests

| Change | Verdict |
|-|-|
| The lossy fleet bounds p99 by 3.75 s, where 0.1.0 bounded the maximum | Narrowed, and **still weaker than in 0.1.0**. It left 20 processes without any bound. The last must now have the current epoch in 4.5 s and the next in 6.75 s; it takes 4.0 and 4.6 s. |
| A plan that had begun to pass was deleted | Reverted: `drawn/new_store_beside_a_majority_with_a_wrong_spec` |
| The command's tests have 32 slots per epoch instead of 4 | Agreed for what they assert. They now avoid the last 500 ms of an epoch, in which the status had no root for its own epoch. |
| CI keeps the files of its real-time steps in memory | Agreed. A killed process loses no unsynced write on a disk either, and injected disk faults are unchanged. Those steps no longer show a real disk's latency. |
| CI's `chaos` has a reconnect storm of 50 subscribers instead of 1,000 | Agreed only because `ed986b8` had no storm. It followed a failure of the query limit on two processors, and CI does not check the larger storm. |
| A process with a stored spec runs on beside another chain | Agreed. Only proof may stop firing, and a wrong `network` is still refused. |
| A provisional clock waits 2 × `max-drift` for a `Date` | Agreed. A reboot's fence bars the duties of that time. |
| The stored head changes once per epoch; `late` at genesis while headers are refused; EINVAL on a tmpfs; streams without a goroutine; a wait for the `quorum` command's replay; fixed ports; the form of generated references; deleted figures of the report; renamed tests and mutants | Agreed. Each keeps its assertion, or follows deleted code. |
