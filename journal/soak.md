# Soak runs

Runs with random faults on real processes. Each violation was compared with the faults around it. Single long runs came first and
found one defect per hour. A dozen 8-minute runs side by side, with different seeds, found the rest much sooner.

| Finding | Cause | Outcome |
|-|-|-|
| A minority fork's duties fired after a pause | One upstream of three had been down when the pause began, and one forked during it. Their buffered events gave a tie before any request had been answered, and a tie goes to the newer root. | The election's grace period now starts when a pause ends. With 16 operators paused this way: 71 violations before, 0 after. The first attempt at a reproduction left out the upstream that was down, and fired nothing wrong. |
| A minority or frozen root fired after a restart | Duties stopped waiting for the first vote 100 ms before their deadline | They never fire before that vote |
| `unresolved` just after an upstream switched chains | A probe in flight was answered by the other chain | An answer after a disconnect is discarded |
| The next epoch `unresolved` 4.5 s after a restart | An overdue prefetch was not hedged | It is hedged in the second half of an epoch |
| Queries of up to 197 ms after a pause | See [accept-queue.md](accept-queue.md) | A shorter queue left about one query of 58 ms per hour. Abandoned connections are now closed unserved. |
| A restart failed with "address already in use", which ended the first long run after 46 minutes | The simulator's ports overlapped that host's ephemeral range | It uses lower ports. That run's other violations were not examined one by one. |
| `unresolved` just after a frozen upstream recovered | The node had started during the freeze, so no event had announced the old head. The depth of the first `chain_reorg` was counted from slot 0, and reached every root. | It counts from the head of an earlier health response |
| Sync duties `unresolved` 4.5 s after a restart | Their upstream went down or answered 503 before its identity was read again, and the set was held for 4 s | It is held for 1 s if another upstream is free. The first fix missed the 503. |
| A minority fork's duties fired without a pause or restart | A tie while a recovered upstream was still in backoff | See [votes-and-leases.md](votes-and-leases.md#ties-and-dissent) |
| A stalling subscriber never caught up | See [stalled-streams.md](stalled-streams.md) | |
| A slot event `on_time` 175 ms too late, after a pause of 88 slots | The simulated subscriber read only 1,600 events per second | Fixed in the simulator |
| `unresolved` when an upstream switched chains 3.5 s after it had been down | Its stream had not reconnected, so nothing closed, and its answer was a voter leaving the root. The daemon was right. | The checker accepts this cause during a reconnection. It is the only rule that these runs relaxed. |

A review then showed that the fix for the pause was incomplete: if the leases expired just after the resume, no upstream was awaited.
A pause now always starts the wait.

## Runs

