# Serving the Beacon API

**Problem.** No existing validator client could consume dutyd: Lodestar's stalls on the first 404. A fleet of small processes also took 3.5 to 4.1 s to
refetch after a reorg, because each asked the beacon nodes itself.

All figures are from one host with 32 hardware threads and a load average of 40 to 110 from other jobs. None is from an idle machine.

## Decisions

**Outside the state machine.** The handler reads the snapshot, the status and the event log. The machine only gained two outputs: the verified roots in the
snapshot, and `on_winning_branch` in the status. Sets keep all 32 proposers in memory. Storing them would change the format, so they are forwarded after a restart.

**A forwarded duty response needs a verified root.** Choosing an upstream of the winning branch is not enough: Lighthouse announces a head before its duty
routes switch, and a reorg can overtake a response. The tests cover both.

**Head events wait for the vote.** A plain relay lets a client hear of a reorg before the scheduler does, and then read the orphaned set. Following one upstream
and switching would lose the events of the switch, and nothing is replayed. So every upstream is read at once, and an event passes when its block is the winning head.

**An unresolved set is a race, not a timer.** Forwarding each such request gives the beacon node the whole fleet's load just when the scheduler needs it. Waiting
only for the snapshot fails the next epoch's requests, whose set comes up to 45 s later. Both run, and four requests at a time are forwarded.

**A slow upstream is hedged, not timed out.** Building a block can take seconds, so no timeout is both safe and useful.

**The gate is by slot.** No production request names a validator. For a slot with both fired and missed attestations, as after a reorg or an addition:

| Option | Result |
|-|-|
| Refuse the data | One fenced validator costs all others their attestations |
| Serve the data | The client attests for the fenced ones too |
| Serve the data, and publish only the attestations that fired (chosen) | The signature exists, but does not leave through dutyd |

A slot without a listed duty is refused. To let unlisted validators through would also pass a client that still follows an orphaned set.

## What the real client showed

- **The hedge broke Gloas proposals.** In the first run by hand, 12 envelopes got status 400: the second node had built the block, and the first, which got the envelope,
  had no blobs for it. No simulated node keeps such state. A publication now goes first to the node that built the last block.
- The same run skipped three slots' attestations, which the client put down to a task that overran its slot. They did not recur with the harness's preloaded blob proofs.
- All duty responses of four epochs were equal, except that Lodestar answers 500 for the previous epoch's payload committee, which dutyd still holds.
- Prysm and Vouch were not run, because the module proxy refused both.

A model that used the product as an operator found two more faults, both fixed: an error response's `Eth-` headers could quote the upstream's URL, and
the header `Eth-Consensus-Version: deneb` turned off the check of attestations. It also got truncated and inconsistent forwarded duties,
and a past epoch's orphaned set, because only the current roots were checked. Those are fixed too.

## A request for 120,000 attesters

The floor is a handler that reads and writes the same bytes (30 MB). Medians of 100 requests in ms, for each of two alternating runs.

| Version | In order | Shuffled | Floor |
|-|-|-|-|
| A binary search and three dependent loads per row, 64 KiB pages | 65, 68 | 155, 163 | 18-20 |
| Searches and loads in passes over 256 indices, 192 KiB pages (chosen) | 58, 57 | 72, 72 | 18-20 |
| The same, and the next page encoded during each write | 74, 74 | 101, 106 | 21-23 |

The third should have hidden the write. On this host, waking a thread for each page probably cost more; an idle one may differ. **The chosen version misses 50 ms here.**
What remains above the floor is mostly hex and decimal formatting. A cache of encoded rows would remove it, for 30 MB per epoch.

A later profile was taken with client and server in one process on two processors, at a load average of 43 to 52. Each row adds to the one above. Times are in ms per request.

| Version | Processor time in user space: in order; shuffled | p50 |
|-|-|-|
| Before, with the table of clients that had been added since | 52; 80 | 59; 88 |
| Hex and decimal digits eight at a time, in a word | 44; 68 | 54; 81 |
| The table of clients is updated after the response | 43; 67 | 53; 79 |
| A directory of high bits replaces most steps of each binary search | 36; 47 | 46; 56 |
| A body of the form `["1","2"]` skips the JSON decoder | 29; 36 | 38; 47 |

The rest is writes (a fifth), hex and decimal digits (a third) and cache misses. That list had no clusters. With 30,000 random ones, the table of clients took as long as
the response, and delayed the next request. Looking up each cluster once lowered a shuffled request from 69 to 53 ms of processor time (p50: 85 to 66), in two alternating runs.
Before that last change, three alternating runs of the benchmark on two busy processors gave 101-103 against 51-68 in order, and 144-146 against 69-76 shuffled.

