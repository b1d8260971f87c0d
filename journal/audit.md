# Audit on separate machines

## Problem

The repository's checker, simulated node and daemon have the same authors, so they can share a wrong assumption. An earlier black-box
audit ran on one machine, with 64 validators, tmpfs and injected clock faults. A model that wrote none of the product therefore listed
the promises, and wrote a new mock upstream, recorder and checker. They share no code with the repository and are not part of it.

## Promises and checks

| Promise | Check on the record |
|-|-|
| P1: every slot once, in order, across reconnects, restarts and a lost disk | Each subscriber has consecutive slots to the end, no repeated ID, and each duty event behind its slot's |
| No subscriber is evicted; filters; status at delivery | A stream ends only with a fault. Each firing reaches each subscriber with the same rows, unless the disk was lost. A replay shows nothing as in time. |
| A miss is reported | Each known canonical duty has one outcome |
| P2: at most once | No identity has two IDs, over all streams and all data directories, including the wiped ones |
| P2: durable, inside the window | `dutyd records` has each delivered firing, and only the last commit before a crash is `unconfirmed`. `fired_at` and the receipt are inside the true slot. |
| Right content; a reload takes effect | Each definition equals the mock's under the event's root. No removed validator fires. |
| P3: right and fresh | Each answer equals the mock's. Its root is canonical 100 ms after a winning upstream's event, or a lease after that upstream had it. |
| P3: 50 ms | Time at the client, beside a bare HTTP round trip to another process on the same host |
| P4 | Exit status 0 within 100 ms of SIGTERM, and no firing after it |
| P5, the three guarantees of the vote, stored sets, fences, the epoch lock | Each operator fires each [required duty](../docs/checker.md) within 1.1 s, under no other root while the set is settled. The quorum follows from that. |

Not covered: the library, time sources, `--commit-lead`, `--trust-store`, notices, `/readyz`, a full disk, a new boot ID (a reboot
deletes the runtime directory), and chains before Fulu. The earlier audit's 609 scenarios cover some of these; see below.

## Method

Nine virtual machines with 24 cores: four operators, three for upstreams, one for subscribers and one for queries. Six chains run at
once, with 2 s and 12 s slots and one, two and three upstreams. So an operator's three cores run six daemons, each with default settings
and 40,000 validators. Each daemon serves about 125 queries a second and 104 subscribers: live, reconnecting, replaying, one that stalls for
up to 110 slots, and 100 for a cluster each. True time is one machine's monotonic clock, transferred to within about 1 ms.

| Target | Faults |
|-|-|
| Each daemon, about every 20 s, half of them at a due time | Kill, SIGTERM, pause, reboot, wipe, restore of a live copy, reload of the validators or upstreams |
| Its host | Power loss that drops unsynced writes; 20 to 50 IOPS; 5 to 20% packet loss; partition from one or all upstreams, also one-way, or from the clients |
| Its kernel's clock | Offsets of up to ±490 ms and steps between them; steps of −30 s to +1 h |
| Each upstream | Down, hung, 503, silent stream, frozen, two epochs behind, on a fork, optimistic on a fork |
| Each chain | Empty slots, and a reorg about every 50 s, most of which change a dependent root |

Probes on each host measure partitions, slow syncs and stalls, so the checker uses the faults that happened. Six kinds of planted error
in a record (a repeated, lost, late or unsaved firing, a skipped slot, delayed answers) were each found.

## Findings

| Finding | Outcome |
|-|-|
| A probe that was sent before an early head returned its parent. The next probe then counted as the head's first arrival, and accepted a clock that was 2.5 s slow. After a restore, a proposal fired twice. | Fixed: `TestDelayedProbeDoesNotRenewTheArrivalOfAnEarlyHead` |
| A step of +2.6 s was rejected for 16 s. A hung upstream then answered an old probe, whose `Date` fitted both clocks, and duties fired 2.1 s before their slot. | Fixed in `5178872`; the same seed now keeps the step rejected |
| After 30 s of downtime, 38% of the epoch's remaining attestations were barred by a set that had been orphaned before the stop. | Intended, because a standby can have used it. [A stated limit](../docs/guarantees.md). |
| A kill can leave the last delivered commit `unconfirmed`, and a firing can follow `kill` by up to 11 ms. | The manual promised more, and was corrected. |
| A sole upstream that is hung or frozen lets a step of 3 s be accepted. | Open; outside `max-drift` |
| A URL with the query `?g=0` turns every `0` of an error into `[redacted]`. | Open; cosmetic |
| For up to 2 s after a healthy upstream announces a reorg, duties can fire unverified under the orphaned root: while the identity request is in backoff after a start, or while a disputed winner is not probed again. | Open; the set is not settled then |
| A fence can begin, or a window end, while a process was still loading. In the first round, one proposal was 1.2 s late after a step in an outage. | Open; the table has a row for each |

## Wrong guesses

- That the firings after SIGTERM came from the signal being queued on a main thread inside `fdatasync`. None of 24 daemons wrote on that
  thread, and 14 signals inside a slow sync fired nothing. The delay is that of the signal's dispatch on a busy host.
