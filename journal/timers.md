# Timers

## Problem

A late wake-up adds directly to a duty's lag, and the whole budget is about one `fdatasync` (0.5 ms). `time.Timer` was known to wake about 0.7 ms late for waits of 10 ms, because the runtime sleeps in `epoll_wait` with a timeout in whole milliseconds.

## Designs

| Design | Mechanism |
|-|-|
| `time.Timer` | The runtime's timer |
| timerfd | A goroutine reads a timerfd through the network poller and signals a channel |
| `time.Timer` + timerfd | The runtime's timer delivers the wake-up. A timerfd with the same expiry is in the runtime's epoll set, unread, only to end `epoll_wait` |
| `time.Timer` + spin | Wake 2 ms early and busy-wait |
| timerfd + spin | Wake 0.3 ms early and busy-wait |

## Measurements

`cd experiments && go run ./timers FLAGS`. Each process has `GOMAXPROCS=2`. The designs alternate, three runs each; a cell is the range over the runs, in microseconds. The machine was a shared 32-core AMD EPYC virtual machine at a load average of 11 to 28, so p99 mostly shows other work.

300 processes, a deadline every 667 ms (2 s slots), phases spread over 1 s (no flags):

| Design | Error p50 | Error p99 | CPU per wait |
|-|-|-|-|
| `time.Timer` | 636-653 | 1,246-3,441 | 410-510 |
| timerfd | 176-230 | 389-1,445 | 292-367 |
| **`time.Timer` + timerfd** | 144-153 | 355-2,803 | 368-408 |
| `time.Timer` + spin | 0 | 1-615 | 1,578-1,658 |
| timerfd + spin | 0 | 105-414 | 428-448 |

The same every 4 s (12 s slots; `-period 4s -waits 2`):

| Design | Error p50 | Error p99 | CPU per wait |
|-|-|-|-|
| `time.Timer` | 1,607-2,004 | 3,937-4,099 | 714-820 |
| timerfd | 170-190 | 360-585 | 314-337 |
| **`time.Timer` + timerfd** | 168-179 | 353-1,380 | 309-337 |
| `time.Timer` + spin | 0-1 | 1,680-2,246 | 1,359-1,537 |
| timerfd + spin | 0 | 19-1,484 | 438-449 |

300 processes with identical deadlines, as with time sources (`-spread 0`):

| Design | Error p50 | Error p99 | CPU per wait |
|-|-|-|-|
| `time.Timer` | 1,060-1,180 | 2,871-4,967 | 192-239 |
| timerfd | 786-1,254 | 3,380-4,764 | 156-172 |
| **`time.Timer` + timerfd** | 1,277-1,381 | 4,380-5,444 | 234-250 |
| `time.Timer` + spin | 738-826 | 4,206-5,636 | 367-388 |
| timerfd + spin | 703-859 | 3,341-5,192 | 158-174 |

One process whose two processors are saturated by 50 µs tasks (`-processes 1 -waits 300 -period 10300us -spread 0 -busy-goroutines 4`):

| Design | Error p50 | Error p99 |
|-|-|-|
| `time.Timer` | 32-37 | 69-107 |
| timerfd | 5,306-6,884 | 10,586-12,741 |
| **`time.Timer` + timerfd** | 43-62 | 97-123 |
| `time.Timer` + spin | 0 | 8-29 |
| timerfd + spin | 5,323-7,685 | 10,812-14,562 |

## Findings

- Short waits understate `time.Timer`'s error. It reaches 0.1% of the wait, 4 ms at 12 s slots, which matches the slack that Linux allows a poll timeout. A 2 ms spin does not cover that.
- A timerfd alone is the worst design under load. A busy runtime checks its timers at every goroutine switch, but polls descriptors only every 10 ms.
- When 300 processes wake at one instant on 32 cores, they queue for a core whatever the timer. There the combination costs about 0.2 ms more than `time.Timer` alone.
- A spin removes the remaining 0.15 ms, the time to wake an idle virtual CPU. After `time.Timer` it takes four times the CPU; after a timerfd, 15 to 35% more than the combination.

## Decision

Ship `time.Timer` + timerfd. It gains 0.5 ms at 2 s slots and 1.4 to 1.8 ms at 12 s slots (p50) for no extra CPU, and stays near 0.1 ms under load. Since the runtime's timer still delivers the wake-up, the same code runs in virtual time under `testing/synctest`. Other systems use `time.Timer` alone.

A 0.3 ms spin on top of the combination was not built. It could gain at most 0.15 ms, would occupy one of two processors at each deadline, and a busy-wait never ends in virtual time, so tests would need a second timer implementation.
