# Where the collective's time goes

## Questions

1. With 120,000 validators on 200 operators, how far is each phase from its limit, and why are the last nodes last?
2. Do three replicas per operator lose nothing through real power losses and partitions? Processes on one machine share a kernel, a page cache and a
   loopback device, so only separate machines can show that.
3. What breaks first at ten times the size?

## Method

`bench/collective` ran `main-job.yaml`: 120,000 validators in 30,000 clusters of four, 200 operators with Zipf membership (the largest has 76,890), 12 s slots, clocks at
±500 ms, 2,000 queries a second, and three upstreams per node with a median latency of 150 ms and a p99 of 3 s. The nodes start together, cross an epoch boundary,
and see a reorg that changes every duty 1 s before an attestation is due.

The nodes ran on 12 virtual machines of 4 cores, signers and gateways on 4 of 8, and 16 upstreams on 2 of 8. The machines share their hosts, and their traffic passes through
tunnels that use their own cores, with a round trip of 1.9 ms. True time is uncertain by half of that. Each configuration ran once.

**The limits.**

- A *start* needs two round trips to an upstream: genesis, spec and head, and then three duty sets. A *reorg* needs one. The limit sends each request to all three
  upstreams at once, takes the first answer, and costs nothing else. It is drawn from the upstreams' latency distribution.
- An *attestation* needs a wake-up, one sync and one message. `experiments/hostdelay` measured those on each machine during the run: 0.8 ms, plus half of the round trip.
  The tail's limit is the worst machine's p99.
- A *query* needs one round trip, measured in the same way.

**The shares** are those of all processors of the nodes' machines, from `/proc/stat`, up to the 90%. Kernel time is mostly sending and receiving, and at a start also `exec`.

## The first table

The code is that of `cce67b9d`. Times are in milliseconds.

| Phase | Nodes | Half | 90% | Last | Limit: half; 90%; last | Ratio at half | User; kernel; disk; idle or stolen, % | Why the last were last |
|-|-|-|-|-|-|-|-|-|
| Start until ready | 200 | 1,690 | 2,112 | 2,769 | 247; 485; 1,081 | **6.8** | 18; 27; 4; 51 | Slow answers. Four of the last five have under 600 validators. A node sends 60 requests, in series where two rounds could do. |
| | 600 | 3,875 | 4,657 | 15,891 | 246; 478; 1,385 | **16** | 32; 43; 2; 23 | 50 nodes start on 4 cores. The last two were ready after 4.4 s, but reported a failing store for a slot (below). |
| Reorg until the new attesters | 200 | 213 | 437 | 982 | 52; 169; 572 | **4.1** | 18; 23; 7; 52 | Slow answers, and the largest node's 21 MB |
| | 600 | 367 | 771 | 1,196 | 53; 168; 747 | **6.9** | 40; 39; 3; 18 | Processors, and the largest nodes |
| Attestation, due time to signer; median slot | 200 | 2.4 | 4.0 | 16 | 1.8; not measured; 38 | 1.3 | 3; 5; 0; 92 | A slower machine: three of the five most frequent are on the host whose bare sync had a p99 of 29 |
| | 600 and 200 gateways | 3.3 | 10 | 36 | 1.8; not measured; 37 | 1.9 | 7; 10; 0; 83 | More work: the two largest frequent ones have 43,413 and 76,890 validators, and a gateway sends one event per duty |

The median attestation of 200 nodes spends 0.1 ms waking up and encoding, 1.1 in its sync and 1.2 on its way. A gateway adds 0.6. Between due times the machines wait for the clock.

| Single requests | Typical | Slowest 1% | Slowest | Limit: typical; 1% on the median and the worst machine |
|-|-|-|-|-|
| Query of a node | 2.1 | 11 | 107 | 1.9; 4.8 and 18 |
| Query of a gateway, which asks the replicas | 2.8 | 33 | 205 | 1.8; 13 and 28 |
| Exit of a node | 3.5 | 9.5 | 12 | Not measured |

The checker found no avoidable loss in the run of 200 nodes, and 40 of 479,688 queries over 50 ms. The three that it prints were on the machine whose bare sync stalled for up to 98 ms.
Neither run repeated a duty, or lost one that was canonical at its due time. The reorg moved 15,806 attestations into slots that had passed, which no scheduler can fire.

**What it says.** A firing is within twice its limit, and the machines are idle. The gaps are the start and the reorg, where nodes wait for upstreams.

**A false report.** Two of 600 nodes resolved their duties just before a slot's deadline, so that a commit on a healthy disk ended after it. Each reported a failing store, and
was not ready, for the next 12 s. That was the whole long tail of the start. A store now counts as slow by the duration of its syncs.

