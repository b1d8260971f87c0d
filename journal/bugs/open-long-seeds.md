# Open: the failures of 3,000 long seeds

- **Found by** seeds 9000001 to 9003000 with 1,000 slots, at `eccfcdf`. 113 fail. A model traced these five:

| Seed | Failure | Cause |
|-|-|-|
| 9000972 | Busy loop | [Fixed](earliest-stands-still.md) |
| 9000442 | A firing before its due time | A reboot with a clock 840 ms fast |
| 9001354 | An aggregation fires twice | [Fixed](slow-clock-repeats-after-corruption.md) |
| 9001600 | A sync message fires twice | [Fixed](fast-clock-firing-repeats-after-power-loss.md) |
| 9002436 | A subscriber lacks a stored event | [The checker's error](checker-requires-a-wiped-record.md) |

A model grouped the wrong firings and answers by their traces. Any change of the requests' timing can make a single seed pass or fail.

| Cause | Seeds | State |
|-|-|-|
| A stall decides a tie | 9001738, 9002259, 9002379, 9002691; by their messages about ten more | [Fixed for short stalls](late-import-loses-a-tie.md) |
| A buffered fork | 9000696, 9001081, 9001217, 9002514 | [Fixed](buffered-fork-is-elected.md) |
| A replayed reorg | 9000480, 9001735 | [Fixed for the first](replayed-reorg-replaces-a-final-root.md) |
| A lagging backend's proposers | 9002476, 9002485 | [Fixed](old-header-passes-a-branch-check.md) |
| Overlapping responses | 9000369 | [Fixed](overlapping-response-refutes-a-reorg.md) |
| Most upstreams are split balancers | 9001047, 9001796, 9001869, 9001910, 9002388 | `balancers-outvote-a-healthy-upstream` |
| A lookup beside a frozen backend | 9001256, 9100173, 9100666, 9101609 | `lookup-from-a-frozen-backend` |
| A final root beside older heads | 9000329, 9002253 | `final-orphan-beside-older-heads` |
| Misnamed roots | 9000019, 9000743; the shrunk plan of 9000048 needs them too | `misnamed-root-without-a-reference` |
| An optimistic and a validated fork | 9000079 | `optimistic-fork-joins-a-validated-one` |
| An addition is queued behind a removal's commit, and the checker takes it for done | 9001529 | Read from the code; the checker is unchanged |
| Upstreams with clocks 60 s slow restart behind, and predict the proposers under a root that is the provisional one | 9002740 | Open, without a test |
| Another chain's slow response arrives after the upstream has returned | 9001536 | Open, without a test |
| Not traced to a cause | 9000517, 9000668, 9000739, 9000902, 9001043, 9002251, 9002818, 9002991 | Open |

Three short seeds are in `testdata/limits` as shrunk plans. None is traced, and no fix was tried.

| Seed | Known issue | The shrunk plan at `0cf10ea` |
|-|-|-|
| 7500016 | `second-switch-to-another-chain` | Fails |
| 7400801 | `root-outlives-an-older-head` | Fails |
| 7500018 | `root-outlives-an-older-head` | Passes, by timing or because a later fix caused it |

Of the long seeds 9100001 to 9103000, 91 fail at `0cf10ea` (39 with a wrong firing or answer) and 79 at `afcd909` (32). 9100079 and 9100282 fire a wrong
definition only at the later commit, and 9100241 an orphaned one. The first two are not traced.
