# Attester duties from the committees route

## Problem

An attester response has 260 bytes per validator: 104 MB at 400,000, in every epoch and after every reorg. All committees of a chain with
1,000,000 active validators have 9 MB. But they name no dependent root, and a set is used only under its root.

## Binding the committees to a root

| Option | Verdict |
|-|-|
| Request them in the state of a known block, by its state root | Prysm has no state by root before the block has a child, and Nimbus replays. Not built. |
| Probe the root before and after | A balancer's other backend, or a reorg and its reversal, fits between the probes. Not built. |
| **Compare them with the attester duties of 64 listed validators** | Chosen. That response names its root, and passes the same tests as before. |

Each root has its own seed, and so its own permutation. Two permutations of n validators give one of them the same committee and position with a chance of 1/n, and at least
eight rows must agree. The argument needs nothing of the server that sent the committees: it can be another backend, a cache or another chain.

Two branches can share a seed if their proposers revealed the same values. Their shufflings are then equal unless their active sets differ, which takes a fork of over four epochs.

## Public keys

The route does not check the keys of the other validators, which come from the lookup. The first version used it for every set, and took the highest active index into the sample, because
two branches' deposits differ from some index on. A model reviewer swapped two keys in the middle of a lookup, and they fired without end.

| Option | Verdict |
|-|-|
| One whole attester response per list | Misses an upstream that was wrong in both answers, and is repaired later. |
| A sample that rotates | Wrong keys last for as many epochs as a rotation has. |
| Every prefetch uses the attester route | Wrong keys of a first lookup fired until the first prefetch. Before, none did. |
| **So does the first set of a list** | Chosen. It gives up the saving in a steady epoch, where no duty waits, and 0.25 s of a first start at 400,000. |

## Failures

Only a need's first attempt uses the route, and any failure or difference leads to the attester request in the same attempt. So there is no state to negotiate. A route that is
refused costs one round trip per set, and one that hangs costs one hedge delay. A hedge downloads the whole attester response.

## Result

`go run ./bench -cases route- -slots 12`: a reorg on a chain of 1,000,000 validators, over loopback, on two cores of a shared Xeon. Cells are the median and the maximum of three reorgs.

| Validators | Route | Download, MB | Until fresh answers, ms | Daemon's CPU, ms |
|-|-|-|-|-|
| 120,000 | Attester duties | 31 | 103, 126 | 131, 145 |
| | Committees | 9.0 | 108, 116 | 136, 153 |
| 400,000 | Attester duties | 104 | 370, 388 | 432, 445 |
| | **Committees** | 9.0 | 186, 187 | 228, 236 |

At 120,000 they save only bytes. They win overall, and serve a reorg from 100,000 validators. Their bytes are equal at 35,000, but a second request adds to the tail of the latency, and the chain's size is unknown to dutyd.
The other design is not under `experiments/`, because it still ships for the prefetch and as the fallback, and the benchmark selects it by refusing the route.

No real beacon node has served this route to dutyd, and the seeds' lists are too short to reach it. If a real server differs, the sample differs too, and the attester request decides.
