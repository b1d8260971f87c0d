# The upstream client

## Problem

Release 0.1.0's client held policy that no seed ran: two concurrent requests for the identity, three fallbacks, batch splits. Each failed
before an ordinary proxy or node.

| Input | Result in 0.1.0 | Cause |
|-|-|-|
| nginx `limit_req` at 20 requests/s without `burst` | Not ready after 60 s | Genesis and spec were one attempt, and the success was discarded with the other's rejection |
| The same before a node without v2 proposers or the POST lookup | The same | By reading, a second cause: the fallback followed the 404 at once, so the limit would reject it every time |
| Lodestar 1.5.1 | The stream never opened, and the test passed on probes | The subscription began with `head_v2`, which that server never answers |
| 500 for a request that names an exited validator | No attestation, and no log line with the status | Every request named all validators |
| 400 for the POST lookup; a number without quotes | No duty | Only 404, 405 and 501 fell back; small documents had another decoder than rows |
| Sync rows without positions | "Not assigned" | The builder skipped them |
| A proposer for slot 0 | It fired | |

## Structure

`upstream.Client` is one request per call. `internal/adapter` validates and builds sets for every implementation, without a goroutine or clock.
`exchange.Negotiation` is the state between attempts: the variant, the batch size and the completed batches.

| Option for fallbacks | Verdict |
|-|-|
| In the same attempt, as before | Starves behind a rate limit |
| A pause before the fallback | A constant that encodes one proxy's rate, and a clock in the client |
| Remember the fallback until the stream closes | A proxy that closes every stream would erase it before the retry |
| **Remember it for 5 minutes, and alternate if it is refused too** | Chosen. Costs one refused request per route and 5 minutes. |

| Option for batches | Verdict |
|-|-|
| One request per attempt, each returning the builder | Hedges share the builder, so each batch needs a copy: 49 copies of a 2,000,000-validator registry. Not built. |
| **All batches in one attempt; a failure returns the builder** | Chosen. Only a retry copies. The rows of a truncated batch have no verified root, so that attempt's progress is dropped. |

The GET lookup lost its eight concurrent requests. 40,000 validators are 625 round trips on a node without the POST route.

## Exited validators

| Option | Verdict |
|-|-|
| Never request a validator that the registry shows exited | A lookup from a fork could show a wrong exit, which nothing would correct. It also misses an exit after the lookup, since active validators are not looked up again. |
| Bisect the failing request | On a node that fails every request, 2n requests |
| **After a 400 or 500, leave out inactive validators; if that fails, look all up again, once per epoch** | Chosen. A healthy node sees no change. |

A validator that fails a request while the lookup shows it active is not isolated.

## Head topics

Listing `head_v2` last would work on Lodestar 1.5.1, which drops the topics after an unknown one, but not on a server that never answers
such a list. So a subscription has one head topic. `head` comes first, because every current server has it. That also removed the rule
that ignored `head` after the first `head_v2`.

## JSON libraries and row parsers

The module had encoding/json, jx and jsontext, the last only here, and a second row parser for compact rows.
`BenchmarkExecute`, 40,000 rows, two cores of a busy machine, three alternating runs per series:

| Series | Decoder | Attesters, ms | MB allocated | Lookup, ms | MB allocated |
|-|-|-|-|-|-|
| 1 | 0.1.0: jsontext and compact rows | 23, 23, 23 | 1.0 | 89, 97, 94 | 8.7 |
| 1 | jx alone | 56, 61, 63 | 5.8 | 95, 96, 103 | 18.6 |
| 2 | 0.1.0 | 21, 12, 21 | 1.0 | 65, 61, 81 | 8.7 |
| 2 | **jx and compact rows** | 11, 10, 17 | 1.1 | 46, 55, 61 | 18.6 |

jsontext is gone. jx copies each key that it reads from a stream, and the interface passes IDs as a slice, which together double a lookup's
garbage. A start that has its stored lookup sends none.

Wrong guess: that the compact parser could go too, since a restart will load its sets. jx alone takes 2.6 times as long, and a decoder of that
speed gave [queries of up to 53 ms](latency-under-load.md#the-slowest-query-saturation-during-a-refetch) during a refetch, against 22 ms with compact
rows and a limit of 50. It was removed, and put back. It needs no access to the decoder's buffer now: reads end at each `}`, so that buffer is empty after a row.

## Failed on the way

The adapter first quoted an invalid spec value in its error. The credentials test caught that: only the client knows what to redact.

## Why `adapter`, `beaconhttp` and `exchange` stay three packages

Three packages lie between the state machine and a beacon node, so each merge was examined for a layer that it would
remove. This is a reading of the imports and types; no merge was built.

| Merge | What it would remove | Verdict |
|-|-|-|
| `adapter` (1,390 lines) and `beaconhttp` (1,720) | Nothing. The public `upstream.Client` lies between them, and a host's own client or the simulated node needs the adapter's validation without HTTP. `beaconapi` uses `beaconhttp` without the adapter. | Rejected |
| `exchange` (580) into `adapter` | One import, and no conversion. Five packages of the core would then import a package that starts goroutines and performs I/O, and the lint could no longer show that the core is pure. | Rejected |
| `exchange` into the core | One package name. The adapter would import the core, and the lines would only move. | Rejected |
| `exchange.Event` replaced by `upstream.Event` | One conversion of 20 lines. That conversion also rejects a zero root, and adds the upstream's index and the stream's opening and closing, which the public type lacks. | Rejected |
