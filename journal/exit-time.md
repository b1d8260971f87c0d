# Exit with 10,000 subscribers

## Problem

P4 allows 100 ms. With 10,000 HTTP subscribers the daemon exited 230 to 550 ms after SIGTERM on a busy machine. How much of that is the
daemon's own work was unknown.

All figures are in ms, from a quiet 32-core AMD EPYC virtual machine, with `GOMAXPROCS=2` and loopback clients that close when the server does.

## The floor

`go run ./exit` in `experiments/`: a process that only holds 10,000 sockets. Nine exits each.

| Design | Exit |
|-|-|
| Exit, and let the kernel close them | 125-158 |
| The same with `SO_LINGER` 0, which resets | 120-176 |
| Close them on both processors, then exit | 77-115 |
| The same with resets | 87-115 |

## The daemon

`go run ./bench -cases exit-subscribers`, three runs; each figure is the median of five exits.

| Variant | Exit |
|-|-|
| **Unchanged** | 191, 195, 198 |
| Reset each stream | 205, 220, 228 |
| Reset, and close on two goroutines | 192, 277, 241 |
| Wake no stream's reader, join nothing, and close each socket with `dup3` on two goroutines | 133, 148, 154 |
| The same with resets | 177, 194, 165 |
| The same with resets on eight goroutines | 143, 160, 164 |

On a busy machine, 40 to 93 passed between the end of `main` and the exit, even with every socket closed. That is probably the release of
about 130 MiB, most of it the stacks of 20,000 goroutines. So the 195 are about 100 for the sockets, 45 after `main` and 50 of the
daemon's own. With six processors the unchanged daemon took 188-216, and the last variant 150-173.

## Decision

Nothing changed. Removing the daemon's part still misses the limit by half, and needs a `Serve` that leaks its goroutines and replaces
descriptors under package `net`. The variants were a few lines each and are not in `experiments/`.

Not built: passing the sockets into an unreachable cycle of Unix sockets, so that the kernel's collector closes them after the exit. That
would shorten the measured time and not the work. Where that collector does not run, the streams would stay open without a server.

## Wrong guesses

- That a reset is cheaper than a graceful close. On a busy machine it gained a quarter, with clients that kept their sockets open.
- That the streams close one at a time. Stopping the event log wakes each stream, which closes itself, so both processors were already busy.

## Later

`exit-subscribers` now runs the best design of the floor beside the daemon, both pinned to two cores of a slower machine. Medians of five:

| Variant | Exit | Floor |
|-|-|-|
| Two goroutines per stream; the process exits after 30 ms and the kernel closes the rest | 250 | |
| [No goroutine per stream](idle-streams.md); sockets are closed on every processor | 229, 202, 190 | 145, 146 |

`tcp_close` is 84% of closing a stream. On loopback it includes the peer's receipt of the FIN. The floor itself misses the limit.

A mistake on the way: with the streams closed directly, the 30 ms timeout looked unnecessary. But `net/http` closes one connection at a time, and each
waits for its queued page. With 64 whole-slot clients at 1,000,000 validators, on a busy machine, the exit took 183 and 248 without it, and 105 to 123 with it.

## Later: after a reorg, and during a reload

Two cores of a virtual machine whose load average was 35 to 60. The floor is the exit of a process that only holds as much locked memory. One run per cell unless it has several.

| Exit | Before | After | Floor |
|-|-|-|-|
| After the last deadline of an epoch with a reorg, 400,000 validators | 234 | 49, 47, 48 | |
| The same, 1,000,000 (236 MiB) | 454 | 111, 117 | 72 |
| Idle, 1,000,000 (211 to 259 MiB) | | 76, 79 | 64, 106 |
| Under 64 closed-loop connections: one validator; whole slots | | 55, 60; 59, 74. In another run 62, 67; 80, 111 | 44, 69; 58, 58 |
| During a reload (up to 364 MiB): median; maximum of six | | 87; 138. In another run 102; 156 | 94; 105 |
| 10,000 streams: median of five | | 152 | 126 for the sockets |
| The same at a gateway | | 172 | 124 for the sockets |

- **The reorg's step** built the rows of every earlier slot, sorted them, and searched them for each recorded validator. It now marks the records in a bitmap and reads the set
  once in the order of its indices, which takes 19 ms at 1,000,000 validators. 700 seeds have identical totals.
- **A reload** kept the exit for the 70 ms in which `Run` joins its goroutines. [Paced work](reload-priority.md) now ends at the cancellation, and the write of a large list or set
  15 ms later. The next start reads or fetches those again. In eight exits, the last log line followed SIGTERM by 0 to 24 ms.

**What stands in the way** is the kernel, which frees the process's memory on one core at about 0.3 ms per MiB here. So no process over 330 MiB exits in 100 ms on this host.
A quarter of that time unlocks pages. A process without a lock took 0.15 ms per MiB, and one with huge pages 0.03, but its page faults took five times as long.
Neither is worth a slower firing.

With 10,000 streams, the ratio stays at 1.2 to 1.4. Per exit, the daemon spends 185 ms of CPU on closing against the floor's 155: 21 in the kernel, mostly for the second poller,
and 6 on cursors. It then frees its memory in 18 ms against 4, on one core. That last difference alone is the 10% that the target allows. Nothing was changed there.

A mistake on the way: the floor often exited in 1 ms. A process that has just started can have its memory freed after its exit, probably because the kernel still holds a
reference from the start of its threads. The floor now runs for 0.5 s first.
