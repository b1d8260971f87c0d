# Store format 2: what a record refers to, and who writes what

## Problem

Format 1 repeated a public key and a cluster in every duty: 3.8 GiB for a week of 40,000 validators, and 1.9 MB per commit at
1,000,000, so the firing lag grew with the list. Outcomes were never synced, and a power loss turned minutes of fired records into
`unconfirmed`. Zero-filling, rotation and outcomes shared the commit's goroutine. A start had no list and no duty sets.

All times are from a shared 32-core VM at a load of 25 to 45.

## Where a definition's fields live

`cd experiments && go run ./definitions -validators N` encodes one slot in each way with the store's encoders, and times a bare
write and `fdatasync` of those bytes. The set reference was built only this far: its encoding and its read path, without retention.
Three runs; rows only, for a week.

| Design | 40,000: commit | Week | 1,000,000: commit | Week | Its sync, p50 in ms (no rows: 0.82, 0.56, 0.72) |
|-|-|-|-|-|-|
| Inline, with packed columns | 76 KB | 3,670 MiB | 1.9 MB | 89 GiB | 1.83, 1.36, 1.72 |
| Indices and the digest of a stored set | 2.7 KB | 442-457 MiB | 59-63 KB | 10.5-12.3 GiB | 0.89, 0.52, 0.70 |
| **Indices and committee columns; names in a key table** | 5.2 KB | 245-252 MiB | 121-125 KB | 5.7-5.9 GiB | 0.94, 0.56, 0.79 |

The set reference was the plan, and lost. It gains 0.04 to 0.09 ms at 1,000,000. But every set must then last a week and repeats
the indices, it still needs a key table for the public keys, reading one slot decodes a whole set (40 to 50 ms at 1,000,000), and
a damaged set would cost records instead of a refetch. The committee fields are only 2 bytes once they are bit-packed; the 56 bytes
that mattered were the key and the cluster, which do not change from epoch to epoch.

The list file cannot serve as the key table: each reload writes one, and a week of hourly reloads would keep 0.5 GiB of them. So a
key table is a base plus one overlay of at most 1/16 of the list, and a row whose name is in neither carries it inline. A commit
therefore never waits for a table. Omitting definitions was not an option, because `dutyd records` prints them.

With every duty type, outcomes and preallocation, the week is 313 MiB (`BenchmarkStore`). The lag in process at 1,000,000 against
4 validators, p50 in ms of three runs side by side: 1.49 / 1.39, 1.49 / 1.48, 1.75 / 1.66.

## Writers

| Decision | Reason |
|-|-|
| The next log is zero-filled as a separate file, and the active one is never extended | A commit's `fdatasync` would flush another goroutine's zeros in the same file, and wait for its inode lock. A frame that does not fit is appended. |
| A commit rewrites its first page from memory and pads its last | The kernel then never reads a page for it. Padding frames to pages would have added about 4 KB to a 6 KB slot. |
| Outcomes go into the next commit, and at once into an unsynced file | With the commit alone, `dutyd records` and a restart after `kill -9` see `unconfirmed` until the next duty. An unsynced frame in the log would break the rule that only its last frame can be torn. |
| A list is a file, which a later commit names | 85 MB cannot be on the firing path, and the list must change atomically with its fence. |
| A head slot inside its epoch is not synced | It changes when blocks arrive, just before attestations are due. |

The independence of the writers is tested by committing inside each file system call of the others. Its gain on a busy disk was
not measured by itself.

## `dutyd records`

A checkpoint lists each segment's slots, its types and statuses, and its key tables, so a filter skips whole segments. On the week:

| Filter | Events | ms |
|-|-|-|
| A slot; an epoch and a key | 4; 2 | 8; 6 |
| An absent key; `missed` | 0 | 4; 2 |
| A key; a cluster; proposals | 3,150; 24,336; 2,016 | 900; 1,130; 640 |

The last row still reads every slot's metadata in segments that can match, which is about 15 µs per slot. An index per validator
would cost about a byte per duty and a writer of its own, and was not built.

**Wrong guess: variable-length differences are the best encoding of sorted indices.** They are the smallest (297 MiB against 313),
but cost a mispredicted branch per index, and a filter by key took 3.1 s. Bit-packed distances from a straight line can be
searched in place: 1.2 s.

## What the tests found

- A start read an unsynced frame that named a new list, and deleted the old list. A power loss then took the frame. Files that a
  process finds are now kept until its first commit (seed 236 of the crash test).
- At a log size of twice the previous length, a small store with a short retention was mostly zeros. The size now follows the
  length that the active log would reach.
- The crash test itself reported a lost commit (seed 331) that a durable fence covered, because that fence's commit had not returned.
