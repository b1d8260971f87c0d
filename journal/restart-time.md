# Restart time

## Problem

A restarted node with 40,000 validators was ready after 277 ms with a list of indices and 343 ms with public keys; the target is 200.
Reading the list, the validator lookup and the attester request depend on each other. The lookup has the largest response, 19 MB.

## Options, each by itself

Medians of `go run ./bench -cases restart-40k` in ms, three runs with old and new side by side, on shared 32-core AMD EPYC machines.

| Change | Before | After | Decision |
|-|-|-|-|
| Cache the lookup in the data directory: indices | 315, 656, 442 | 186, 403, 255 | Kept |
| The same with public keys | 341, 891, 595 | 206, 548, 333 | |
| Hash each cluster ID once, through a map: public keys | 217, 226, 238 | 214, 231, 240 | Rejected: no gain |
| No per-character scan of rows without quotes or comments (`BenchmarkLoad`, alternating) | 55, 52, 54 | 36, 39, 41 | Kept |

Not built: a JSON parser of our own, because both responses would remain on the path; and fetching duties beside the lookup, because one
unknown index fails a whole request.

## Why the cache is safe

A running process never looks up a validator again once it has an activation epoch: an exit shows as an omitted attestation. The cache holds
exactly those validators, so a restarted process knows what it would have known had it kept running. The others are looked up as before.

The risk is that a wrong lookup now survives a restart. So the file is written only while the node is ready, when an attester response has
confirmed the active validators' keys. It names its chain, has a checksum and can be deleted. It is not synced, since a damaged file costs
only a lookup. It takes 72 bytes per validator and is rewritten when the confirmed validators change.

At first it seemed to gain nothing at 400,000 validators. The benchmark killed each process at the moment it was ready, before the file
was written.

## What remains

Two restarts with public keys and debug logs on a loaded machine: 59-73 ms to start and read the list, 34-35 ms to build the registry, 42 ms
to open the store and apply the cache, and 73-87 ms for the attester request. A first start still needs the lookup.

## A million validators

A restart with public keys in random order took 5.3 s without upstream latency, and a first start 6.9 s. Seconds of CPU in one profile each,
on two cores of a busy machine:

| Step | Before | After | Change |
|-|-|-|-|
| Read the list | 1.23 | 1.16 | A table with linear probing instead of a map gained 0.06 and was removed: both wait for cache misses |
| Sort the list | 0.61 | 0.20 | A radix sort of 32-bit prefixes, then one permutation |
| The rest of the registry, and the digest | 0.67 | 0.65 | |
| Apply the cache | 0.91 | 0.71 | The same sort |
| Fetch the duties | 1.70 | 1.05 | [Compact rows](duty-decoding.md#compact-rows). The second profile includes part of the next epoch's fetch. |

That gave 3.7 s. All compressed keys start with the same two bits, so three quarters of the lookup's buckets were empty. Skipping the shared
bits gave no gain above the noise (3.7 s); it stayed because it costs no memory.

[The scenario with a reorg and a crash](latency-under-load.md#1000000-validators) still had 96, 40, 71 and 58 violations. The last run had two kinds:

- Refused connections, because the port opened after the list was read. It now opens first, and queries answer `unresolved` until the
  scheduler exists. A subscription waits instead, because a 503 ends a stock `EventSource`.
- A refetch beyond its allowance. A million indices took three sequential batches of 4 MiB, each with the upstream's latency. A duty request
  may now have 16 MiB. Lookups keep 4 MiB, because each hedged attempt holds its own batch.

With both changes that seed had no violation. Not built: overlapping the list, the cache and the first requests, which the library's
`New` and `Run` order.
