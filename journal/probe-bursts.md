# Probe bursts

## Problem

In the first `bifrost` run on separate machines, the busiest second of an epoch without a reorg had 4.9 times the mean
request rate. One head event starts the leases of all processes that share an upstream, and each probed 250 ms after the
next head was due. So every empty or late slot made all of them probe at once. The queue that this built looked like a
slow response, and they hedged: 4 to 5 requests per process in one second. At 12 s slots the normal variation of a
block's arrival was enough to trigger it.

## Method

`fleet_fixture_test.go` in `internal/sim/deterministic` runs 250 production state machines in virtual time against two
upstreams with a queue (latency p50 150 ms, p99 3 s; 3% empty and 5% late blocks). Fifteen configurations take under 10 s,
against four minutes for one run on real machines. Ranges cover three seeds. Each row includes those above it.

## Options

Requests per second in one epoch, with a capacity of 400/s:

| Change | 2 s: mean | Busiest | Ratio | 12 s: mean | Busiest | Ratio |
|-|-|-|-|-|-|-|
| Fixed lead of 2.75 s, always hedged | 122-243 | 981-1,157 | 4.6-9.5 | 51-75 | 1,165-1,204 | 16-23 |
| Random lead from 2 s to 3 s + slot/3, hedged in the last 1.5 s | 186-216 | 387-443 | 2.0-2.1 | 49-51 | 606-712 | 12-15 |
| Routine clock checks not hedged, and every 32 to 63 slots | 174-205 | 397-407 | 2.0-2.3 | 46-49 | 150-287 | 3.3-5.8 |
| A new boundary's first probe spread over one slot | 176-205 | 392-424 | 1.9-2.3 | 46-48 | 138-146 | 2.9-3.2 |

- With a capacity of 100/s at 12 s slots, the fixed lead let leases lapse: processes answered `unresolved` for 1.4 to
  6.8 s per epoch on average, although the mean load fitted. With the random lead none lapsed.
- The random lead has a cost. Some processes now probe before the next head is due, in every slot. At 2 s slots that
  raises the mean by about half in epochs with few empty slots, which also flatters the ratio. The peak is what needs
  capacity, and it fell 2.6 times at 2 s and 8 times at 12 s.
- Jitter only after the head is overdue would cost nothing in a normal slot. It was not built: the lease leaves about
  1 s for it, so the peak would stay at two requests per process and second.
- Part of the last ratio at 12 s is the noise of a small fleet. With 5,000 processes and four seeds it is 2.7 to 2.8.
- Wrong guess: that probes were the only burst. Once they were spread, the busiest second at 12 s slots was the clock
  check of all processes that had started together, exactly 32 slots later.

## Not a bottleneck

Syncs and maintenance were expected to collide on shared hosts, and were left alone. Clock errors spread the firing
instants over a second, and a process of four validators writes in few slots: with 250 processes per machine the median
excess lag equals that of `bifrost`. Time sources would align the instants. That was not run at this density.