## Clients beside firings

256 clients in closed loops, on two processors. Lag is p50 and p90 of 48 firings in ms, and about 1.2 and 3.4 without clients.

| Load | Version | Lag | Queries of the HTTP API, p99 |
|-|-|-|-|
| Duties of one validator | No yield at a request's start | 7.7, 19; 9.8, 30 | 82, 109 |
| | One yield (chosen) | 1.8, 4.8; 2.4, 7.3 | 7, 11 |
| Forwarded | No rate limit, which gave 7,000 a second | 2.8, 11; 3.1, 7.9; 2.8, 7.5 | 19, 23, 19 |
| | 2,000 a second (chosen) | 1.2, 3.8; 1.3, 4.5; 1.4, 4.7 | 8, 8, 8 |

Reusing the proxy's buffers raised the unlimited rate by a fifth in one run. Admitting one request per poll of the network gained nothing, and was removed.

## A fleet behind one dutyd

The last of 300 processes after each of five reorgs, as median and maximum in seconds. The target is 1.5.

| Layout | Load average | Last process |
|-|-|-|
| Direct | 65, 78, 75 | 2.9, 3.1; 2.7, 3.0; 3.0, 3.6 |
| Shared, first version: three yields per request | 65 | 1.7, 2.4 |
| Shared, one yield (chosen) | 42 | 0.7, 1.0 |
| | 85, 80, 96 | 1.2, **2.1**; 1.4, **1.6**; 1.4, **2.1** |
| Shared, no yield | 59, 49 | 0.5, 0.7; 0.5, 0.9 |
| Shared, beacon nodes with a p99 of 3 s | 69 | 0.8, 1.0 |

The first version's figure can include the fleet's start, which the benchmark now checks. The shared dutyd has its new sets after about 20 ms, so the beacon nodes
no longer matter. The rest is processor time: once an answer takes 100 ms, the small processes hedge, each on a new connection, and one reorg cost 3,400 cancelled requests.
Slow beacon nodes were faster, presumably because the processes then hedge later. The version without a yield is rejected by the table above.

## Stalled bodies

Sixteen stalled uploads of 32 MB held the whole memory limit for 30 s. A test showed the same for 512 uploads of 1 MB, for 32 unread responses, and for requests behind a hung beacon node.

| Option | Result |
|-|-|
| A shorter read timeout | Only shortens the first case, and cuts off a slow link |
| A share that is reserved for small requests | Many small stalled ones fill it too |
| A limit per address | Clients on one host, or behind one proxy, share an address |
| A request that does not fit ends those that are larger or over 1 s old (chosen) | All five cases pass, and nothing changes below the limit |

Only the last was built. Under a sustained overload of large bodies, smaller ones now displace them.

## A second client

None was found. The module proxy had refused Prysm and Vouch, and they were not sought elsewhere. Debian 12 and conda-forge have no Lighthouse, Nimbus, Teku, Grandine or Vero, and a list
of npm's packages has only Lodestar. PyPI and crates.io were not reachable from the build machine.

## Tests

The Lodestar test passed four of six runs. It failed twice at load averages of 120 to 156 on 32 threads. The first failure's output was not kept. In the second,
blocks and attestations of slots 15 to 41 were lost with and without the gate, while another run of the test started.

**The cause is Lodestar's overload.** The gated case was run three times at once, with 22 busy loops on six processors of a host that was already loaded:

| Client's beacon node | On those processors | Slots of 63 that lack a block or an attestation | dutyd's duties; mean lag |
|-|-|-|-|
| Lodestar's own, without dutyd | Everything | 35 | All fired; 8 ms |
| dutyd | Everything | 32 | All fired; 7 ms |
| dutyd | Only dutyd | 11 | All fired; 6 ms |

In all three the client logs `Skipped slot due to task taking more than one slot to run`. `dutyd explain` shows each lost attestation of the gated runs as never requested, and each lost block as
released and then orphaned. The third run is no clean control, because Lodestar's processors had three runnable threads each from other jobs. The test's limits are unchanged.
Without busy loops, at load averages of 45 to 65 on 18 processors, six of eight further cases lost at least one slot, mostly to an orphaned block. In one more pair, the client behind the gate lost none,
and the one without dutyd lost one.

No existing test's assertions changed. Lodestar's nodes now accept one peer, the benchmark's floor reads a request's body, one mutant's patch text followed a
renamed condition, and the low-priority queue's test moved with its code. Of eight defects planted by hand in the new package, four survived its first tests: the limit
of four requests, the head in the merge key, the memory limit and the optimistic flag. Each now has a test that fails.
