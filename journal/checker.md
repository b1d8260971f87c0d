# What the checker may excuse

## Problem

A run with faults always has an operator that is dead, restarting, fenced or refetching. If dutyd's own `missed` reason decided what is excused, a defect could excuse itself. If every duty near a fault were excused, the run would check nothing.

Release 0.1.0 computed *outages* from the scenario, with allowances that had been measured on dutyd: a slot plus 8 s after an upstream's fault, four slots plus 5 s for a clock, and everything while one of two upstreams had any fault. A second oracle for seeds had its own, down to a predicate that restated the tie rule. Both passed while a second upstream on a fork made an operator fire the fork's duties, and a planted defect that disabled failover survived 200 seeds.

## Options

| Option | Result |
|-|-|
| Tighten the allowances one by one | Tried throughout 0.1.0 (the table near the end). Each followed the implementation, so none could find what it lacked, such as stored duty sets. |
| An oracle inside the simulation that reads the machine | Needs a second one for processes, and trusts the state that it judges |
| Evaluate the conditions at fixed ticks | Not built. Ticks of 50 ms are too coarse for a window of 167 ms and a limit of 100 ms, and 12 s slots would need 240 each. |
| **Define when a firing is required from ground truth, and evaluate it only where a term changes** | Chosen. One `Check` serves seeds, processes and library tests. It took 8% of the CPU time of 1,000 seeds, 0.16 ms per slot on a saturated host. |

The sweep in `settlement.go` is the only stateful part, because a set stays settled until something unsettles it. The other conditions are sets of intervals, subtracted from the window in turn. The first that leaves under 100 ms names the miss, so classes need no ranking.

## First results

The first version of `Check`, with seeds of 200 slots. The generator changed between the rows, and each row includes the checker's own errors of that time.

| Core | Run | Required | Avoidable loss |
|-|-|-|-|
| 0.1.0 | `demo` | 174,746 | 444, all after its one restart |
| 0.1.0 | `fallback` | 67,442 | 3,194: 1,560 missed, 1,634 under a wrong root |
| 0.1.0 | `restarts` | 70,760 | 21,910, all after restarts |
| 0.1.0 | 1,000 seeds | 4,188,060 | 124,133 |
| Rewritten, without stored sets | 400 seeds | 1,522,221 | 9,922 |
| Rewritten, with stored sets and locks | 400 seeds | 1,518,720 | 502 |

## Results at `52e7e86`

Seeds 1 to 1,000, of 200 slots: 3,887,945 required firings of 4,795,486 fired, and an avoidable loss of 44 (40 `missed`, 4 `wrong_root`, 0 `late`), or 11 per million. Seven seeds fail: 211, 448, 466, 632, 752, 799 and 995. None fires twice. Eighteen failed at `ed986b8`; the scheduler, the generator and the checker have all changed since.

| Other misses | Count | Other misses | Count |
|-|-|-|-|
| `unsettled_upstream_fault` | 241,135 | `unsettled_after_start` | 11,670 |
| `operator_down` | 152,484 | `validator_unlisted` | 4,104 |
| `no_window` | 130,604 | `moved_after_lock` | 3,567 |
| `disk_fault` | 76,100 | `before_prefetch` | 3,546 |
| `operator_paused` | 40,027 | `moved_attestation` | 3,327 |
| `history_unknown` | 30,204 | `chain_unknown` | 2,562 |
| `clock_fault` | 18,519 | `moved_from_downtime` | 133 |
| `unsettled_after_reorg` | 16,227 | `interrupted` | 95 |
| `unsettled_no_lookahead` | 13,947 | `already_recorded` | 14 |

The checker's own corrections matter as much as the scheduler's: on the same 2,000 histories, [the second round of allowances](checker-allowances.md) took the loss from 1,555 to 31, while the required firings rose from 7,694,368 to 7,721,088.

## Exemptions

An exemption beyond the three conditions needs two runs that no operator can tell apart, in one of which firing is wrong or impossible.

| Exemption | One run | The other |
|-|-|-|
| `interrupted` | After a start, a firing waits 1 s for a probe and is no loss | The same, until a kill at 300 ms or a sync that outlasts the window |
| `chain_unknown` | At a first start this chain's only answering node is right | The only answering node, or most nodes, are on another chain |
| Wrong time sources | Most sources are 400 ms fast, and the wall clock is right | The sources are right, and the wall clock is 400 ms slow |
| An added validator has no lock | Nobody served it while it was not listed | A peer attested for it under another root |
| A stop before a removal is stored | The removed validator stays away | A peer served it, and it is listed again |
| A standby of up to two slots | The primary was restarted | A standby fired what was due. **The primary fires it again.** |
| An attestation that moves after a standby, whose root the primary never had settled | No standby ran | It attested in an earlier slot, under that root. **The primary attests again.** |
| `moved_from_downtime` | No standby ran | It attested under the other root |
| A restore under `--trust-store` without a marker | The disk is intact after a reboot | It is an old copy |
| `moved_after_lock` behind a balancer | One backend gives the root and the checkpoint | The root comes from a backend on a fork. A checkpoint names no dependent root. |
| A misnamed root opposes until an event names the head | Responses name the previous epoch's root | The node is on a fork with that root |
| A supporter lags until its event or probe can have arrived | Frozen nodes have just caught up | They are still frozen, and the fork has moved on |
| A lease after a pause lasts one slot longer | An event waited in the socket | It was sent at the end of its slot |
| `not_assigned` before a deposit | The only node is behind the deposit | The validator does not exist |
| Time sources at a restart | The old process waits for the aligned due time | The new one has only the plain window, which has ended |