## Three replicas per operator through real faults

The same collective ran for 40 slots without a reorg. Each operator's replicas are on three machines, and each fault hit one replica of many or all operators at once.

| Fault | Machines | Length |
|-|-|-|
| Power loss, which drops unsynced writes | 4 of 12 | 18 s |
| Partition | 4 | 35 s |
| At once: paused processes; a disk of 10 operations a second; 200 ms of delay with 20% loss | 2; 1; 1 | 30 s |
| Partition that drops only what the replicas send | 4 | 30 s |
| A machine is destroyed, and replaced with an empty disk | 1 | 46 s |

**Of 341,000 duties, each of the four signers performed every one, once, inside its slot and with the right definition.** In one site, the replicas' own subscribers received
only two thirds of the attestations in 21 of the 40 slots. The slowest attestation reached its signer 814 ms after the second live replica's due time; a
replica that fires but cannot be heard counts as live in that figure. None of 960,253 queries failed. The signers' and gateways' machines had no fault.

## Ten times the size

1,200,000 validators on the same 600 nodes and machines, so that the largest node has 774,115.

| Phase | Half | 90% | Last | User; kernel; disk; idle or stolen, % | Why the last were last |
|-|-|-|-|-|-|
| Start until ready | 6,193 | 11,981 | 25,567 | 33; 36; 1; 30 | Bytes: they are the largest nodes |
| Reorg until the new attesters | 1,807 | 4,574 | 10,366 | 24; 26; 2; 48 | The same |
| Attestation; median slot | 4.9 | 17 | 222 | 9; 12; 0; 79 | The gateways of the largest operators, with up to 24,000 events at one instant |

**The reorg breaks first: 45,516 duties of its slot lost their quorum.** One epoch's attester responses are 3.9 GB, and the nodes received 0.92 GB a second, so their bytes alone
take 4.3 s. The next epoch's responses, which are due minutes later, share those links: the largest node had both within 1.1 s of each other.

## After the changes to fetching

`7228cef4` has fewer serial requests, [the committees route](committees-route.md) for long lists, and no prefetch beside a set that is due. It ran once on new machines of the same sizes.
Their hosts were busier: 10% of the processors' time was stolen, against 3 to 4%. The figures of `cce67b9d` are in parentheses.

| Phase | Size | Half | 90% | Last | Ratio to the limit: half; last | User; kernel; disk; idle or stolen, % |
|-|-|-|-|-|-|-|
| Start until ready | 120,000 on 200 nodes | 1,355 (1,690) | 1,679 (2,112) | 2,405 (2,769) | **5.5; 2.2** | 19; 23; 4; 53 |
| | 1,200,000 on 600 | 4,915 (6,193) | 9,991 (11,981) | 18,191 (25,567) | Bound by bytes | 26; 35; 1; 38 |
| Reorg until the new attesters | 120,000 on 200 | 189 (213) | 412 (437) | 725 (982) | **3.6**; 1.3 | 17; 21; 5; 57 |
| | 1,200,000 on 600 | 928 (1,807) | 2,099 (4,574) | 3,310 (10,366) | Bound by bytes | 32; 34; 3; 32 |
| Attestation; median slot | 120,000 on 200 | 2.9 (2.4) | 10 (4.0) | 33 (16) | 1.5; 0.7 | 3; 7; 0; 90 |
| | 1,200,000 on 600 | 6.4 (4.9) | 22 (17) | 232 (222) | **3.2; 4.8** | 8; 12; 0; 80 |

**At ten times the size the reorg now loses no duty.** The firings are slower than before, and so is their floor: the median machine's bare sync had a p99 of 8.7 ms, against 4.0. These runs cannot show
whether the code has a part in that. The checker again found slow queries, 193 of 479,688, where the bare round trip had a p99 of up to 26 ms.

## What stands in the way

| Gap | Cause | Measurement |
|-|-|-|
| A reorg's median, 3.6 times the limit | The limit asks three upstreams at once. A node asks one, and hedges later, because a long list's response has up to 27 MB. | The median of one request is 150 ms, and the phase takes 189. |
| A start, 5.5 times the limit | Four serial round trips, each to one upstream, and 17 processes that start on each machine's 4 cores | The machines are 42% busy, and a task waits for a processor 35% of the time. |
| A start at ten times the size | Not traced. The lookup of every validator is the only large response that the committees route does not replace. | Four of the last five nodes have over 360,000 validators. |
| The largest gateways' firings | One event per duty, which is [what makes them safe](gateway-events.md) | 232 ms for up to 24,000 events, through a tunnel |
