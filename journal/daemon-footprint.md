# The daemon's fixed memory cost

## Problem

With one process per cluster seat, 40,000 processes each serve 4 validators, so the cost of an almost idle process is the
cost of the fleet. The target is a peak RSS of 14 MiB. The first daemon had 17.7 MiB.

Method: `VmHWM` after 50 to 70 s with `GOMAXPROCS=2`, 2 s slots, one event stream and a scrape of `/metrics` every 2 s, on a
shared 32-core AMD EPYC virtual machine at a load of 16 to 48, with the bbolt store. The floor is a program with only a
`net/http` client and server and the Prometheus handler.

## Options

| Variant, 4 validators | Peak RSS, MiB | Anonymous | File-backed |
|-|-|-|-|
| Floor | 13.3 | 6.1 | 7.2 |
| Floor, `GOGC=50` | 11.6 | 4.4 | 7.2 |
| dutyd | 17.7, 17.4 | 7.2, 7.0 | 10.5 |
| dutyd, binary copied in 4 KiB writes | 17.3 | 6.9 | 10.4 |
| `GOGC=50` | 15.2, 15.0 | 4.8, 4.6 | 10.5 |
| `GOGC=25` | 15.0 | 4.5 | 10.5 |
| `SetGCPercent(50)` after reading the list (chosen) | 15.4, 15.4, 15.3 | 4.8 | 10.5 |
| The same without the Go collector | 15.2, 15.1, 15.3 | 4.7 | 10.5 |
| The same without the process collector too | 15.0, 14.9, 15.0 | 4.5 | 10.5 |

The runtime lets the heap reach 4 MiB × GOGC/100 before it collects, however little is live. Halving that saves about
2.2 MiB, and cost 0.07 s of CPU in 70 s. Halving it again saves almost nothing.

A wrong guess: that the file-backed part was large because the linker's large writes left large folios in the page cache.
A copy made in small writes had the same RSS.

`GOGC=50` for every node was rejected. At 40,000 validators it lowered RSS from 30.4-31.9 to 27.0-27.5 MiB, which was
already below that size's target, and raised CPU from 1.18-1.28 to 1.31-1.38 s in 70 s. So it applies up to 1,000 validators.

The standard collectors stay: operators alert on them, and they cost 0.4 MiB.

## Result

The target is missed by about 1.4 MiB. Two thirds of the RSS is the binary's own pages, which all processes on a host
share, so one more seat costs about 4.8 MiB. Unmapping those pages after start would lower the number and free no memory,
so it was not tried. The other large removable part is the Prometheus client with protobuf, which is in the library's API.

## Later

The rejection of `GOGC=50` for large nodes was reversed. With public keys and a slow upstream, some nodes with 40,000 validators peaked
above 40 MiB. [The firing path](firing-path.md) has those runs, and the timer slack. `GOGC=25` at 4 validators was tried again: 14.7-14.9 MiB
against 15.1, which still misses the target.

**Peaks at 400,000 public keys.** Three first starts peaked at 156, 188 and 163 MiB. In a `gctrace`, the live heap was 68 to 80 MB during the
lookup and 110 MB for one collection. The step is the size of the columns, which each attempt of a hedged lookup fills for itself, and `GOGC=50`
adds half. That fits a hedge, which was not confirmed from the requests. It is within the target of 200, so nothing changed.

**The timer slack with cgo.** A C constructor can raise the slack before the runtime starts its threads. CPU per epoch at 40,000 validators was
0.26, 0.26 and 0.27 s with it, 0.28, 0.29 and 0.32 without, and 0.28, 0.27 and 0.28 without cgo. It was removed, because the system is
written in Go alone. Re-executing the process with the slack set would work too, but costs every start a second initialization.
Without cgo, one thread besides the monitor kept the 1 ms slack in 6 of 10 starts, probably one that was asleep while the others were restored.

**A reload at 1,000,000 validators** peaks at 365 to 371 MiB, against a target of 280. A `gctrace` shows 297 MiB live while the next registry is built: 160 of the node,
95 of the parsed list, and the new columns. So no setting of the collector can reach the target. One run each:

| Variant | RSS, MiB | A reload, s |
|-|-|-|
| Shipped | 365 | 1.8 |
| `debug.FreeOSMemory` before and after the parsing | 355 | 2.0 |
| `GOMEMLIMIT=270MiB` | 339 | 2.5 |

Neither was kept. A list that refers to the registry's public keys instead of copying them would leave about 215 MiB live, and about 280 resident. It needs a second form of
`Config.LoadValidators`, and a parser that reads the registry, so it was not built.