- That a real forward step loses an aggregation at 2 s slots, because it wakes no timer. `latest` stays with the earlier clock, so 16
  of 16 fired on the old schedule. A watcher with `TFD_TIMER_CANCEL_ON_SET` only made them earlier, and was dropped.
- Two reports of a corrupt store were the harness's own copies, which a power loss had caught before their sync.

The checker itself was corrected after the first round, each time to a rule of the manual: the limits above, the 3 s before an optimistic
upstream loses its vote, and a fast clock at a reboot. Such losses are counted in their own rows, except those of the fast clock.

## Results

Each run has 590 s, the last one 390 s. The 12 s chains have 8 slots per epoch, in the last run 32. The second run's upstreams have a
p99 of 3 s. The third repeats the first one's seed after the fix. Processors differ between the machines, and traffic is tunnelled.

| Code | `ce0d258` | `ce0d258` | `42d42d2` | `9a10436` |
|-|-|-|-|-|
| Starts | 395 | 379 | 359 | 242 |
| Events received | 670,047 | 680,198 | 649,574 | 405,403 |
| Duties fired | 12,237,397 | 11,899,847 | 12,828,035 | 6,050,136 |
| Fired twice with a right clock | 0 | 0 | 0 | 0 |
| Fired twice with a wrong clock | 0 | 0 | 1 | 0 |
| Answers | 1,735,235 | 1,748,167 | 1,794,311 | 1,198,916 |
| Wrong or stale answers | 0 | 0 | 0 | 0 |
| Required duties | 6,555,625 | 2,987,196 | 7,420,948 | 3,712,196 |
| Of them in an outage of the upstreams | 820,331 | 310,390 | 1,032,510 | 443,621 |
| Of them only by the epoch lock | 226,378 | 12,449 | 327,812 | 106,134 |
| Lost or late, with no stated limit | 0 | 0 | 0 | 0 |
| Lost to the time that a start takes | 0 | 0 | 0 | 90 |
| Lost to a reorg of a justified epoch | 55,289 | 16,422 | 83,495 | 0 |
| Lost to a slow disk | 11,838 | 1,353 | 25,129 | 21,018 |
| Lost to a second root after a downtime | 17,715 | 5,625 | 15,028 | 0 |
| Lost to a stop between record and delivery | 1,329 | 1,339 | 1,309 | 2,576 |
| Events fired outside the window, with a wrong clock | 50 | 5 | 21 | 13 |
| Query: p99 and maximum in ms, and count over 50 ms | 9, 78, 15 of 1,657,515 | 10, 50, 1 of 1,673,691 | 6, 110, 8 of 1,726,866 | 6, 30, 0 of 1,154,831 |
| Bare round trip | 8, 44, 0 of 317,591 | 9, 36, 0 of 310,751 | 5, 45, 0 of 367,765 | 5, 22, 0 of 238,301 |
| Query in a process's first second | 15, 112, 15 of 50,365 | 15, 138, 11 of 47,398 | 12, 103, 15 of 46,618 | 11, 74, 2 of 31,042 |
| Query for 5,000 duties | 66, 88, 17 of 520 | 72, 90, 30 of 575 | 39, 57, 1 of 503 | None |
| Bare transfer of that size | 45, 176, 4 of 771 | 50, 101, 8 of 775 | 31, 43, 0 of 762 | 33, 42, 0 of 510 |
| Longest exit, ms | 45 of 202 | 39 of 191 | 29 of 195 | 34 of 140 |
| The same on a slow disk | 945 of 1 | None | 720 of 3 | 343 of 1 |
| Latest firing after `kill`, ms | 3.9 | 5.4 | 6.8 | 8.0 |

While the clock was within `max-drift`, no slot was skipped or repeated and no duty fired outside its window, apart from two events 41 ms
after the correction of an accepted wrong clock. Times exclude pauses and lossy links. **The 50 ms maximum was missed**, by about 4 in a
million queries and 1 in 4,000 of a process's first second. The bare round trip never took that long, but has a fifth of the samples.

The repeated duty was a proposal after a wipe, on a clock that was 3.4 s slow. The clock record had survived, but the new process selected
the wall clock and dated its fence by it. In the last run, a clock that was 90 s fast at a reboot reported its slots ahead of time under an
older root, so 12 later misses had no event of their own.

A run on `d0d1bc8` had no fault, twice the queries and 304 subscribers per daemon. All 7.0 million required duties fired, but four
events reached their subscriber up to 48 ms after the slot's end, and 49 of 1.6 million queries took over 50 ms (at most 133; the bare
round trip, 104). One machine received all 7,300 streams, and its link dropped probes, so the cause was not isolated.

The earlier audit's scenarios had no finding in 606 of 609 on `ce0d258`, and in 603 on `42d42d2`, on a busy machine. Seven of those nine
findings are brief `unresolved` answers. One is a proposal that was lost behind a balancer with a frozen backend. In the last, two kills
within 1.2 s left two missed duties without an event.
