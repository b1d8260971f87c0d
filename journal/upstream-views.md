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

Tried and dropped: a root that a probe shows counts as final only in a second probe. It fixed one of four seeds in which a
balancer has a backend that is behind, and let an orphan's descendant fire during the second round trip. Nor does it pay to
refuse finality for one lease after any head before the boundary: that fixed one of nine.

## Size

The goal was less code, and it was missed. The upstream logic had about 3,000 lines in one type with 178 methods. It now
has about 4,000 in five packages and the machine, of which the stored start, the justification for the epoch lock, the
reload of upstreams and the warnings are new.

## Limits that seeds still show

The plans in `internal/sim/deterministic/testdata/limits` reproduce them with `seeds run`.

- A balancer can answer a probe's header from a current backend and its duty request from one that is behind. If no event has
  named the head, that backend's head then counts as a final root.
- A balancer whose backends are on different branches can answer the two requests of one probe from both. A v1 proposer set
  can then carry the other branch's R(e−1), and the PTC set of the fork epoch can come from a frozen backend.
- Two of three upstreams that stand still on an orphaned final root keep the vote, also while they refuse duty requests.
- A buffered stream delivers an old `chain_reorg` as if it were new.
- A store that is created while most upstreams report a wrong slot length stays bound to it.
- After a silent return from a fork to an older provisional head, nothing fires until the next block.
- If the canonical majority has no block for a whole epoch, a dense fork wins the next boundary.
- Without a stream, a probe's header and its duty request can straddle an instant restart behind. The old head then counts as a
  final root, and proposals of the wrong set fire until the node has caught up.
- A clock that is less than two epochs fast at a reboot looks like an old head, so it moves the cursor. Once it is corrected,
  nothing is published until the true time reaches that cursor.

Tried for the straddled probe: a second probe before an unknown block replaces a final root. It fixes that plan but not the
balancer's, delays every silent reorg by two round trips, and fails three scripts of paired roots. It was not kept.
