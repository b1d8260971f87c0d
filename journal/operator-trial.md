# An operator's trial of the new features

A model that wrote none of the code ran real processes from the manual, at `a7b9ebab`. The verdicts are model-labelled. The host had 32 cores and a load of about 65, and
the stores were on tmpfs. Each case ran once. A duty response counts as equal if it matches the beacon node's answers just before and just after it, apart from the order of rows.

## What held

| Subject | Method | Result |
|-|-|-|
| Lodestar 2.2.0's client | Two nodes, 64 validators, 3 s slots, Gloas at slot 64. At slot 74 the first node is killed (with the gate) or paused (without). | In both runs, 111 of 111 blocks, and 64 of 64 attestations published in each of epochs 0 to 2. No head event was lost. |
| Duties against Lodestar | Five routes, the previous epoch to two ahead, also around each epoch's start | 879 of 891 equal in each run, and 659 of 660 with unlisted and mixed validators. The others were payload committees that Lodestar answered with 500 and dutyd from memory. |
| Duties against `dutysim beacon` | The same, while the first of two nodes is healthy, paused and killed | 6,560 of 6,560 equal |
| Reorgs | Four, of 3 to 20 slots, on both nodes | None of 2,730 answers in the next 2 s was orphaned |
| A faulty first node of three | Twelve faults for 30 s, each with a reorg | No head event was lost in the eleven runs that ended. See the open findings. |
| Bad requests | 27 paths and queries, four methods, eight bodies | No other route was reached. A declared 1 GiB got 413 in 1 ms. |
| 900 stalled connections and 16 busy clients | Five attestations | Delivered within 3 ms of their due time |
| The gate | Four routes, from two slots back to two ahead; a pause over the deadline; a fence; a stop | Released within 10 ms of the due time, or refused with the reason |
| Gloas notices, and a fork from 2.4 s to 2 s slots | A reorg, a kill across the fork's first instant, and a stop after it | Preferences came ahead, and again after the reorg and on each connection. Offsets shrank, and no duty fired twice. |
| Backups | 102 of a running node with 20,000 validators; bad directories; a restore in mid-epoch | Each copy's records were a prefix of the store's. The restored node was fenced until the next epoch. |
| Token reloads | An empty, missing, non-ASCII and two-line file, then a valid one | The old token stayed in use until the valid one, on both listeners |
| The exporter, with the shipped Prometheus rules | One of four operators killed, then another paused | `DutydMarginLost` fired, `DutydQuorumLost` followed 12.4 s after the pause, and both ended after the recovery |

## Findings

| Finding | Outcome |
|-|-|
| An `Eth-` header of an upstream's error could carry its URL and key, and a compressed error was corrupted instead of redacted | Fixed, and run again |
| The client's `Eth-Consensus-Version`, or the v1 route, turned off the gate's check of signed attestations | Fixed, and run again |
| A 30 MB request that repeats one index was answered in full, for 10 s | Limited to 2,000,000 indices |
| With a mistyped `--cluster`, the exporter logged that no operator had answered | Fixed: it names the ID, as the command without the exporter does |
| A forwarded duty response with cut JSON or another epoch's rows passes, although healthy nodes follow. So does a past epoch's orphaned root. | Fixed: the rows are checked, and a past epoch needs a current answer of the same node |
| 16 clients that stall in 32 MB bodies make every other `POST` fail with 503 | Open: it is the documented limit |
| A backup of a corrupt store exits with status 0. SIGHUP ends the exporter. | The manual now says to read the copy, and that the exporter has no reload |
| Within `max-drift` before an epoch, its v1 proposers already have that epoch's root | Kept: the rows are equal, and the node's root follows at the boundary |

## Wrong guesses

- An event stream seemed to outlive its replaced token. The check came 0.5 s after the reload. No event follows the reload, and the stream closes at its next write.
- A firing 1.4 s after its due time seemed to come from a large request. Its record showed a reorg that had moved validators into that slot.

No existing test changed.
