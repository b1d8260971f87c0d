# Signers in the margin, and the commands at 1,000,000 validators

## Who is a signer

With no signer attached, `dutyd quorum` said `healthy`. The status now shows each subscriber's filter, and the report decides.

- A new stream parameter for monitors would be refused by nodes of 0.3.0. Those already show the name `dutyd watch`, so the prefix `dutyd ` marks a subscriber that signs nothing.
- Requiring all six types would report a lost quorum for a cluster that has chosen not to aggregate. So an optional type counts once any operator's signer receives it.
- A stock client has no subscription and no identity. Counting any active client for all clusters would hide the loss of one of several. Its attester requests name its validators,
  but after a restart of dutyd it need not repeat them for two epochs, and some clients probe with one index. So it counts for all clusters in those epochs, and then for the ones that it has named.
- Filters use the operator's own cluster ID, which can differ from the others'. So the signers' types are resolved per validator, and are part of the set of its holders.

## Tokens that hide clusters

A model that had read only the manual gave one of four operators a token of two clusters. The report then had 9,998 clusters without a margin and 20,514 lost duties, all false.
Calling every such operator a possible member is exact, but in a collective most tokens hide most clusters, so each lost quorum would become `unknown`, and its alert with it.
They now count only while the visible members and the unread operators are too few for a margin. A cluster with a hidden member can therefore still read worse than it is, beside an
unrelated operator that is down, or if it has more than `--threshold` + 1 operators. It never reads better.

## Where the time went

1,000,000 validators in 250,000 clusters, on loopback, 18 shared threads with a load average of 20 to 60. The floor is one HTTP response of the same size.

| Command | Bytes at 0.3.0 | Needed | Floor | Cause |
|-|-|-|-|-|
| `duties` | Up to 530 MB of definitions (computed) | 6 kB | 1 to 3 ms | It downloaded 256 sets to count them. |
| `validators` | 195 MB | The same | 76 to 107 ms | It held the body, the decoded list, a string per cell and `text/tabwriter`'s copy. |
| `quorum`, per operator | 195 MB, and 26 MB of events | 62 and 26 MB | 34 to 48 ms | Hash tables by validator, by duty, and by duty and operator. With the same bytes, dense tables alone take 21.3 s to 3.4 s. |

## Each change by itself

| Change | Before | After | Runs |
|-|-|-|-|
| `GET /v1/upcoming` counts on the node | `duties` 2.8 s | 0.01 s | 1 |
| Decode while the list arrives; rows without allocations; an aligner of its own | `validators` 8.4 s, 1.3 GiB | 1.6 s, 144 MiB | 1 |
| Dense tables and shared operator sets, against nodes of 0.3.0 | `quorum` 21.3 s, 1.9 GiB | 3.4 s, 363 MiB | 1 |
| `Prefer: return=minimal` | The response: 0.48-0.58 s | 0.36-0.39 s | 3 |
| No `jx.Writer` for plain text | Encoding: 593-607 ms | 513-547 | 3 |
| An interpolation search for the cluster ID | 513-547; scattered clusters: 671-729 | 470-481; 535-583 | 3 |
| Those two, and one coroutine switch per page | The response: 0.99 s | 0.48-0.58 s | 1, 3 |
| A tally of 12 bytes instead of 40, and a preallocated list | `quorum` 2.8-3.9 s | 1.9-2.6 s | 3 |
| An ASCII test before `unicode.IsGraphic` | `validators` 1.34-1.83 s | 1.16-1.64 s | 3 |
| Decoding parts as byte slices | `validators` 1.60-1.74 s | 1.34-1.46 s | 3 |
| Sorting batches instead of rows, when every duty lacks its quorum | `quorum` 7.4-9.2 s (0.3.0: 39.7 s) | 4.2-5.4 s | 3 |
| Merging a gateway's events, at 40,000 validators | `quorum` 0.93-1.03 s | 0.63-0.67 s | 3 |
| The same, and only sync messages for a margin outside a fence | `maintenance` 0.41-0.51 s | 0.27-0.34 s | 3 |

The [benchmarks](earlier-benchmarks.md#commands) have the result. On the same four nodes, the old and the new code gave the same JSON for 10,000 clusters and up to 77,842 rows without a quorum.

A preference header needs no fallback: a node of 0.3.0 ignores it, and the same decoder reads its answer. A query parameter would have been refused.

## What is left

`validators` is 15 times its floor, and `quorum` 50 times. Both are now bound by one thread that decodes JSON, and `quorum` also by a cache miss per firing. A binary list and bitmaps of
firings would approach the floor, but would be a second encoding of both routes, on the gateway too, for commands that take 0.2 s at 40,000 validators. I did not build them.

Remembering the previous cluster's ID and allocating once per validator gained 90 ms on adjacent clusters but 30 on scattered ones, against 55 and 140 for the interpolation search. I kept only the search.

## Decoding by layout

The JSON decoder was 47% of the samples of `validators --json`. Elements with the exact layout of the node's encoder now bypass it. On an idle EPYC machine, side by side,
each figure the median of three commands whose output is discarded:

| 0.3.0 | Without | With | The node's response alone |
|-|-|-|-|
| 4,481, 4,202, 4,179 ms | 909, 830, 982 | 694, 743, 787 | 503, 497, 585 |

The command prints nothing until the list is complete, so the rest is its own encoding, after the response.
