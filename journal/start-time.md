# From exec to the first firing

## Problem

With the list and the sets in the store, a restart inside an open window fired after 56 ms at 40,000 public keys and after 496 ms
at 1,000,000. The targets are 50 and 300 ms. `go run ./bench -cases first-firing` measures it on two processors, beside a floor: a
new process that hashes the list, reads and checksums 80 bytes per validator, and syncs twice.

One traced start at 1,000,000: 20 ms to open the store, 345 to load the list and two sets, 113 to hash the list file, 40 to read
the epoch's records, 33 for the batch, and 15 for the commit.

## Changes

The machine's load was 22 to 45, so the p50 of equal code varied by 100 ms. Each figure is that phase in the trace.

| Change | Its own effect at 1,000,000 |
|-|-|
| Hash the list file beside the load | The 113 ms leave the path |
| Clear each chunk of a column before decoding into it | Load 290-440 ms before, 200-270 after |
| Use the stored key table while its keys are being verified | The first commit had encoded 1.9 MB of inline names, in 20 to 80 ms |
| Compare a set's validators and the key table with the list in place, and take keys from the list | 32 MB less to allocate and 48 MB less to read; not separable from the noise |

**Wrong guess: the garbage collector.** `GOGC=off` changed nothing at 1,000,000 (457 against 459 ms). The profile had 2.4 ms per MB
in `memmove`, and the floor 1 ms. The likely cause is that a nil check reads each new page before the copy writes it, which takes two
page faults; writing first removed most of the difference. `MADV_POPULATE_WRITE` saved only a fifth of a fault's cost, and huge pages were six
times slower on this VM. Mapping the file would avoid the faults, but turns a read error into a signal.

## Result

p50 / maximum in ms, three runs of 8 restarts:

| Validators | First firing | Floor, p50 |
|-|-|-|
| 40,000 | 39 / 43, 41 / 62, 42 / 62 | 17, 18, 18 |
| 1,000,000 | 300 / 373, 316 / 445, 328 / 402 | 177, 173, 179 |

At 1,000,000 that is 1.7 to 1.8 times the floor, and misses the target. What remains is serial: the map of 250,000 cluster names
takes 25 ms, the two sets about 70, and the epoch's records and the first batch 35. The store has no goroutines, so the second
processor is idle once the hash is done.

## Later

On two idle machines, pinned to two processors, p50 of 8 restarts in ms, two runs each:

| Code, at 1,000,000 | Machine A | Machine B | Floor, A; B |
|-|-|-|-|
| Before | 302, 265 | 381, 376 | 162-169; 187-197 |
| Decode integer arrays a chunk at a time, and build a batch in short loops (one run) | 273 | 305 | 165; 188 |
| Also the cluster names as sorted columns instead of a map | 239, 254 | 275, 281 | 168-170; 194-199 |

A trace had the stored list's arrays at 130 ms, with one call of a closure per element, and per byte of the cluster names. Reading them straight
into their memory would need `unsafe` and one byte order, and decoding the two sets side by side a goroutine in the store. Neither was needed.
