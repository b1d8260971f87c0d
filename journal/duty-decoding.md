# Decoding duties and lookups

## Problem

For 40,000 validators an attester response has 10.2 MB and a lookup 19 MB. The process may use 40 MiB and 0.25 CPU
seconds per epoch, and must be ready 200 ms after a restart. Hedged attempts can be decoded at the same time.

All figures: shared 32-vCPU AMD EPYC VM under other load, Go 1.26.8, two cores, the range of three alternating runs.

## Decoders and sets

`go test ./decode -bench . -benchmem` in `experiments/`: 40,000 attester rows from memory, each row checked.

| Decoder | Set | ms | MB allocated | Allocations | MB retained |
|-|-|-|-|-|-|
| encoding/json, whole body | structs | 218-258 | 78.9 | 397,566 | 5.25 |
| encoding/json, whole body | columns | 161-214 | 66.7 | 397,209 | 0.59 |
| encoding/json, row by row | structs | 197-220 | 17.3 | 397,555 | 5.25 |
| encoding/json, row by row | columns | 189-217 | 5.1 | 397,198 | 0.59 |
| json v2 reflection, row by row | columns | 67-84 | 0.6 | 59 | 0.59 |
| jx, streaming | columns | 47-55 | 5.5 | 280,206 | 0.59 |
| jx, whole body | columns | 39-50 | 23.8 | 69 | 0.59 |
| **jsontext tokens (shipped)** | columns | 54-59 | 1.0 | 128 | 0.59 |
| Floor: `jx.Valid`, converts nothing | none | 16-17 | 0 | 0 | 0 |

The shipped row is the whole client call. It also encodes the request (0.3 MB) and checks for missing and repeated
members, which no other row does.

Each change by itself:

- Columns: 8.9 times less retained memory, 12 MB less garbage.
- Streaming: 62 MB less garbage, and no change in time that exceeds the noise.
- Tokens instead of encoding/json: 3.6 times faster.

The plan was jx. Its source shows that it copies every object key when it reads from a stream, which is seven
allocations per row. With the whole body it is the fastest, but its 23.8 MB is most of the memory budget. jsontext
(`go-json-experiment/json`, the standard library's `encoding/json/jsontext` from Go 1.27) streams without allocating.

The shipped decoder takes 3.4 times the floor. Its profile is flat: string scanning 16%, hex decoding 5%, `ParseUint`
6%, member lookup 7%. Closing the gap needs a parser of our own, which was not built.

## Lookups

The first version collected all rows, 80 bytes each, and then applied them. That step took 2.8-3.0 s for a million
validators and could not be cancelled, against a shutdown limit of 100 ms. It also dropped a validator silently if a
response gave two keys one index.

`go test ./internal/dutyset -bench Registry`, public keys in random order:

| Change | Step | 40,000: before, after (ms) | 1,000,000: before, after (s) |
|-|-|-|-|
| Rows go straight into the columns; sort 32-bit prefixes | lookup | 65-76, 55-71 | 2.8-3.0, 2.9-3.1 |
| Filter the sorted columns instead of sorting again | reload | 81-89, 41-54 | 4.2-5.0, 2.9-3.4 |
| Find a row's entry through buckets of key prefixes | lookup | 41-54, 36-46 | 2.7-2.9, 1.7-2.1 |
| Hash the cluster ID of adjacent validators once | create | 29-30, 21-24 | 0.84-1.00, 0.71-0.90 |

Wrong guess: that sorting dominated the lookup. The first change gained no time, and the profile then showed half of it
in binary searches. It stayed because it removes the row buffer and moves the searches into the decoding, which a
cancellation ends.

`slices.SortFunc` cannot be interrupted, but its comparator can return 0 once the context is cancelled, and pdqsort then
ends in linear time. At a million validators, eight cancellations of the sort returned in 1-7 ms. Of 16 cancellations of
a request, 13 returned within 3 ms and three took 46-72 ms. The loops that encode a request body did not check the
context; they do now.

## Start to ready: a miss

Before the last two changes, the real daemon with 40,000 public keys was ready after 375-458 ms (five starts, load
average 21, 430-520 ms of CPU, peak RSS 27-29 MiB), of which 117-151 ms passed before it listened. Reading the list,
the lookup and the first duty request depend on each other, and the two responses alone take about 130 ms to decode.
The two changes save about 15 ms. Reaching 200 ms probably needs the lookup off that path, for example by saving its
result. That came later: see [restart time](restart-time.md).

With 4 validators: 21-23 ms and 12.6 MiB. With 400,000: 4.0-4.1 s and 146-150 MiB. With 2,000,000: 19.4 s and 683 MiB.

## Compact rows

Decoding was a third of a restart at a million validators, and the largest background load beside queries. Servers write every row of a
response in one layout. So the tokenizer reads the first row, and rows with the same member order and no white space are then matched
directly in the read buffer. The tokenizer never sees them. It still reads every other row, those that span two buffers, and every error.
`FuzzCompactRows` compares both paths.

| `BenchmarkExecute`, 40,000 rows, alternating, ms | Before | After |
|-|-|-|
| Attesters | 61, 61 | 25, 25 |
| Lookup, with reads that end at each `}` | 107, 105 | 115, 111 |

So only duty responses end their reads at a row. Lookups have nested rows and are off the path of a restart, so they keep the tokenizer.
What remains is flat: hex decoding 18%, encoding the request 13%, integers 10%, copying 10%.
