# Speed of the deterministic simulation

Seeds ran about 260 slots per CPU-second, against 1,000 in release 0.1.0, whose seeds ran neither the production start nor a store
with manifests and key tables. Every change here had to leave each seed's plan and outcome as they were, which rules out fewer steps:
each step draws scheduling delays. 120 seeds printed identical totals before and after.

| Part of a profile of 16 seeds | Share | Change |
|-|-|-|
| `firingSchedule.GetDuties`, about 50 calls per step, each of which built an entry with its lease and completeness | 17% | `GetSet` and `GetPendingSince` read one field, and `reserveRecords` skips a slot that is further away than the commit lead. The daemon's steps gain the same. |
| Growing the stack of a new coroutine for each request | 4 to 7% | Coroutines are reused. |
| Sweeping, and returning pages that the next seed needs again | 8% | The collector runs only at a limit of 192 MiB per core. |

CPU seconds for 16 seeds of 200 slots, on a busy machine, one run each:

| Variant | User + system | RSS with 2 cores |
|-|-|-|
| Before, `GOGC=400` | 10.6 | 147 MB |
| The first two changes, `GOGC=400` | 8.3 | 122 MB |
| The same with `GOGC=800` | 7.7 | 294 MB |
| The same with `GOGC=1600` | 8.3 | 817 MB |
| The same with a limit of 512 MiB instead | 7.2 | 512 MB |
| `GOGC=400` and profile-guided optimization | 8.4 | 135 MB |

Eight seeds of 1,000 slots fell from 31.4 to 22.5 CPU seconds. A batch also no longer waits for the slowest seed of each chunk.

The remaining profile is flat: the state machine's step is 47%, the store 15%, the checker 6% and the driver with its nodes under 10%.
No function has 5% by itself; `time.Time` arithmetic is 10% in all. The speed of 0.1.0 would need steps that skip the parts whose
inputs have not changed, which is a cache with its own invariants in the code that is being tested.
