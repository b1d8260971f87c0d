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
