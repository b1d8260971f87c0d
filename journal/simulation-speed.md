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

## A second look, and faster shrinking

With the block tree and the new checker, a seed of 1,000 slots costs about 10 CPU seconds. The state machine's step is 65% of a profile of 16 seeds, allocation 10% and the checker 3%.
The largest function, the comparison of 32-byte roots, has 6.5% from over 40 callers.

| Variant, run at the same time on seeds 1 to 4 | User + system |
|-|-|
| As it is | 39.3 |
| Profile-guided optimization | 41.5 |
| The same with `GOAMD64=v3` and without bounds checks | 41.3 |
| Four times the heap limit | 45.3 |

So a seed stayed as it is. Shrinking ran the whole seed for each candidate, and began its list again after each success. It now first crops the plan to the slots around the
violation, and resumes the list. Seed 10025 takes 20 CPU seconds. A failure that depends on the exact latencies survives no cropping, and still takes minutes.
