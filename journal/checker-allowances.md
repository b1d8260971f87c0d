# Review of the checker's allowances

## Problem

Zero avoidable loss means little if the checker excuses what dutyd happens to lose. A reviewer who had written neither listed each allowance, and asked whether a scheduler with the same observations could do without it.

## Method

Two experiments, both with `go build -overlay`. A *mutant* plants a defect that acts only inside one allowance, and runs seeds 1 to 100. An *ablation* removes one allowance and runs the unmodified dutyd: if nothing fails, even dutyd does without it.

## Verdict

Six allowances hid planted defects or were wider than their reason, and three more were unnecessary. They are narrowed or removed. **Five that a scheduler could do without remain**, because they are choices of the design; they are listed below with their cost.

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

### Remaining, although a scheduler could do without them

| Allowance | What would remove it | Evidence |
|-|-|-|
| `before_prefetch`: S starts in the middle of the epoch, and for the first payload committees at the attestation offset | Fetching at the boundary, which concentrates a fleet's requests | It restates dutyd's fetch times. A mutant that always fetches at half the epoch survives, with 318 such misses instead of 166. 1,000 seeds have 3,794, beside 3.9 million required firings. |
| A stop before a removal is stored fences every validator | Recording the removed validators outside the disk that has stalled, as release 0.1.0 did | It restates the emptied marker. Its ablation changed no result in 200 seeds. |
| A firing may be 1.1 s late although nothing is pending | A limit that applies only while a vote is pending | A mutant that waits 1 s beside a failed fallback survives. Only the excess lag shows it, and no seed limits that. |
| With several upstreams, nothing is required for S after a reorg, and the old root may be served while one of them holds it | S is an upper bound; dutyd follows within a round trip | A mutant that keeps a held root for up to two slots survives the seeds. The core's scripts catch it. |

The last is the widest in volume: in 1,000 seeds, 19% of the firings that happened were not required, and `unsettled_upstream_fault` holds 242,618 misses. Tests of single rules have to cover that region.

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

### Necessary, but wider than their reason

No mutant was tried for these.

- Once most time sources have been wrong, their error is allowed for the rest of the run, and a lost source allows the whole run's rate error. A bound needs a longest poll interval, which the definition lacks.
- An upstream that fails any one endpoint is no supporter, and a rate limit disqualifies it below five requests per operator and request bound. Five is the size of dutyd's start. Its ablation changed nothing in 200 seeds.
- A disk with any injected latency, even 5 ms, never counts as having stored a set or a lock.
