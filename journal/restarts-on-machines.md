# Restarts on separate machines

## Problem

Stored duty sets and the epoch lock had met only simulated power losses, and the upgrade from 0.1.0 only an upstream without latency.

## Method

`demo` with 16 operators in four sites, 40,000 validators, two upstreams with a p99 of 3 s, and slots 138 to 161: 84,600 duties. Site 3 is dead
throughout. Each other site is a virtual machine with 2 cores, observed from a fifth machine. This version and 0.1.0 ran at the same time on the
same machines, with seeds 1 to 3. The code is that of `a773762` in the first three rows, and of `199380b` in the others.

- **Power loss:** in slot 144 site 0 loses its processes, unsynced writes and markers, and starts again within about 2 s.
- **Cut off:** both upstreams are down for 16 s, or 48 s at 12 s slots. Meanwhile site 1 is killed for 200 ms.
- **Upgrade:** the three sites stop in turn for 200 ms, just before a firing. The column for 0.1.0 is the same restart without an upgrade.

## Duties without a quorum

Those in parentheses are avoidable by the checker's rules; the others fall into the declared downtime.

| Slot | Fault | This version | 0.1.0 |
|-|-|-|-|
| 2 s | Power loss | 3,525, 6,418, 3,526 (0) | 22,275, 23,918, 21,026 (7,500 each) |
| | Cut off | 0, 0, 1,017 (0) | 26,541, 26,966, 31,162 (24,983 to 29,753) |
| | Upgrade, first version | 7,869, 9,045, 8,051 (5,569 to 6,392) | 5,478, 7,399, 3,526 (1,686 to 5,605) |
| | Upgrade, with the imported lookups | 4,856, 3,624, 4,522 (1,985 to 2,682) | 6,146, 5,989, 4,436 (2,777 to 4,396) |
| | The same restart after the upgrade, one run | 1,071 (0) | 4,110 (2,048) |
| 12 s | Power loss | 1,586, 1,658, 1,762 (0) | 21,491, 22,170, 22,159 (17,500 each) |
| | Cut off | 0, 0, 0 | 9,016, 9,148, 9,165 (all) |
| | Upgrade | 0, 0, 0; late firings 0, 158, 379 | 0, 0, 0; late firings 357, 117, 0 |

No run of this version violated P1, P2 or P4.

## What the runs found

**An upgrade cost more than a restart of 0.1.0.** It deleted that release's lookup cache unread, so the first start looked up every validator
before it could fetch. It now imports the cache. What remains is the fetch: 0.1.0 stored no duties. The checker then expected stored sets, and
reported that wait as a violation of P5; with `--upgrade-from` it now expects none. No scheduler can avoid it: two chains that differ only in
the next attester leave the same disk of 0.1.0, so a duty that is due within the first response's latency is unknown.

**Slow queries.** Half of the 18 final runs of each version had 1 to 6 queries over 50 ms, which violates P3: up to 88 ms, and 250 ms in 0.1.0. Eight
daemons shared two cores, and the slowest query often took equally long in both versions. A first attempt at 12 s slots put 24 daemons on
each machine. It had up to 25 slow queries per run and, before the import, 1,689 to 2,774 late firings per upgrade; no loss of a quorum was avoidable.

**A false warning.** A subscriber that reconnected before the list was loaded was logged as naming an unlisted cluster.
