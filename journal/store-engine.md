# Store engine: bbolt, a WAL library or a segment log

## Problem

Every duty waits for one durable commit, so the commit is most of the lag that the code controls. The first store was bbolt (tag
`baseline`). Writing it showed faults besides speed: it syncs twice per commit; an unsynced outcome needs `NoSync`, which risks the
whole file at a power loss; its exclusive lock made `dutyd records` copy the database; it reports corrupt pages by panicking; and
the fault injector could not reach its writes and syncs.

## Method

```sh
cd experiments && go run ./store -size 70000 -commits 200    # -stores 200 -commits 10 -warmup 3 for the last two columns
```

Candidates alternate commit by commit in random order, with 5 ms idle before each, and each one's last commit is read back. The
sizes are those of one duty and of a slot at about 40,000, 400,000 and 1,000,000 validators; the two large ones have 100 commits a
run. The others commit raw bytes; "dutyd store" also encodes its frame and writes the rollback marker. The machine was a shared
32-core AMD EPYC VM at a load of about 40, with a virtual disk and ext4 without a journal. Other jobs used the disk, so differences
of a few milliseconds in p99 are noise.

## Results

p50 / p99 in ms, each as the range over three runs.

| Candidate | 100 B | 70 KB | 700 KB | 1.9 MB | 200 × 100 B | 200 × 70 KB |
|-|-|-|-|-|-|-|
| zero-fill+fdatasync (floor) | 0.70-0.80 / 3.0-5.8 | 0.71-0.82 / 2.17-6.8 | 1.18-1.40 / 2.07-4.5 | 1.98-2.19 / 4.4-12.7 | 8.3-9.5 / 12.0-16.3 | 10.7-11.9 / 16.6-47 |
| dutyd store | 0.79-0.96 / 2.47-4.8 | 0.81-0.87 / 2.97-4.2 | 1.26-1.47 / 2.03-6.0 | 2.11-2.37 / 3.7-4.8 | 8.3-8.9 / 12.9-15.1 | 10.2-11.2 / 17.5-28 |
| bbolt | 1.32-1.70 / 5.9-10.1 | 1.83-1.95 / 4.9-9.6 | 4.5-5.3 / 9.2-11.5 | 10.7-11.0 / 33-51 | 17.1-24 / 49-56 | 49-59 / 81-110 |
| tidwall/wal | 0.70-0.84 / 3.4-4.7 | 1.17-1.32 / 32-39 | 2.22-2.61 / 80-115 | 4.5-11.7 / 72-104 | 9.4-10.5 / 12.9-16.0 | 18.1-21 / 27-36 |
| append+fdatasync | 0.69-0.84 / 1.70-5.8 | 1.15-1.27 / 3.1-7.3 | 1.73-2.09 / 2.69-5.5 | 3.1-9.7 / 6.1-13.8 | 8.0-9.6 / 14.0-15.2 | 17.9-21 / 29-34 |
| fallocate+fdatasync | 0.64-0.90 / 1.98-4.9 | 1.00-1.04 / 4.2-9.4 | 1.44-1.67 / 2.44-6.9 | 3.0-9.2 / 7.1-18.6 | 7.7-9.1 / 12.4-17.8 | 17.5-18.3 / 23-28 |
| zero-fill+evict+fdatasync | 0.66-0.82 / 2.04-6.2 | 0.96-1.10 / 2.57-5.8 | 1.47-1.61 / 2.25-6.9 | 2.65-8.8 / 4.5-16.3 | 8.4-9.2 / 12.6-15.5 | 14.2-15.5 / 20.0-28 |
| zero-fill+O_DSYNC | 0.68-0.91 / 2.64-5.6 | 0.73-0.84 / 2.62-5.2 | 1.16-1.42 / 1.74-6.2 | 1.88-2.16 / 3.2-4.6 | 8.5-9.5 / 12.8-15.8 | 10.5-11.0 / 17.5-35 |
| append+O_DIRECT+fdatasync | 0.67-0.78 / 2.23-4.0 | 0.91-1.01 / 2.03-5.2 | 1.55-1.75 / 3.1-4.2 | 2.71-3.5 / 5.4-6.9 | 7.7-9.3 / 12.2-14.8 | 17.1-21 / 29-35 |
| fallocate+O_DIRECT+fdatasync | 0.64-0.76 / 1.60-4.1 | 0.74-0.85 / 2.27-4.9 | 1.39-1.48 / 2.01-4.6 | 2.51-2.92 / 4.2-7.1 | 8.1-9.3 / 11.2-14.2 | 17.8-19.9 / 23-47 |
| zero-fill+O_DIRECT+fdatasync | 0.66-0.82 / 2.76-6.8 | 0.70-0.79 / 1.61-3.6 | 1.19-1.48 / 1.88-5.1 | 2.41-2.57 / 4.0-6.5 | 6.9-8.8 / 13.6-16.7 | 11.6-14.7 / 18.6-24 |
| zero-fill+O_DIRECT+O_DSYNC | 0.66-0.76 / 3.3-4.0 | 0.68-0.76 / 2.43-3.7 | 1.29-1.44 / 2.21-4.9 | 2.27-2.49 / 3.9-7.0 | 8.0-8.6 / 12.1-14.8 | 12.7-13.9 / 18.2-21 |