| Code | Runs | With a violation |
|-|-|-|
| `dba1bae`, `d3de957` | One of 36 minutes and one of 24, both stopped early | 2 |
| `b23fd4f` | 12 of 8 minutes | 6 |
| `5b8df96` | 19 of 8 minutes, 2 of 25 | 8 and 1 |
| After the tie, reorg depth, held set and accept queue fixes | 21 of 8 minutes, three of them with seeds that had failed | 0 |
| `5c99aad` | 6 of 20 minutes, 6 of one hour | 0 |
| `09579e0` | 6 of one hour | 0 |
| `3b480a2` | 8 of 10 minutes | 0 |
| `a415d9c` | [3 of one hour](earlier-benchmarks.md#soak) | 1, with 14 slow queries on the machine with the most steal time. It was not repeated. |

The runs of `09579e0`, with times in milliseconds:

| Seed | Faults | Firings | Duties | No quorum, all exempt | Queries | Slowest query | Slowest exit | Violations |
|-|-|-|-|-|-|-|-|-|
| 1 | 1,119 | 22,295,587 | 6,134,886 | 212,789 | 1,677,337 | 24 | 13 | 0 |
| 2 | 1,100 | 22,646,316 | 6,190,831 | 154,368 | 1,697,225 | 24 | 14 | 0 |
| 601 | 1,105 | 23,088,773 | 6,205,812 | 120,835 | 1,709,306 | 40 | 25 | 0 |
| 602 | 1,115 | 22,803,708 | 6,140,191 | 141,443 | 1,720,226 | 44 | 21 | 0 |
| 603 | 1,090 | 22,702,637 | 6,157,539 | 155,841 | 1,694,023 | 29 | 15 | 0 |
| 604 | 1,111 | 22,953,334 | 6,160,009 | 118,729 | 1,728,659 | 43 | 18 | 0 |

## Looking for a leak

A 20-minute run without restarts had shown RSS rising from 18.5 to 19.4 MiB, goroutines from 53 to 56 and descriptors from 31 to 34.
Two longer runs used this scenario, with a file added to the daemon that collects garbage twice, records its statistics and sends itself
SIGHUP every 10 s.

```yaml
base: soak
chain: {slots_per_epoch: 8}
topology: {validator_count: 8000, cluster_count: 2000, operator_count: 8}
random_faults:
  - {kinds: [pause], mean_interval: 30s, min_duration: 100ms, max_duration: 60s}
  - {kinds: [slow_disk, stalled_disk, full_disk], mean_interval: 15s, min_duration: 1s, max_duration: 20s}
  - {kinds: [clock_step], mean_interval: 15s, min_duration: 1s, max_duration: 30s}
  - {kinds: [upstream, upstream, upstream, upstream_down], mean_interval: 5s, min_duration: 2s, max_duration: 40s}
  - {kinds: [reorg], mean_interval: 20s}
```

The first (`0303b37`, seed 701, one hour, 790 faults, 2 cores of a busy machine) also sampled the heap every 4 KiB, and on four operators each
reload added or removed an unknown validator.

| Mean of the operators' medians, per 10 minutes | | | | | | |
|-|-|-|-|-|-|-|
| Live heap, KiB | 2,325 | 2,306 | 2,356 | 2,485 | 2,496 | 2,438 |
| RSS, MiB, of which the profiler's tables grew by 0.5 | 19.9 | 20.5 | 20.8 | 21.1 | 21.2 | 22.3 |
| Goroutines | 61 | 55 | 54 | 56 | 54 | 60 |
| File descriptors | 42 | 37 | 36 | 38 | 36 | 43 |

Descriptors other than sockets peaked at 18 in the first and in the last 10 minutes, so the counts follow the connections that faults open.
The cache of segment indexes grew to 110 KiB per process by minute 40 and then stayed there. Metric series grew by 12 KiB.

That run had 433 violations. 362 were `unresolved` answers; the 20 that the report lists are from the four operators whose lists changed,
which the checker does not know of. 65 were slow queries; the 20 listed coincide with all eight daemons' first forced collection and profile.
Six were one slot in which two operators' syncs exceeded 167 ms without an injected fault, on the shared disk.

RSS had not levelled off, so the second run (`01c8031`, seed 702, 4 cores) had no profiler and no list changes. [The benchmarks](earlier-benchmarks.md#soak)
have its figures. Its RSS follows the heap that the runtime retains: 4.7, 5.0, 4.9, 5.6, 5.8 and 5.4 MiB. Its live heap still rose by 160 KiB in
40 minutes, without a profile to attribute it. A leak of that size is not excluded, but the first run's profiles show none.

## Release 0.2.0

One hour of `soak` at `ce0d258`, seed 1, on 8 cores: none of 16,624,303 required firings was lost, the slowest of 1.7 million queries took 33.5 ms,
and the slowest exit 19 ms. It has two violations, both of one commit: three slots after a restore, operator 7 fired its aggregations and sync
contributions 4.3 ms before their due time on its simulated clock. The cause was not traced. 466,833 of 6,122,296 duties had no quorum although three
processes ran, most of them after the scenario's deep reorgs, and 127,254 because the epoch lock barred moved attestations. Six runs of 200 slots at
`f790244`, with other seeds, had no violation and no avoidable loss.

A second hour at `42d42d2`, seed 2, lost none of 17,463,480 required firings. It has twelve violations. Eight queries took 50 to 78 ms. Two commits
of aggregations and sync contributions came 187 and 284 ms before their due time on the operator's simulated clock, inside their slot. They were
not traced either, so it is open whether dutyd or the checker has that clock wrong.

A later attempt did not find the cause. Both runs' faults were replayed in virtual time, at their commits and with 1,024 validators, without a violation.
In the first run, operator 7 had no planned clock step within 200 s of either restore. The only path found on which `fired_at` precedes `due_at` is
[a backward step during the sync](bugs/backward-step-fires-before-due.md), now closed. By the checker's code, a planned step does not give this violation, so it would have been a step of the
host's own clock. The other candidate is an injected clock that was ahead of the plan's. A pause delays an injected step, but neither plan has a backward step in a pause that ends inside a firing window. The runs' histories were not available.
