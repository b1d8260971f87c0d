# Views and the vote

## Problem

Release 0.1.0 decided on roots with rules that had each been added for one counterexample
([votes-and-leases.md](votes-and-leases.md)). Under [drawn faults](one-plan-for-seeds.md) it lost 179,438 of 3,938,150
required firings, and most of that through its own defences: a tie went to the root that changed last, so a fallback on a
fork won; a node that restarted behind replaced a final root; a brief `is_syncing` took a healthy node's vote.

## Design

The logic was replaced whole by `chainview`, `quorum`, `identity`, `schedule` and `dispatch`
([architecture](../docs/architecture.md)). The vote's rules had been compared beforehand in a model without clock error,
pauses or disconnects, where "the first URL with a lease" left 6,618 avoidable losses in 506,340 duties, ranking by head
alone 8,992, and these rules none. This entry records what the model had left out.

| Question | Options | Choice |
|-|-|-|
| Proof of the chain for data that names no root | Routine identity requests; a rule per kind of data, as before; one queue of held inputs | The queue. A known block is a proof, so a steady epoch needs 0.8 genesis requests. |
| Roots of a block that no event has named | Always a one-index duty request; derive them from a known parent | Derive. The request is expensive on most servers, and cannot be paired with the header. |
| The previous epoch, whose boundary is no longer probed | Rekey it when both roots are verified, as before; link the roots through a head event | The event. Without one the answer is `unverified`, where it had been `pruned`. |
| v1 proposers without any event | Never fire; key them by two verified roots | Key them, and require both roots to stay in use. See the limits. |
| A start at which every upstream has another genesis | Fire the stored duties and report; exit | Exit, as 0.1.0 does. It is almost always a wrong `data-dir`. |

## Wrong guesses

Each was found by seeds, by the [scripts](core-test-scripts.md) or by a review.

| First version | Counterexample | Now |
|-|-|-|
| An event's date, the end of its slot, also orders it against other evidence. | A late block arrives after `latest` has passed the slot's end, so the probe before it counted as newer. | Events are in order among themselves. One is outdated only if a probe has moved the head past it. |
| A view is stalled 1 s after another has passed it. | A healthy first upstream without a stream is always stalled, and loses the tie to a fork. | It is probed after 0.5 s. |
| An optimistic view that leaves the root is always pending. | With one upstream that flags every block, the orphan fired after the wait of 1 s. | If all views are suspect, the old root loses either way, so the vote goes ahead. |
| A header serves one-index requests for a whole lease. | The node restarts behind in between, and its old head becomes a final root. | It serves only the requests that follow it. |
| A view's rank uses its newest header. | A node returns from an orphan, and its old lease wins with the new head. | The rank uses the head that has shown the root. |
| Every failed probe ends a pending vote. | One 429 lets a fork win. | A 429 does not. |
| A root is protected as final once a supporter has passed the boundary. | At a start the fork answers first, and the majority's provisional root can then never replace it. | Only once the awaited views cannot outvote it. |
| A pending view always counts as being at the current slot. | After 8 empty slots the fallback's late probe demoted the first upstream once per lease. | Not if its lease on the same root has only run out. |
| The boundaries are voted on separately. | A node restarts two epochs behind, and its old head becomes the next boundary's root. | A view has no vote on a boundary while it holds a losing root of the one before. |
| The sync status, which names no block, is a new head. | Without the header endpoint, a frozen upstream never counted as stalled. | The same slot is no move. |
| A known block never counts as a final root in a probe, since a backend that is behind names its head. | With silent streams, the canonical root could never replace that of a reverted reorg. | It counts if it is in the last slot before the boundary. |
| A chain's proof is requested until the upstream matches. | While the spec request was rejected, genesis was requested in a loop. | It is requested until its own time is late enough. |

## What 12,000 seeds added

About 2% of seeds failed. Shrinking 110 of them gave a few causes, each with a script that fails without its change.

| Cause | Change |
|-|-|
| With no stream and a node two epochs behind, a first start read one header and never another: 1,740 losses in one seed. | Probes go on until a clock is in use. |
| A probe's header and its duty request straddle a restart, or reach two backends, and an old head counts as a final root. | Two probes in a row must name a root that replaces a final one. |
| A backend that catches up, or a buffering proxy, delivers an old `chain_reorg`. It was measured from the probe's newer head and dated now. | Its reach is measured from its own old head, and it only ends leases if a probe has overtaken it. |
| Without the header endpoint, a fork's block in the same slot made a healthy view count as stalled. | Heads without a block are equal only if the roots are. |
| v1 proposers were keyed by two roots of different heads. | Not if the earlier root is provisional, or either has had another partner. |
| One of four upstreams named the previous boundary's root, and a reorg that emptied the epoch made the name match. | Such a set is dropped, as predicted proposers already were. |
| A frozen first upstream won a provisional root while the second had answered only for the previous boundary. | A view counts as ahead by either boundary. A script for an untested rule found this. |
| An answer from a frozen backend restarted the probe at its header, so each attempt needed two right answers. | Only the duty request is repeated. Before Fulu, an epoch's first proposal is lost in 1 of 30 runs instead of 8. |
| The rule for v1 refused the refetch after a silent reorg of the later root. | A set outlives that root once an event has confirmed the pair. |

The second to fifth together took 6,000 other seeds from 124 failures to 108. Their gains were not measured one by one.

The second probe took four attempts. Keeping the new root provisional let an orphan's descendant fire, because the other
boundary's request held up the next header. Counting the view as pending in the vote needed a state in two packages, and failed
six scripts. Treating the first answer like any contradicting response did not restart the probe of a view without a lease.
Ending the leases explicitly does, in six lines. With it in place, dropping the rule that a known block is no final root raised the
failures to 126, so that stays. The second probe has a price: after a restart across a reorg, late in a 2 s slot, an orphaned
proposal fires at the end of its window in 7 of 30 runs instead of 3. Refusing finality for one lease after any head before the boundary had fixed one seed of nine.

## Size

The goal was less code, and it was missed. The upstream logic had about 3,000 lines in one type with 178 methods. It now
has about 4,000 in five packages and the machine, of which the stored start, the justification for the epoch lock, the
reload of upstreams and the warnings are new.

## Limits that seeds still show

The plans named `balancer_*` in `internal/sim/deterministic/testdata/limits` reproduce the second with `seeds run`. Any change of
timing changes which backend answers, so such a plan can stop failing while its fault remains.

- A balancer can answer the headers of two probes in a row from a current backend, and their duty requests from one that is
  behind. If no event has named the head, that backend's head then counts as a final root.
- A balancer whose backends are on different branches can answer the two requests of one probe from both. Without an event, a v1
  proposer set can then carry the other branch's R(e−1), and the PTC set of the fork epoch can come from a frozen backend. About 2% of
  seeds of 1,000 slots show it. Waiting for an event was built and run on some 1,000 such seeds: none had a wrong definition, but 86 lost
  required firings, because a v1 node behind a proxy that buffers its stream then has no proposals after a start. It was not kept.
- If the first upstream names the previous boundary's root around reorgs, wrong duties can fire although three others have no fault.
- A buffered stream's old head event cannot be told from a new one if its slot is still open.
- After a silent return from a fork to an older provisional head, nothing fires until the next block.
- If the canonical majority has no block for a whole epoch, a dense fork wins the next boundary.
