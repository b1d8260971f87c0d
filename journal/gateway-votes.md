# Where a gateway's time goes between the votes and the events

At peak load with 400,000 validators on two cores, a gateway's attestations and slot events had a p99 of 3.5 and 4.2 times the floor. The aim was 2, also with 1,000,000.
Times are in milliseconds, and commas separate alternating runs. "Before" is `9805b366`. The machine has 32 AMD EPYC cores, and had a load average of 30 to 70.

## The floor

`bench -cases '^peak-gateway-(400k|1m)$' -slots 14` has the load and the floor of [a node](peak-load.md#method): one synced write, and one `write` of bytes that were encoded
beforehand for each stream. That floor is strict. It receives no votes, answers a query without three round trips, and has no reorg, so it sends none of the 20,000 miss events.
It did not change.

One thing in the measurement did. A node's duty that resolves late counts from its `fired_at`, because the wait is its upstreams'. A gateway's events had that field in 0.4.0 and
lost it afterwards, so their lag included the upstreams' tail. The check now reads the second replica's `fired_at` from the replicas. An expired event still counts as expired.

## The profile

`perf record -e cpu-clock -F 999 -g -k realtime -p PID`, by stack and by the time in the slot. Processor time per slot of 2 s with 400,000 validators, one run each:

| Work | Before | After | When it runs now |
|-|-|-|-|
| Reading and decoding votes | 59 | 18 | 15 at the upcoming notices, and 2 at due times instead of 13 |
| The count, notices and status | 54 | 12 | 1.5 before a slot event instead of 22 |
| The collector | 69 | 77 | 0 to 3 during deliveries instead of 26 |
| Deliveries | 298 | 330 | Two thirds are the kernel's, which varies that much with the machine's load |
| Queries, and the runtime's scheduler | 1,911 | 1,325 | A quarter of both cores during deliveries. The gain is [the fan-out's](gateway-fan-out.md). |

The typical instant was already at 1.6 to 2.2 times the floor. A run's p99 is its worst instant, and those were a collection inside a delivery, and the misses of a reorg, whose
count took 224.

## Each change's gain

| Change | Measured | Without | With |
|-|-|-|-|
| Rows are read by their exact layout, and any other text as JSON | `BenchmarkReadEvents`, 3,750 rows in one event | 3.3, 3.2, 3.2 | 1.5, 1.4, 1.4 |
| | In 3,750 events | 6.1, 6.2, 6.2 | 3.8, 3.6, 3.9 |
| Equal rows are compared once, when their notices arrive, and sorted lists are merged | `BenchmarkCountSlot`, 1,000,000 validators: three votes | 10, 6.3, 31 | 3.2, 1.8, 2.3 |
| | The slot's end | 22, 9.7, 20 | 0.25, 0.25, 0.4 |
| Fired attestations are a bitset for each root | Three votes after a reorg | 40, 38, 41 | 5.2, 9.0, 9.9 |
| Duties that the same reports name are judged once | The slot's end with 250,000 misses | 977, 1,017, 1,010 | 8.3, 7.4, 5.3 |
| A vote refers to its replica's upcoming notice | 1,000,000, one run each: reading per slot; at the two due times | 76; 25 | 40; 2 |
| | Bytes from the replicas per slot, from the size of a row | 116 MB | 29 MB |
| A collection that is near runs 200 ms before a due time, as at a node | The collector during deliveries, per slot | 26 | 0 to 3 |
| A filtered stream [selects its rows once](bugs/gateway-stream-selects-rows-quadratically.md) | `BenchmarkEncodeGatewayEvents`, 24,000 events of 1,000 clusters | 827 | 11 |
| The Go client receives a repeated header once | Bytes per event | 770 | 340 |
| | 31,250 events from a server to `Next` in one process, one run each | 61 | 47 |

A cursor also no longer searches the records that it has passed, and the cluster index is built at the upcoming notice. Neither was measured alone.

`gateway-client-1m` has one Go signer with 31,250 events at each instant. The gateway added 62 to the median instant's last event before, 49 with the references, and 41 without the headers. The floor, a
transfer of the uncompacted bytes, was 24, 12 and 18 in those single runs. The gateway's processor time per slot fell from 261 to 98. The client's reader is now the limit, and its profile is flat.

## What invalidates each shared result

