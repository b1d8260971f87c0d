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
and a past epoch's orphaned set, because only the current roots were checked. Those are fixed too. Sixteen stalled uploads can still use up the memory limit for 30 s.

## A request for 120,000 attesters

The floor is a handler that reads and writes the same bytes (30 MB). Medians of 100 requests in ms, for each of two alternating runs.

| Version | In order | Shuffled | Floor |
|-|-|-|-|
| A binary search and three dependent loads per row, 64 KiB pages | 65, 68 | 155, 163 | 18-20 |
| Searches and loads in passes over 256 indices, 192 KiB pages (chosen) | 58, 57 | 72, 72 | 18-20 |
| The same, and the next page encoded during each write | 74, 74 | 101, 106 | 21-23 |

The third should have hidden the write. On this host, waking a thread for each page probably cost more; an idle one may differ. **The chosen version misses 50 ms here.**
What remains above the floor is mostly hex and decimal formatting. A cache of encoded rows would remove it, for 30 MB per epoch.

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

## Tests

The Lodestar test passed four of six runs. It failed twice at load averages of 120 to 156 on 32 threads. The first failure's output was not kept. In the second,
blocks and attestations of slots 15 to 41 were lost with and without the gate, while another run of the test started. Overload is the likely cause, but it was not traced.

No existing test's assertions changed. Lodestar's nodes now accept one peer, the benchmark's floor reads a request's body, one mutant's patch text followed a
renamed condition, and the low-priority queue's test moved with its code. Of eight defects planted by hand in the new package, four survived its first tests: the limit
of four requests, the head in the merge key, the memory limit and the optimistic flag. Each now has a test that fails.
