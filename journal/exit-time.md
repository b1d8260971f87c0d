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
