# Open: the remaining misses of the 50 ms and 100 ms bounds

- **Found by** the audit and the benchmarks. A model traced them on a shared 32-core virtual machine, with 230 queries a second beside a bare HTTP server, and with timestamps inside the exit.
- **Fixed:** [Pacing on loopback](loopback-pacing-delays-large-answers.md), and [the exit's wait for the list](exit-waits-for-the-list.md).

| Case | Figures | Where the time goes |
|-|-|-|
| Single queries in a process's first second, 40,000 validators, 2 cores | None of 33,737 over 50 ms in 160 starts; at most 35 ms | A query takes no lock, and waits only for a processor. |
| The same and later, beside builds on those cores | 16 of 109,418, up to 75 ms | Most came within 3 s of each other in several processes, so the host is the likely cause. The audit's rate was not reproduced on idle cores. |
| Single queries, 1,000,000 validators, 2 cores | None of 14,984; at most 35 ms | |
| 400 new connections at once | Median 43 ms, at most 105; the bare server 33 and 90 | Processor time, the client's included |
| 1,000 new connections at once | Median 89 ms, 99th percentile 1,042; the bare server 65 and 198 | The backlog of 511 overflows, and TCP repeats a second later. |
| Exit, 40,000 validators | Median 6 to 11 ms, at most 48 | |
| Exit, 1,000,000 validators | 62 to 123 ms; during a reload, 107 to 233 | `main` returns after 0 to 47 ms, usually 2. The rest passes in the kernel, and grows with the memory. |
| Exit with 10,000 streams | 106 to 140 ms in the median, at most 210 | 86 to 186 ms of `close` calls on 8 threads, and about 20 ms after `main` |

- **Tried:** [A backlog of 4,096](../accept-queue.md) delays the first queries after a pause by 200 ms instead. No constant meets both cases. The sockets are already closed on every processor, and an exit would close them on one.
- **Not traced:** The runs on many machines, the reorg at 30 processes per core, and the delivery to thousands of streams.
- **Test:** The expected failure `TestBurstOfConnectionsNeedsNoRetransmission` in `internal/httpapi`. `TestExitWith10000SubscribersTakesAtMost100Milliseconds` in `cmd/dutyd` is an intermittent one. The benchmarks `exit-subscribers` and `overload-1m` show the exits.