Two classes are no such pairs. They follow from choices of the design that protect upstreams, so they are published and not counted as avoidable:

- `before_prefetch`. The next epoch is fetched at a random time in the first half of the current one. If every upstream fails from slot 4 of epoch e until into e+1, a scheduler that fetched at the boundary has e+1, and most that spread their fetches do not. It cost 5,591 firings beside 4.6 million required ones in 1,200 seeds.
- A start at which every upstream has another genesis than the configured network exits, unless it has a stored spec. That is a documented error, so the process counts as down.

## Wrong guesses

| Guess | What showed it | Now |
|-|-|-|
| Adjacent runs of a primary and a standby can be one interval | A standby's first millisecond was `unresolved_without_cause` | A start always interrupts |
| An `unconfirmed` record takes the outcome of a later listing | We blamed the store for reading a firing back as missed. The later listing was of another disk. | Only a durable or voided record replaces it |
| `--trust-store` lifts both parts of the fence | Seven seeds in 400 | Only the attestations' part |
| Any healthy stream has told the process of a reorg | An upstream that never held the root has nothing to tell | Only one that left it |
| A head before the boundary never opposes a final root | A fork announces such a head by `chain_reorg` | Only a node that is merely behind |
| An upstream with another slot duration has no vote | Its blocks are this chain's, and a connected operator never asks again | It can oppose and confirm, and does not support |
| `unconfirmed` after `fired` in one stream is a second firing | 64 of 400 seeds, with a commit lead. The new process cannot know what was delivered. | Allowed; `missed` after `fired` is a new rule |

## Size

The checker grew from 2,500 to 4,000 lines, while the oracle of the simulation went. The history's column codec (340 lines) could be `encoding/gob`. In one run of each, side by side, that doubled both the files and the check: `soak` took 55 MiB and 49 s instead of 26 MiB and 27 s, and `bifrost-10x` 49 MiB and 25 s instead of 21 MiB and 13 s. So the columns stay.

A later pass took the checker, history and report from 5,797 to about 4,880 lines, with about 200 lines of new rules. Checking the same stored histories before and after each step showed that the refactorings changed no total.

| Change | Lines | Cost |
|-|-|-|
| One reflective column codec instead of a layout per record | -255 | 40 s of `soak` take 578 kB instead of 528 |
| Templates draw the plots in percentages, and the summary | -374, with the next row | The firing plot shows the first 40 operators, not groups |
| No fleet resolve times, request rates per epoch, absolute quorum lag, spread, lag plot per slot, operator sample or `_after_restart` classes | About -200 in the checker | Nothing read them |
| One search for heads, roots, upstream states, runs and clock segments; rules and classes named where they are checked | About -280 | |

One zstd frame per block would replace the block's checksum. The synthetic benchmark showed no cost, because it writes many slots per block, but a real run's history doubled, to 1,023 kB.

The check takes about 0.24 ms per simulated slot, 7% of a run of 1,000 slots. Bounding two scans that grew with the run, and dropping the 1,000-point curves, changed 5.7 to 6.2 CPU-seconds for 24 seeds to 5.7, which is within the noise. The profile is flat; its largest part is the sweep, with 29%. Starting the sweep of a prefetched set later changed the totals, and was dropped.

## Corrections of the first design

