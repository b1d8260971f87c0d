# Sync aggregates in a split

## Problem

The vote counted upstreams, so it could not tell a frozen upstream beside a reorg from a healthy one beside a fork. A forked
first upstream or majority was followed for as long as it lasted. A frozen first upstream stopped all firing for 8 slots
after a reorg. More rules on the same input had [stopped helping](dissent-and-support.md).

## Decision

While views hold different roots, dutyd reads their heads' blocks and counts `sync_committee_bits`. The
[rules](../internal/core/README.md#sync-aggregates) remove a view from the vote, and change no other rule of it.

- **Over half of the seats is positive evidence.** A member signs once per slot, so two branches cannot both have it. It
  counts only if it was signed in a later slot than the other view's move: the old branch's last block and the new one's
  first were both signed before a reorg.
- **Two majorities in one slot void the evidence.** After an inactivity leak each branch fills its own committee, and the
  root would change with each block. No signature is verified, so an upstream that invents a full aggregate wins until the
  right branch has a block in the same slot.
- **A low share is no evidence by itself.** A late parent, a reorg's first block and an outage of validators all give one.
  So weak blocks only keep a root out of use, and need three in a row. A chain without an endorsed block gets the former rules.
- **The route is the full block.** Blinded blocks end with Gloas, and light client events are not portable. A response is
  streamed, and can have 32 MiB. Lodestar 2.2.0 served it and the block root by slot before, at and after Gloas, with shares of
  0.75 to 1 (`checkBlockRoutes`). No real fork was tried.

## Rates

The simulated committee signs the canonical head. A fork has up to 30%, a block after a late one up to 70%, and a period
with a block in every n-th slot 1/n. Each cause has 200 drawn plans of 28 slots, none of which was traced; 50 others
were. They vary the slot duration, latency, Fulu, empty and late blocks, and 15% have no streams. Each cell is before → after.

| Faults | Canonical firings | Under another root | Stale answers | Requests |
|-|-|-|-|-|
| The first of two forks | 60,806 → 100,582 | 41,161 → 3,372 | 57,944 → 11,066 | 172,695 → 196,175 |
| The second of two forks | 104,061 → 104,064 | 0 → 0 | 0 → 0 | 142,761 → 160,471 |
| Two of three fork, and may then fail | 71,973 → 99,997 | 28,908 → 3,686 | 20,096 → 8,544 | 290,524 → 276,056 |
| The first of two freezes before a reorg | 94,381 → 99,380 | 2,127 → 713 | 191 → 187 | 301,240 → 251,557 |
| Two of three freeze before a reorg | 69,382 → 99,201 | 6,527 → 632 | 439 → 463 | 992,574 → 378,401 |
| A fork beside 8 to 20 empty slots | 86,377 → 96,051 | 16,978 → 7,571 | 20,552 → 10,579 | 190,420 → 205,941 |
| A fork, and all others fail | 69,339 → 83,577 | 29,177 → 14,472 | 34,471 → 21,581 | 270,702 → 318,738 |
| One of two forks, and the other freezes | 64,034 → 72,069 | 35,911 → 25,093 | 42,509 → 30,029 | 216,282 → 226,156 |
| The same with an optimistic fork | 75,047 → 89,489 | 1,843 → 1,843 | 5 → 15 | 543,234 → 380,574 |
| A reorg, its revert, and a frozen or lagging upstream | 100,478 → 101,596 | 317 → 205 | 454 → 428 | 226,641 → 218,919 |
| A reorg into low participation, and a failed or frozen upstream | 100,857 → 100,962 | 635 → 633 | 179 → 162 | 249,988 → 255,450 |
| A reorg into a third to a fifth of the blocks, and a frozen first | 91,553 → 91,560 | 7,795 → 7,786 | 151 → 153 | 244,010 → 250,451 |
| A reorg | 102,750 → 102,750 | 34 → 34 | 139 → 139 | 151,348 → 151,237 |
| None, for three epochs | 249,240 → 249,240 | 0 → 0 | 0 → 0 | 348,374 → 348,374 |

5 → 3 of the 2,800 plans break a rule of the checker, and none is wrong by those rules. No firing is outside its slot.

400 generated seeds of 200 slots from 141010001 have 1,919,337 → 1,926,136 canonical firings, 45,443 → 39,595 under another root and
68,902 → 61,159 stale answers. 2,205 → 2,216 firings are early and 136 → 120 late, and the same four seeds fail. Both
measurements precede the two corrections below that name a seed.

After all corrections, and with that day's changes to other packages, the same plans have firings under another root within
10% of the table in each row with a fault of an upstream, and none is wrong. The 400 seeds have 39,382 such firings and
61,801 stale answers, and two fail. 336 new seeds of 1,000 slots from 141030001 ran on the final code: 11 fail, 0 are wrong and 0 repeat a duty. None was traced.

The simulated fork has a block in every slot in two thirds of the plans. A real one has blocks in proportion to its share,
so the rule of three weak blocks will decide fewer real splits than these rows suggest.

## What failed

| Attempt | Result |
|-|-|
| Removing an outweighed view, and nothing else | A frozen upstream's old head became the next boundary's verified root: 3 → 498 stale answers in 50 plans. It now has a view conflict. |
| An evidence conflict for such a head instead | It missed the optimistic forks (472), and cost 155 canonical firings beside empty slots. |
| Returning the vote as soon as a head is 8 slots past the blocks that were read | A sparse fork won for the 6 ms in which its new head was read, and one proposal fired (seed 141000085). That head now has 3 s. |
| Weak blocks only keep the endorsed root itself | A reorg in the empty slots returned the fork's vote. The plan of seed 61000503 was wrong with 18 of 30 seeds before the aggregates, with 13 under this rule, and is with none now. |
| Retrying a failed request for a block | 1,642 requests to two failing upstreams in 28 slots. A failure now ends that block's requests there. |

## What stays undecided

Weak blocks do not undo a move of the first upstream or of a majority. Two situations give the same blocks, headers and
aggregates: that upstream is on a fork with a fifth of the validators and the other is frozen, or it has followed a reorg
after which a fifth is online. Attestations and finality show the same shares. The manual promises that a healthy first
upstream suffices, so it wins. That is most of what remains in the rows with a freeze, a failure or empty slots. The rest is
the two slots before the first block that was signed after the move.

## Other leads of the vote

Each rate has 100 drawn plans that were not traced, before → after the aggregates and that day's corrections.

| Lead | Result |
|-|-|
| A load balancer's stream comes from its forked backend | Reproduced: 4,418 → 759 firings under another root. Two plans newly lose one firing each, which was not traced. |
| All upstreams name earlier roots, and the only one with headers answers last after a wipe | It no longer reproduces: no wrong firing or answer, before or after. |
| Frozen upstreams or backends cause hundreds of requests per slot | It no longer reproduces: one or three frozen upstreams or backends cost at most 4 requests per slot on average, over 110 slots. |
| All upstreams freeze before a boundary | Headers, blocks and duties equal those of empty slots, in which duties must fire. Only [`el_offline`](bugs/offline-execution-client-gives-an-old-root.md) differs, for one cause. |
| A majority's answers end a view conflict although a minority has a later head | Tried again: stale answers beside a frozen majority rose from 244 to 368, and no firing was gained. Queries resume at the majority's next block, or after three weak blocks. |
| A reorg to a lower head without headers, a return to an ancestor that the node no longer has, a restart on an orphaned last block | Not changed. A block's aggregate was signed before these moves, so the first evidence is the next block, which already ends the wait. |
