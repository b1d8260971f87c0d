# Dissent and support in the vote

## Problem

Of 2,000 long seeds, 18 had a wrong firing or answer, and testers' scripts fired orphans beside one hung upstream. Most
had one shape: the vote lists reasons to discount an upstream, and a root won once the only dissent was discounted.

## Decision

Each cause is corrected where it arose, and the vote keeps its structure:

- [A contradicted root does not fire at its deadline](bugs/contradicted-root-fires-without-an-answer.md).
- [Only a reported root is support, and a steady dissent keeps its weight](bugs/discounted-dissent-elects-a-fork.md).
- [A new dissent ends older leases](bugs/lease-outlives-a-dissent.md).
- [The block by its slot tests a root](bugs/untested-root-is-believed.md).

## Rates

A few wrong seeds in a thousand cannot judge a change, so each cause has 200 short plans with only its faults. Their
timing, slot duration and latency are drawn, and none was traced. Each cell is before → after.

| Faults | Wrong plans | Canonical firings | Firings under another root | Stale answers |
|-|-|-|-|-|
| The first of two hangs in a reorg | 0 → 0 | 112,686 → 112,855 | 2,571 → 1,166 | 1,231 → 1,230 |
| The second of two forks | 0 → 0 | 119,016 → 119,002 | 0 → 0 | 0 → 0 |
| The first of three is down and one forks, before Fulu | 72 → 0 | 119,937 → 115,188 | 1,080 → 7 | 1,245 → 19 |
| Three silent streams and a reorg | 0 → 0 | 114,281 → 114,341 | 898 → 762 | 4,764 → 1,730 |
| A balancer's lagging backend and a reorg | 4 → 0 | 141,625 → 141,569 | 18,043 → 18,010 | 84,348 → 85,971 |
| Incorrect roots, no headers, a restart | 111 → 0 | 149,742 → 149,479 | 3,461 → 0 | 7,000 → 0 |
| Duty routes lag after a reorg | 0 → 0 | 113,364 → 113,691 | 88 → 70 | 189 → 168 |
| None | 0 → 0 | 286,218 → 286,220 | 0 → 0 | 0 → 0 |

Without faults, the requests are 62,922 → 62,918. No plan fires outside its slot.

The next table has 200 seeds of 500 slots from 78000001, none of them traced. *Other draws* is the old code with another
probability of early wake-ups, which shows the noise. *After* includes that day's changes to other packages, and lacks
the last rule of the test by slot. The old store aborted seed 78000091, so every column omits it.

| | Before | Other draws | After |
|-|-|-|-|
| Canonical firings | 2,187,889 | 2,188,889 | 2,189,553 |
| Firings under another root | 90,252 | 90,556 | 90,698 |
| Stale answers | 127,567 | 128,278 | 126,686 |
| Firings before their slot | 3,095 | 3,418 | 3,518 |
| Firings after their slot | 47 | 106 | 204 |
| Seeds that fail; that are wrong | 4; 0 | 4; 0 | 4; 0 |

One draw does not bound the noise. One seed has the whole rise in late firings, and rose with the other draws too.

## Options that were not kept

| Option | Result |
|-|-|
| A second gate after the vote, which demands one of the three outcomes against any dissent | A prototype of 125 lines took a traced range from 9 wrong seeds to 1 together with four other patches, and a new range only from 9 to 6. It blocks a healthy upstream beside a frozen majority. |
| Blocking every pending conflict at its deadline | It lost proposals beside two inconsistent balancers, although the healthy first upstream had answered. |
| Counting every leased view beside a dissent | It counted a frozen view, and the winner itself. Two scripts failed. |
| A majority that includes inconsistent views blocks another root | The plan of seed 61000503 was wrong in 15 of 30 runs instead of 22. The 200 seeds did not change. |
| A majority's answers end a view conflict however far the dissent is ahead | A frozen majority answers too. One script then fired its orphan. |

Two fixes passed every test and were wrong: [the key of v1 proposers](bugs/v1-proposers-under-own-root-refused.md), and
[siblings at any distance](bugs/discounted-dissent-elects-a-fork.md). 400 seeds of 200 slots showed both in two minutes,
and the 200 longer seeds showed neither.

## Open

- **Seeds 61000755 and 61000944:** `empty-committee-of-a-lagging-backend`. The balancer contradicts nothing, so only
  repeated requests could show it, and every list without a seat would pay for those.
- **Seed 77000174:** beside a balancer's forked backend, each new dissent can cost a firing with 2 s slots. The checker
  excuses only the first.

Seed 61000503, a fork beside 22 empty slots and two inconsistent balancers, needed the [sync aggregates](sync-aggregates.md).