The segment log with zero-fill and a plain `fdatasync` ships. Its p50 is 1.1 to 1.2 times the floor's; bbolt's is 2 to 5 times.

- **tidwall/wal v1.2.1** is near a plain append at the median, but its p99 is 32 to 115 ms from 70 KB up. It has no file system
  interface for the fault injector either. hashicorp/raft-wal was not measured: the newest release available was from 2023.
- **Zero-fill by itself** gains 0.45 ms at 70 KB over an append, 1.1 to 7.5 ms at 1.9 MB, and nothing at 100 B.
- **Wrong guess: the gain of zero-fill is block allocation.** With the zeros evicted from the page cache, most of it is gone (1.0
  against 0.75 ms at 70 KB). Allocating cache pages costs more, probably because the VM touches that memory for the first time: in
  a first run, ten minutes after boot, all three buffered candidates without cached pages took 10 ms at 1.9 MB, against 2 ms. That
  is also why `fallocate` gains little. So the store fills a few slots ahead of the write position, and not a whole segment, whose
  pages could be evicted in the hours before their use. That also removed the need to predict a segment's size.
- **Wrong guess: `O_DIRECT` wins at large sizes.** It ties up to 700 KB and loses 0.4 ms at 1.9 MB. It would also need an aligned
  copy and a fallback for file systems that refuse it. `O_DSYNC` ties.
- **200 stores at one instant** take 8 to 9 ms at 100 B with any single-sync design. The disk is the limit.

## Smaller decisions

| Change | Its own effect |
|-|-|
| Keep the marker open, and reopen it once a slot | p50 above the floor at 100 B, three alternating runs: 0.16, 0.17, 0.19 ms before; 0.11, 0.10, 0.09 ms after |
| An event can point to rows earlier in the file | An aggregator event of 1,000 rows adds under 512 bytes instead of 65 KB, which halves the store |
| Outcomes in a second file | Not timed. A commit never flushes them, and only a log's last frame can be torn, so any other invalid frame is corruption |
| A checkpoint lists all earlier segments and live fences | Open scans one segment whatever the retention, and pruning cannot lose a fence |
| A new segment for each process and after each failure | Costs one directory sync. With the log reused after a failed sync, the crash tests lose acknowledged commits |

## What the tests found

- `dutyd records` silently skipped a corrupt frame in the middle of the newest log, because the log's required length was taken
  from its valid prefix. It is now the offset of the last frame.
- Nine defects were planted, one at a time: no sync, no directory sync, a log reused after a failed sync, no log ID check, the
  marker written before the fence, fences not carried forward, the last frame not carried forward, the marker's position not
  required, and the marker's segment pruned. The tests caught eight. The last one got a test of its own.

Not tested: real power loss, a real full disk (ENOSPC is injected), a journaling file system, a cold page cache, and macOS beyond
compiling.