| Shared | Valid while | Test |
|-|-|-|
| A reference to a notice | Always. The replica compares the content when it sends the event, and both tables end with the connection. | `internal/rowreference`, `TestClientReceivesTheFiredRowsWhateverWasAnnounced` |
| One `record.Rows` for equal reports | Always. Slices are immutable, and root, replica and status are compared as before. | `TestEqualNoticesDoNotMakeDifferentVotesEqual` |
| A cursor's selected rows and passed records | The rows and the filter are the same pointers, and the slot is in memory. | `TestChangedFilterAppliesInsideARecordAndAfterIt` |
| An omitted header | The previous event is of the same slot and type, and in the same write. | `TestContinuationNeedsAPreviousEventOfItsSlotAndType` |

The old and the new count gave the same bytes for 30,000 random sets of reports, live and rebuilt (294,613 events). Every total of replica seeds 1 to 150 (100 slots) is the same.

## The whole runs, and what stands in the way

**The machine was never idle, so the released binary has no valid p99 here.** Builds and tests of the class `SCHED_IDLE` ran on every core. In up to two thirds of the instants, the kernel kept both of the
gateway's threads on one core for 200 to 400 ms, in turns of 4 ms, while such a task had the other (`perf record -C`). The floor seldom suffered that; why is not traced.

`experiments/spreadworkers/spread-after-preemption.patch` moves a writer to another core when a second writer has run on its own during one batch. It stands in for an idle machine, where
[no such patch gained anything](peak-load.md#what-failed). "After" includes the work on [queries](gateway-fan-out.md) and on overload.

| Validators | Build | Attestation p99 | ÷ floor | Slot event p99 | ÷ floor | Expired | Queries over 50 ms |
|-|-|-|-|-|-|-|-|
| 400,000 | Before | 117, 155 | 3.7, 4.1 | 364, 387 | 3.1, 3.3 | 0, 2,606 | 0, 1,165 |
| | After | 118 | 3.0 | 409 | 3.9 | 1,957 | 15,679 |
| | Before, with the patch | 240, 124 | 8.1, 2.6 | 498, 374 | 4.4, 2.2 | 0, 0 | 427, 330 |
| | After, with the patch | 62, 66, 67 | **1.3, 1.4, 1.9** | 171, 205, 159 | **1.1, 1.8, 1.4** | 0, 0, 0 | 0, 32, 0 |
| 1,000,000 | After, with the patch | 175 | 3.2 | 303 | 3.0 | 0 | 1,482 |

The first run before still counted late duties from their due time. In the run after without the patch, the gateway had about one core in half of the instants.

The patch is not in the product. Restoring a thread's affinity fixes it to that moment's set of processors, which Kubernetes changes, and a library must not move its host's threads. A gateway on a
saturated host therefore needs cores of its own.

**With 1,000,000 validators the aim is missed.** The median instant's last event is at 1.6 (attestations), 1.7 (slots) and 2.2 (aggregations) times the floor's. An instant of 18,000 events takes 95 to 173 ms of processor
time, of which 60% is the kernel's, and the queries take another 25 to 89 meanwhile. In the worst slots the broadcast outlasts the 167 ms between a slot's event and its attestations, so the two queue behind each
other. Only short slots have that. Those slots have the reorg's misses, or the same work at a slower rate on the loaded machine. In one, a validator list took 99 ms during the deliveries.

## What failed, and what was not built

- **The first merge of misses went row by row** unless the replicas' misses were equal, and a benchmark with equal ones showed 4 ms. Replicas resolve a reorg at different times, so theirs differ, and
  the real step took 50 ms. It now copies the runs that the same reports have in common.
- **Comparing a vote's bytes with its notice's**, the earlier design, saved the decoding but not the transfer. It also missed for the rest of an epoch after a reorg, when a vote lacks the validators
  that have already attested. A reference can name a subset.
- A digest of the rows would spare a replica the copy of its last notice (4 MB per gateway with 1,000,000 validators), but equal content would then be probable instead of compared.
- The status that each step rebuilds takes 1.8 per slot, so it stays.
- A cache of encoded headers would save 2% of a delivery, and a cluster index of contiguous rows 2%, at twice the time to build. Encoding all events at the notice would save 8 to 14%, and needs a
  second path through the cursor.
- The misses of a reorg still cost their slot's broadcast about 100 ms of processor time with 1,000,000 validators. 18 of those build their cluster index, while both writers wait.
