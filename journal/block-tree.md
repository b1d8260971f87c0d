# The block tree, and responses without their own root

## Problem

Roots are opaque, so release 0.3.0 linked them by repeating requests, and believed any root that an upstream named. Under a checker without an
exemption for incorrect roots, that was the largest kind of wrong definition: about one seed of 1,000 slots in ten.

## What was built

| Input | Rule | Where no upstream serves headers by root |
|-|-|-|
| A response names R(b) | Its slot must precede b. If it makes epoch b−1 empty, a later head's ancestry must agree. One header covers both roots of a probe. | The upstream's own events, or nothing |
| A head event | If it contradicts earlier events, the root in use or a response, the headers of its two roots decide. A refuted stream only starts probes. | The upstream's last responses for both boundaries |
| v1 proposers, the previous epoch's queries | Keyed by the named block's ancestry | The branch check of 0.3.0 |
| Proposers under the root of an empty epoch | A later header must show the same head | The same, by the sync status |
| The justified block | It must descend from the root in use | An event with another first block refutes it |
| An omitted validator | Looked up again in the state of the head or its parent, by the state's root | 8 requests for the head |
| A committee without rows | Needs a head beyond its fork, and another upstream's answer or 3 s | The same |
| An epoch's last block inside a probe | Its header becomes the head | Another probe |

The branch check and `ReplaceDependentRoot` could not be deleted. Without the check, a v1 upstream that has neither a stream nor headers by root
would get no proposers, and the fork epoch's payload committee can name an ancestor of its root, which no header binds. So the core has grown.

## Figures

The commit that tests named roots, keys v1 proposers by ancestry and rejects empty committees, against its parent, under one checker.
The seeds have 200 slots, start at 50000001, and were not used for debugging. Its three parts were not measured apart, nor were the later fixes.

| 280 seeds | Before | After |
|-|-|-|
| With a wrong firing or answer | 28 | 2 |
| Failing | 40 | 7 |
| Canonical firings | 1,331,564 | 1,335,030 |
| Firings under another root | 37,354 | 36,987 |
| Stale answers | 54,850 | 53,638 |
| Firings before and after their slot | 1,371 and 44 | 1,388 and 44 |
| Requests | 1,724,307 | 1,663,817 |

With all fixes, 192 seeds of 1,000 slots from 9801150 had 21 failures of any part of the node. Seven had a wrong firing or answer: three by
incorrect roots (see Open), and four stale answers that are not traced.

| Fleet start at full capacity, three seeds | p99 until resolved | Requests per process |
|-|-|-|
| With the checkpoint's header only | 12.55 to 12.85 s | 47.1 to 48.0 |
| And one header per upstream's first probe | 13.20 to 13.35 s | 46.6 to 46.8 |
| The same, without waiting for that header | 13.10 to 13.40 s | 45.4 to 46.2 |
| The lock's requests wait for a lease after status 429 (chosen) | 12.40 to 13.05 s | 42.8 to 44.1 |

The wrong guess was that the wait cost the time. It was the one served request in about 26.

A sole balancer whose streaming backend freezes, before Fulu at 2 s slots, lost 1.8 firings per run before, 8.5 with the first version of the
test of roots, and 0.6 once a known old head was left to the vote (14, 14 and 10 seeds).

## Costs on a healthy node

- A start without known roots reads one or two headers, and a checkpoint that no event has named one.
- A v1 upstream at such a start takes one request per block of the previous epoch, in turn, unless a head event comes first. Seed 97 of 200 slots fired a proposal 2.4 s late for that.
  Headers by slot could be fetched together; that request does not exist yet.
- From Gloas on, a list without a payload committee seat asks a second upstream once per epoch. Asking the upstreams in turn would cost nothing, but loses an epoch.
- An omission costs 1 or 2 requests instead of 8. Prysm has no state by root before its block has a child, so it takes up to 4.

## What failed

- **Refuting every root that a later head lacks.** A frozen backend can answer that head, so the current backend's root was refuted, and a rival of a real
  reorg was removed (seed 7600185). Only R(b−1) of that head is refuted now.
- **Walking for every claim after a refuted one.** It had the same effect, and was removed.
- **Accepting every root that is neither root of the later head.** The upstream can leave a fork in between (seed 9801064). Only a known root of a probe passes now.
- **A fast path for known roots.** The stored R(b−1) is known, so it passed as R(b) after a restart (seed 9800287).
- **Dating an empty committee by the head at its arrival.** The epoch's first block overtook it (seed 9800233).
- **Fetching only the added validators' payload committee.** An empty part looks right, so the whole list is fetched (seed 93).
- **A state named by its slot** was rejected on paper: some servers advance a frozen head through empty slots.

## Open

- `incorrect-root-without-headers`: incorrect roots from upstreams that all lack headers by root, at a start or without events. One upstream's responses then equal those of a chain that has those roots
  (seed 297 of 200 slots). The two situations are: the upstream names R(b−2) and R(b−1) for the boundaries b−1 and b; or those blocks are the true R(b−1) and R(b).
  Seeds 9800467 and 9801169 of 1,000 slots, and 9800888 and 9800925 of 500, fail beside upstreams without that route, and are not traced to their ends.
- The same while the only upstream with headers has not answered yet (seed 9800349, slot 553). An accepted root is not tested again. Next step: keep it marked as untested,
  and fetch its header once an upstream can serve it.
- `empty-committee-after-few-seats`: an empty payload committee for the next epoch, from every upstream that is asked, after an epoch with under six seats. It equals the answer for a list without a seat.
  Seed 9801052 is probably of this kind.
- `two-incorrect-roots-agree` (seeds 9801189 and 9801216 of 1,000 slots): after a reorg, exchanged event roots and responses of one epoch earlier confirm each other.
  Next step: fetch one header whenever an event replaces a final root by a block of unknown slot, and hold that root's sets for it. It costs a request per such reorg.
- `lagging-backend-names-a-first-root`: an old head inside the epoch before the boundary passes the test of its slot. A walk from the head would refute it, and is
  short just after the boundary.

## Changed tests

All but the last keep their faults.

| Test | Kind | Change |
|-|-|-|
| `v1_proposers_are_not_keyed_by_the_roots_of_two_backends`, `v1_proposers_of_the_next_epoch_are_not_keyed_against_pending_heads` | Second | They answer the branch check's requests, so their nodes refuse headers by root. |
| The four scripts of the 8 requests for the head in `lookup.txt` | Second | Their node refuses lookups in a named state. |
| `old_head_does_not_become_a_root_after_a_response_from_an_older_one` | Second | It answers the later header too. |
| `balancer-routes-by-request` | Second | `routed-head` replaces its five scripted answers, because four of those requests are no longer sent. |
| `incorrect_roots_link_no_past_epoch` (seed 9800009) | New | It ends before slot 799, where the vote loses duties after a silent return to an older head. |
| `TestLimits` | Harness | A plan must fail with one of 40 seeds. Three plans got another `seed`. |
| `all_upstreams_switch_chains_briefly` | Deleted | It was an unshrunk plan of 1,000 slots that showed `misrouted-sync-response` under one timing. That bug's script remains. |
