# A balancer's backend that was behind supplied the root

- **Found by** a model that ran the vote's balancer cases with 40 seeds instead of one.
- **Symptom:** The only upstream was a balancer whose stream and every second request reached a frozen backend. Its head became a root in 27 of 160 runs: wrong answers after Fulu, and wrong proposals before. A backend that lagged or caught up did so in most runs.
- **Cause:** Each rule passed by chance, and a probe repeats it every lease.

| Rule | Chance | Now |
|-|-|-|
| A doubtful root had to persist for a lease. | With backoff that was 7 responses at 2 s slots, and 2 if the view had a lease meanwhile. | Also 20 responses in a row. A doubted request is sent four times at once. |
| Two probes replaced a final root. | 1 in 4 | 5 responses in a row, and 20 if the upstream has contradicted itself in the last epoch |
| Any root before the boundary was provisional. | 1 in 2 | It must be the header's block, and no probe may have shown a higher head since the last reorg. A later header before the boundary suspends it. |
| A suspected old head was adopted if no final root was in use. | 1 in 2 | Not if the upstream has had a later block before the boundary. |
| A response that named the root in use was never compared with its header. | 1 in 2 | If another upstream's event gives that block another root, or if the header would end the lag of a losing root, it needs the same number of responses. |

- **Result:** 2 of the 160 runs remain. In one, before Fulu, every probe since the freeze had reached the frozen backend, which is the input of a sole frozen upstream. The other, after Fulu, is not traced. With a healthy second upstream and a reorg, 27 of 48 runs fired an orphan before the last rule, and none does now.
- **Failed attempts:** At first a root that was leased as provisional also needed 20 responses, and got one per lease. In seed 7300183 an empty epoch's root became final after 7 slots. It now needs them only after a contradiction, and is then probed in rounds until it has them. With one response per header, that had taken up to three slots (`drawn/root_of_an_empty_epoch_without_events`).
- **Cost:** A reorg that no event announces needs one more round of four requests, and five rounds within an epoch of a contradiction. A balancer on two heads gets up to four times the one-index requests.
- **Test:** In `internal/core/testdata/contradictions.txt`, the scripts from `candidate_root_that_a_header_shows_as_an_old_head_blocks_nothing` to `root_of_a_frozen_backend_is_not_paired_with_a_header_of_a_new_branch`, `orphan_of_a_frozen_backend_does_not_win_with_a_header_that_no_event_has_reported` and `later_header_before_the_boundary_blocks_a_provisional_root`.

## What remains (`lagging-backend-names-a-first-root`)

Without events, a boundary's first root is taken from one response. If the header came from a current backend and the duties from one that is behind
and still moves, its head is an unknown root like any other. Before Fulu the epoch's proposals are then wrong: in 11 or 12 of 12 runs with a backend
that lags by 28 slots. After Fulu, later probes have an epoch to correct it.

Requiring agreeing responses there too was rejected on paper. Two backends never agree, so the boundary would get no root at all, and after Fulu
the next epoch's attestations would be lost although they are right now. Nothing in the responses says which backend has answered.
