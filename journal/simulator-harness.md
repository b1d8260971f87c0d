# Keeping the simulator out of its own measurements

`dutysim run` shares a machine with the daemons that it times. All figures here come from a shared 32-vCPU VM with a load average of 28 to
50 from other work, so tails are noisy.

## Simulated upstreams took the daemons' CPU

Pinned to two cores, the demo failed: one query took 162 ms, half a second after the reorg. At that moment three simulated beacon nodes
encode the duties of 160,000 seats for two epochs while 16 daemons decode them. A real upstream has its own machine, so the beacon
processes now run under `nice`. Both variants ran at the same time, each on its own pair of cores:

| Seed | Same priority: slowest query, violations | `nice`: slowest query, violations |
|-|-|-|
| 1 | 71.5 ms, 2 | 45.1 ms, 0 |
| 2 | 77.2 ms, 2 | 24.9 ms, 0 |
| 3 | 49.5 ms, 0 | 79.8 ms, 0 (the runner itself was stalled for up to 58 ms, which the checker subtracts) |

The margin on two busy cores is still small. Low priority has a cost too: with 1,000 daemons at a load average of 72, three daemons still used
the old root 114 to 149 ms after a reorg. The beacon nodes had probably not sent the event yet; the history does not record when they do.

## Timestamps before parsing

A subscriber reads the clock when a socket read returns, copies the frame, and decodes it 40 ms later on another goroutine. With time
sources all operators fire at once, and the median quorum lag of attestations was 7.8 ms against an excess lag of 3.5 ms without. The
suspicion was that the runner queued the simultaneous events. It was wrong: from the daemon's `fired_at` to the timestamp, which includes the
daemon's own delivery, the median was 0.5 ms and p90 1.4 ms for the largest events. The rest is spent before the sync returns, with 16
bbolt stores on one disk.

A first run of `bifrost` had ten P5 violations, all in one slot. The stored records showed 49 operators with aggregation syncs of 80 to
168 ms in that slot, against a median of 2.2 ms. An aggregation has 167 ms at 2 s slots. On one machine, the shared disk is a single point
of failure that separate operators do not have.

## Child processes

A parent-death signal exists only on Linux. Instead, every child joins one process group whose leader is a shell that reads a pipe from
the runner and kills the group at end of file. That covers SIGKILL of the runner and children that are stopped by a pause fault.

## History size

`bifrost` writes 4.8 MiB for 80,000 events, 55,000 stored records and 256,000 queries. A 1,000-process cut of `per-seat` writes 1.1 MiB. A
first cut wrote 3.2 MiB, because it kept a sync committee of 512 among 1,000 validators, 40 times the share in the full scenario. That is why
`chain.sync_committee_size` exists.

## One machine with 8 cores

`bifrost` on one 8-core virtual machine, built from `d3de957` before that commit was rebased, had no violation and an excess lag p99 of
3.7, 3.5 and 2.9 ms for proposals, attestations and aggregations. The simulator's own idle timer was up to 7.6 ms late.
