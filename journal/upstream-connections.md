# Upstream connections

## Problem

The first run of 40,000 processes had two upstreams per virtual machine, each with 2,500 event streams. After the reorg,
operators fired 26 events and answered 11 queries under the old root, up to 1.3 s late. Eight more violations were slow
resolves. After the mass start, operators of 30 upstreams resolved within 25 s. Those of the other two, which shared a
machine, took 62 s.

A rehearsal with the same load per upstream machine showed 28,000 TCP retransmissions there, and no accept queue overflow. The machines'
software tunnel drops packets in a burst, and a retransmitted `chain_reorg` arrives at least 200 ms late. The daemons'
logs were not kept, so that the events arrived late is an inference. A delay of 1.3 s is inside the lease, but the checker
allows 100 ms for an event's transport when no fault is declared. That allowance was not changed.

## Options

| Run of 40,000 processes | Stale events and answers | Start | Reorg | Requests until the reorg was resolved |
|-|-|-|-|-|
| Two upstreams per machine | 37 | 62 s | 12.1 s | 1,061,574 |
| One per machine, and no probe of a distant upstream whose head event is in transit | 0 | 17.2 s | 4.9 s | 558,472 |

The two changes were not run separately at this size. In a rehearsal with both, the two upstream machines retransmitted
about 150 and 450 segments. In virtual time, where no packet is lost, the second change alone saves about one request in 14.

Most of the burst is connection setup: an upstream accepted 12,500 connections in the first 3 s. A concurrent HTTP/1.1
request needs its own connection, and cancelling a hedge closes one. Letting the losing request finish would keep the
connection but spend the upstream's capacity. That was not tried.

## Processes per machine

| On 8 cores | CPU at 2 s slots | Slowest query |
|-|-|-|
| 625 | 33% | 220 ms, when all handle the reorg in the same instant |
| 312 | Not read | 66 ms |
| 250 | About 10% | 43 ms in the rehearsal; 28 ms on the 160 machines of the first full run |