| First version | Evidence | Now |
|-|-|-|
| A start may take two fetch allowances: 7 s in `demo` | In chaos seed 1 most restarted operators fired again after 0.4 to 1.8 s | 4.45 s |
| A full or stalled disk excuses the rest of the window, on the guess that a failed write is not retried | The state machine retries every 100 ms | The fault plus 100 ms |
| Recovery from a large clock step needs 7.5 contiguous seconds with a healthy upstream majority, and a miss is attributed to the oldest outage | The report gave a 1.9 s step 23 s to full firing, because later misses were charged to it | Two slots with one healthy upstream, then a fetch. Certain causes and recent faults rank first. |
| Any overlapping pause excuses an event's status | The mutant that never flags a late slot survived | Only a pause that can have started after the status was computed |
| After a clock step the window is that of the new clock error | Chaos seeds 9, 12, 15 and 18 reported `not_fired`. In seeds 9 and 12 the stored clock readings showed forward steps of 412 and 684 ms over the 167 ms aggregation window. We exempted that, on the wrong guess that no scheduler could fire there. The clock then learned to keep its `latest` bound across a step, and the same seeds fired. | The exemption is removed. The later of the two deadlines applies. |
| One upstream of three on a minority fork is no cause for `unresolved` | Chaos seed 14: 83 violations, starting 2 ms after the fork. A root that a voter abandons must be unverified. | One fetch allowance from the fork's start |
| With time sources, payload attestations have a window in 2 s slots | 112 `not_fired` violations for a type that dutyd had disabled, and logged, because of its configuration | `no_window` follows from the offset and `max-drift` alone |
| Attestations that a reorg moves into the past are exempt duties | 4,341 of the demo's 59,780 duties, plotted in slots before the reorg | A separate count, since they were never due |

The rule `unresolved_without_cause` is stricter than P3's wording, which a node satisfies by always answering `unresolved`. It found that a rejoining upstream made healthy nodes answer `unresolved` for up to 2 s. We treated that as a defect of the state machine and kept an upstream's recovery allowance at one slot. `wrong_definition` found another chain's sync committee being fired after an upstream changed chains between the genesis request and the opening of its stream (chaos seed 10).

After a 91 s pause under query load, 14 queries sent after SIGCONT all returned 215 ms after it. The likely cause, not confirmed, is the connections of timed-out queries ahead of them in the accept queue. We added no allowance for that: it is `query_slow`.

Two other mutants failed on the first run for reasons in the mutant. One blocked `QueryDuty` only, while the test calls `QueryDuties`; it now blocks both. One left a lagging subscriber waiting forever, which hung the test instead of failing it; it now closes the subscription, and the silent variant runs on real processes.

## Races in the mutation tests

The mutant that installs a response for an orphaned root survived 2 of 8 runs on real processes. It now fails a virtual-time test whose only upstream serves the old branch. A review of the other mutants found these margins:

| Mutant or control | Margin | Now |
|-|-|-|
| Early wake-up | An event had to arrive within 2 ms | Virtual time only. A mutant that is 500 ms early covers `slot_early`. |
| Stored records ignored; wiped store not fenced | A restart within 700 ms | 1.5 s |
| Late slot not flagged | SIGSTOP within 200 ms | 1 s |
| Deadline ignores the clock error | SIGCONT within 300 ms | 400 ms, in two slots |
| Every control | An aggregation's sync within 167 ms | 833 ms, with 4 s slots |

The first scenarios with 4 s slots failed in three ways, in three concurrent runs:

- The lagging subscriber's mutant survived 3 of 3, probably because the one subscriber reconnected to a paused operator. There are now eight.
- The reorg control had `unresolved_without_cause` in 3 of 3. A probe that the one upstream on the old branch answers contests the new root again. Virtual time shows the same with 2 s slots, where it ended 130 ms before the allowance did. P3 permits the answer, and the probe could be a real revert, so the state machine is unchanged. No mutant needs that fault any more, and it was removed from the scenario. The checker still reports the case.
- The restart control had `stored_not_delivered` in 2 of 3. The disk became full at a proposal's due time. From the code, the record was synced and its marker and outcome writes failed, so the store lists as `unconfirmed` what subscribers received as `missed`. The fault now starts between due times. The checker still reports the case.

## Memory and time

Store listings arrive at the end of a run and a stalled subscriber delivers minutes late, so no single pass in time order can discard old state. No identity spans two epochs, so the checker rereads the files once per batch of epochs instead.

A synthetic one-hour history with 40,000 validators, on a busy 32-core AMD EPYC:

| Version | Total | Definitions | Quorums | Identities | Reading |
|-|-|-|-|-|-|
| Maps per epoch keyed by (slot, validator); a digest per observation | 52 s | 17.4 s | 14.8 s | 9.1 s | 10.1 s |
| Maps per slot; a digest per duty; 64-bit identity keys | 25 s | 4.3 s | 5.7 s | 3.9 s | 10.1 s |

Each of the three changes affects one column. Rereading costs 5.9 s of the 25 s, which is the price of bounded memory without temporary files.

## Scenarios at 0.2.0

At `7d1eea2`, on 8 cores. No run had avoidable loss. Two seeds of `chaos` had five queries of up to 58 ms, and the other runs no violation.

| Scenario | Seeds | Required firings | Duties without a quorum although three processes ran |
|-|-|-|-|
| `demo` | 1 to 3 | 182,318-183,405 | 0 |
| `fallback` | 1 to 3 | 66,682-66,909 | 1,332 and 1,352 in the first two |
| `restarts` | 1 to 3 | 70,760 | 0 in the first two |
| `chaos` | 1 to 20 | 130,148-268,310 | 3,876-26,868 |
