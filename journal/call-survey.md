# Every other call at 1,000,000 validators

## Problem

The benchmarks timed single queries, whole slots and streams. `go run ./bench -cases survey` times the other calls of the library, the HTTP API and
the CLI, each with new inputs and beside the size of its output. The daemon has two cores of a virtual machine. Cells are medians of three, in ms.

| Call at 1,000,000 validators in 250,000 clusters | Output | Before | After | Cause |
|-|-|-|-|-|
| `GET /v1/validators?cluster=` | 1 row | 466 | 1.0 | It built every validator's status, then compared the cluster's ID. It now scans the column of cluster keys. |
| `dutyd validators --cluster` | 1 row | 544 | 10 | The same |
| `GET /v1/validators` | 185 MiB | 2,661 | 695 | `encoding/json` per row |
| `dutyd validators --json` | 185 MiB | 10,788 | 3,951 | The same in the client's decoder |
| `dutyd validators` | 154 MiB | 14,559 | 7,963 | The same. The rest is aligning the table. |
| `dutyd quorum`, two operators | 1 KiB | 18,523 | 8,407 | The same. It still downloads each operator's list. |
| `GET /metrics?clusters=true` | 15 MiB | 3,953 | 2,807 | Unchanged: the difference is noise. It held up `/readyz` meanwhile, and now has its own queue. |
| `dutyd duties` | 3 KiB | 2,057 | 1,927 | Unchanged. It downloads every slot of two epochs to count the rows. |

A later run on a slower machine had 989 for `GET /v1/validators`, 11,851 for `dutyd validators` and 17,528 for `dutyd quorum`, so the last two gains are
uncertain. `dutyd duties --cluster` sends a request per slot and type: 43 at 40,000, and 170 to 292 here. Every other call took under 35 ms, or time in
proportion to its input or output.

## Left as it is

`dutyd quorum` and `dutyd duties` would need summary endpoints, for commands that a person runs and that take 0.4 and 0.2 s at 40,000 validators.

`dutyd records` over a whole week of 40,000 validators reads every slot's header, 8 µs each: 416 ms for 2,016 proposals, 602 for one key's 3,150
events, and 838 for a cluster's 24,336. Bounded by a slot or an epoch, or for an absent key or status, it takes 1 to 4. An index by validator would be another
structure to keep consistent across crashes, for half a second.
