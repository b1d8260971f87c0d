# The service's start and priorities

**Invalid settings.** With `Type=exec` and `Restart=always`, `systemctl start` exited 0 and the unit restarted twice a second.
`Type=notify` fails the start. dutyd notifies once it has read the list and opened the store. Waiting for readiness would make an
upstream's outage fail the start, and then systemd would kill a process that can fire its stored duties.

A start limit, or no restart after status 1, would also give up on a port or a store that an exiting process still holds. So invalid
settings have their own status, 78. It applies only with `NOTIFY_SOCKET`, because release 0.1.0 documents status 1 for every error.

**Time synchronization.** `After=time-sync.target` waits for nothing unless a waiting service is enabled, and `systemd-time-wait-sync`
has no timeout: an unreachable NTP server would stop all duties. `ExecStartPre` would delay every restart on such a host. A separate
oneshot unit waits once per boot, for at most 30 s.

**Memory and CPU.** These figures are from release 0.1.0 on a loaded host with four cores, each change by itself, and
[A busy host](busy-host.md) repeats them.

| Change | Before | After |
|-|-|-|
| `mlockall` with `MCL_ONFAULT`, under page cache pressure | Slowest query 1,076 ms | 6 ms, with 25 MiB locked |
| A CPU cgroup of its own, under bursts at the due times | Lag p90 29 ms | 7 ms |
| `SCHED_FIFO` instead; not adopted | | 5 ms, for 21% more CPU time |

`MCL_FUTURE` counts each later mapping against `RLIMIT_MEMLOCK`, and the Go runtime cannot survive a refused one, so dutyd locks
nothing under a finite limit that applies to it.

**Reloads.** Each request used to run its own reload, also after its client had gone: one behind 50 abandoned requests took 29 s at
400,000 validators. Sharing the reload in progress would miss an edit made after it began, so waiting requests share the next one.

## The units under systemd

The manual's steps ran under systemd 252 as PID 1 of a `systemd-nspawn` container, on a virtual machine with cgroup v1. Neither unit needed a change.

| Check | Result |
|-|-|
| `systemctl start` | Returns after the list is loaded. The wait for time synchronization took 0.16 s if the host was synchronized, 4.5 s beside a starting chrony, and 30 s without one. |
| `systemctl reload` | Applies a removal. With an invalid list it fails, and the service stays active. |
| An unknown key or network, a negative drift, a missing token file, an invalid list | The start fails with status 78 and is not repeated. A port in use fails it too, and is retried. |
| Restart (130 ms), SIGKILL, stop | The marker stays, and the next process is ready without a fence. |
| `kernel` in the unit's sandbox | Selected under chrony |
| `CPUWeight` | `cpu.shares` is 10,240, against 1,024 |
| `LimitMEMLOCK=infinity` | **Not shown.** The machine's hard limit is 8 MiB, so systemd set that, and dutyd logged that it does not lock. It locked with a drop-in that sets `AmbientCapabilities` and `CapabilityBoundingSet` to `CAP_IPC_LOCK`. |

Three results first looked like faults of the unit, and are defaults of `systemd-nspawn`. It filters `adjtimex`, so `kernel` is unavailable without
`--system-call-filter`. It mounts the cgroup v1 controllers read-only, so no weight applies. And it replaces the boot ID, while a unit with
`ProtectKernelTunables` sees the host's: the first start then takes `dutyd init` for an earlier boot, and sets a fence.
