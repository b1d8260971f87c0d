# Wrong answers that no scheduler could avoid

Each entry names a known issue or a seed with a wrong firing or answer, one input, and two situations that give it. The scheduler must act in the same way in
both, so it is wrong in B if it does what A requires. The last line says which rule makes A win. A model wrote this page, and
another has [reviewed](review-of-limits.md) it. No person has.

The rules are the three [outcomes](../docs/beacon-nodes.md#several-beacon-nodes), and "known duties fire through an outage". Where none decides, the
scheduler must use neither root, so such a case is a bug and is not listed here. `a287` is the block of branch a in slot 287, and epoch 10 depends on R(9).

## `incorrect-root-without-headers`; seeds 10320 and 9801169

- **Input:** A start without a stored root of either boundary, before any head event. No upstream that answers serves a header by root. The head is in slot 340, and the
  attester responses of epochs 10 and 11 name two unknown roots, x and y.
- **A:** The upstream is healthy, x is R(9) and y is R(10). Epoch 10's duties must fire under x.
- **B:** It names each root an epoch early: x is R(8) and y is R(9). The rows are right, but they are not those of x.
- **Decided by** outcome 2. A root is opaque, and every other response is shifted in the same way. The next head event ends B, but A cannot wait for it:
  a slot may be empty, and an upstream without headers must work no worse than in 0.3.0.

## `fork-beside-empty-slots`

- **Input:** Two upstreams. The first stays at a340, and the second moves to b340, then to b341 and on to b348.
- **A:** The first has frozen, and b is canonical. From slot 348 on, duties must fire under b287.
- **B:** The first is healthy in 8 empty slots, and b is a fork.
- **Decided by** outcome 2, "8 slots behind". Outcome 1 asks for the opposite in B, so the two conflict, and the limit of 8 slots is their border.

## `frozen-majority-keeps-an-orphan`

- **Input:** Three upstreams at a340. Two stay there and serve duties, and the third moves to b340, b341 and on. None had a child of a340.
- **A:** The two are healthy in empty slots, and b is a fork. Duties must fire under a287.
- **B:** The two have frozen, and b is canonical.
- **Decided by** outcome 3.

## `fork-wins-beside-impaired-upstreams`

- **Input:** Two upstreams, on a and on b. The first refuses every request from slot 342 on, and the second goes on importing b.
- **A:** The first was on a fork and is down. Duties must fire under b287.
- **B:** The first was healthy, and b is a fork.
- **Decided by** outcome 2.

## `balancers-outvote-a-healthy-upstream`

- **Input:** Three upstreams without events or headers by root. All show the head a343. Two name b287 in every duty response, and one names a287.
- **A:** The head descends from b287, and the one upstream takes its duties from a stale backend. Duties must fire under b287.
- **B:** The head descends from a287, and the two take their duties from a backend on an orphan.
- **Decided by** outcome 3, or for the first of two by outcome 1.
- **Not covered:** a balancer that alternates between its backends does contradict itself. Where that is not seen within a lease, further requests could
  show it, so that part of the issue is a bug. The plan `first_balancer_has_a_backend_on_an_optimistic_fork` has it.

## `misrouted-sync-response`

- **Input:** Two upstreams with the same genesis, heads and roots. The first answers every sync request with committee x, and the second with y. Neither names a root.
- **A:** The first is healthy. The duties of x must fire.
- **B:** The first's sync requests reach another chain.
- **Decided by** outcome 1.

## `reorg-unsaved-at-a-stop`

- **Input:** The store holds a set under a287, and no upstream answers.
- **A:** Nothing has happened since it was saved. Its duties must fire.
- **B:** The previous process saw a reorg, and died before it could save that.
- **Decided by** the rule on outages.

## `short-pause-delays-a-reorg`

- **Input:** A query arrives, and then a `chain_reorg`. No step is 500 ms overdue.
- **A:** The reorg follows the query, which must be answered within 50 ms from the set in use.
- **B:** The event had waited in the socket during a pause.
- **Decided by** the third promise. A network delay of the same length gives the same input.

## `first-start-binds-a-wrong-chain`

- **Input:** No `--network`. The store was filled from chain x, and the upstream now serves chain a.
- **A:** The URL has become wrong. Nothing of a may fire.
- **B:** The URL was wrong at first, and has been corrected.
- **Decided by** "never wrong" before "never silent". In the first run, outcome 2 required the duties of x.

## `first-upstream-misses-a-fork`

- **Input:** Two upstreams. Only the second's spec has Gloas at epoch 11, and only the second has blocks from slot 352 on.
- **A:** The fork was postponed, and the first is healthy in empty slots. The old offsets apply.
- **B:** The first has missed the fork.
- **Decided by** outcome 1, until the first is 8 slots behind.
- **With shorter slots,** B fires late. Firing only inside the slot of both schedules would prevent that. But from 12 s to 10 s the two windows of an aggregation no longer
  overlap in the fork's second slot, and those of any duty from its sixth, so A would lose the duties that outcome 1 requires.

## `downtime-across-an-unknown-slot-duration`

- **Input:** A store with a spec of 12 s slots and the sets of the current slot. The downtime was 4 minutes, and no upstream answers.
- **A:** No fork was scheduled. The stored duties must fire, because a resolved set stays required through an outage.
- **B:** The upstreams were upgraded in the downtime, and slots have lasted 10 s since. The stored duties are late.
- **Decided by** the rule on outages. An upstream that answers late gives the same input until its spec arrives. Stored sets end with the next sync period, so B needs a fork that
  is announced under 55 hours ahead on mainnet. No other model has checked this pair, apart from [one sentence](review-of-limits.md#changed-tests).

## Pairs that the review rejected

These are open bugs.

| Issue or seed | The pair | What is right in both |
|-|-|-|
| `empty-committee-after-few-seats` | A list without a seat; a server that lacks the committee until its head is in that epoch | `unresolved` until then. That costs each small list a request per epoch, and the checker needs that cause of an unresolved answer. |
| `final-root-outlives-an-unseen-reorg` | A restart behind; a reorg, both without headers by root | Neither root. Such an upstream would then lose duties after a restart behind that it keeps in 0.3.0. |
| 10041 | A slot duration that is too short; a halted young chain | Outcome 2 decides for the halt. |
| 10587 | The first of two is 30 slots ahead on another branch and fails: the second is frozen on an orphan; the first was a fork | Outcome 2 decides for the second's root. |
