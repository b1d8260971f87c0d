# Results of the work on overload

Each change had been measured on a loaded host. Which targets does the sum meet on a machine that runs nothing else?

## Verdict

| Target, on two cores | Result | Met |
|-|-|-|
| No duty lost to client load | A node and a gateway lost none in four floods, and a node none in reloads. A Beacon API client lost 18-24 of about 197 requests beside a flood of the signing routes, and up to 47 beside stalled clients. | Node and gateway: yes. Beacon API: **no** |
| A gateway resolves half of a node's queries, with 64 and 3,000 connections | 57-62% and 50.1-63%; with TLS 64-72% and 63-66% | Yes, one run barely |
| Recovery within 1 s | 200-500 ms after a gateway's pause; at most 726 ms after a flood | Yes |
| A gateway's p99 at peak load within twice the floor, and no slow query | 400,000: 1.3, 1.8 and 1.95 times, none slow, in the one quiet run; missed in both others. 1,000,000: queries 2.4-2.6 times, 6-168 slow. | 400,000: **one run of three**. 1,000,000: **no** |
| One cluster's replay at a gateway within twice a node's | 2.4-2.6 times, from 7.2-8.6 | **No** |
| The collective's reorg and start within twice the limit | Not measured here. [Its own runs](collective-overload.md) have 3.6-3.8 times for the reorg, and 6.1-7.1 for the start. | **No** |
| The Beacon API's duties of 120,000 validators within 50 ms | The median is 32-38 ms and the slowest 48-57; with a large token 38-48 and 56-78 | **No**, only the median |
| The exit within 100 ms after a reorg; with 10,000 streams, that or 1.1 times the floor | 32-38 ms; 128-175 ms, which is 1.10-1.25 times | Reorg: yes. Streams: **no** |

**A possible regression.** A node at peak load had more queries over 50 ms in each pair: 123 against 0 in the quiet one, with an equal p99. The dispatcher's longer slice was then
[limited to duties](overload-classes.md#what-stands-in-the-way). Three runs on the development host had none afterwards, which does not prove that cause.

## Method

Three series ran on fresh virtual machines with 32 AMD EPYC cores on a shared host. *Old* is `9805b366`. *New* is `cae9231b` in the first series and `49b56fb7` in the second.
The third series compares that with `ea6108c3` in the short cases. **Later commits were not measured**, among them a change to a gateway's window of queries. Old and new alternated three times without a warm-up, under
the new commit's benchmark program. Four or five groups of cases ran side by side on disjoint cores:

```sh
make build && go build -o bin/ ./bench
taskset -c 2-7 bin/bench -dutyd BINARY -node-cpus 0,1 -cases '^CASE$' -slots 14
```

The load and the replicas had six cores for a gateway, except in its replay; two in the exits; and otherwise four. Each cell lists runs 1, 2 and 3. Times are in milliseconds.
No case that finished found a wrong event or a wrong duty.

## First series

The host was contended. The virtual processors waited for it for 320, 120 and 0.6 s in the old runs, and 530, 130 and 0.5 s in the new ones, of 6,080 s each. Only the third pair is quiet.
`peak-gateway-1m -slots 14` exceeded the series' timeout of 190 s in all six runs. It needs about 200 s.

| `-slots 14` | `peak-gateway-400k`, old | New | `peak-400k`, old | New |
|-|-|-|-|-|
| Expired events | 1,418; 0; 0 | 954; 0; 0 | 0; 0; 0 | 1; 0; 0 |
| Queries over 50 ms | 9,008; 355; 79 | 16,336; 0; 0 | 962; 0; 0 | 1,234; 10; 123 |
| Slowest query | 191; 68; 63 | 241; 47; 28 | 134; 34; 35 | 134; 54; 67 |
| Query, p99 | 122; 39; 29 | 166; 22; 14 | 32; 8.7; 7.6 | 47; 9.9; 7.6 |
| Floor | 15; 11; 11 | 12; 11; 11 | 18; 13; 10 | 15; 12; 9.5 |
| Attestation, p50 | 51; 51; 41 | 46; 35; 19 | 29; 25; 23 | 39; 25; 16 |
| Attestation, p99 | 220; 195; 113 | 221; 104; 58 | 204; 105; 142 | 157; 70; 62 |
| Floor | 65; 51; 36 | 65; 39; 33 | 112; 73; 30 | 87; 42; 32 |
| Aggregation, p99 | 171; 139; 101 | 162; 105; 76 | 74; 63; 53 | 151; 75; 47 |
| Floor | 47; 37; 39 | 43; 38; 31 | 66; 59; 34 | 77; 40; 25 |
| Slot event, p99 | 513; 475; 380 | 305; 236; 177 | 261; 249; 182 | 392; 182; 176 |
| Floor | 181; 120; 124 | 130; 109; 91 | 218; 134; 106 | 143; 116; 87 |
| CPU, % of one core | 135; 141; 140 | 109; 127; 126 | 86; 94; 87 | 88; 93; 71 |
| RSS, MiB | 496; 561; 439 | 273; 273; 276 | 197; 172; 167 | 156; 158; 157 |

| Case and figure | Old | New |
|-|-|-|
| `gateway-queries-120k`, 64 connections: resolved a second | 11,904; 10,365; 18,685 | 19,841; 22,188; 31,925 |
| % of the node's | 34; 30; 37 | 57; 62; 59 |
| 3,000 connections | 250; 222; 324 | 13,558; 19,399; 26,746 |
| % of the node's | 0.8; 0.9; 0.8 | 60; 63; 50.1 |
| `gateway-stall`: recovery | None in 3 s; already collapsed before the pause | 500; 300; 200 |
| `throughput`: a node's queries a second | 38,151; 38,180; 42,899 | 22,398; 33,515; 47,657 |
| % of the floor | 74; 73; 75 | 77; 72; 76 |
| `beacon-duties`, sorted: p50 (slowest) | 69 (138); 69 (136); 44 (103) | 54 (127); 34 (71); 23 (31) |
| Random order | 137 (281); 95 (122); 81 (107) | 60 (194); 40 (107); 35 (58) |
| Its floor | 25 (85); 11 (29); 11 (31) | 19 (70); 12 (25); 11 (19) |
| With a token of 30,000 clusters | 209 (288); 192 (350); 139 (217) | 70 (190); 57 (101); 39 (55) |

## Second series

The processors waited for the host for at most 23 s in a run. `peak-gateway-1m -slots 8` has no old run: its floor ran in that position. Eight slots cross no epoch boundary.

| `peak-gateway-1m` | Floor | New | Ratio |
|-|-|-|-|
| Query, p99 | 11; 12; 12 | 27; 29; 31 | 2.4; 2.4; 2.6 |
| Attestation, p99 | 57; 59; 61 | 74; 101; 125 | 1.3; 1.7; 2.1 |
| Slot event, p99 | 92; 110; 108 | 174; 183; 189 | 1.9; 1.7; 1.8 |
| Queries over 50 ms, of 80,000 | 0; 0; 0 | 6; 78; 168 | |
| Expired events | 0; 0; 0 | 0; 0; 0 | |

One run with 14 slots on the loaded development host had ratios of 2.3, 1.4 and 1.2, 228 slow queries and no expired event.

| Case and figure | Old | New |
|-|-|-|
| `flood-400k`, `queries`: lost of about 47,000 duties | 21,678; 25,377; 24,897 | 0; 0; 0 |
| `tenant` | 30,524; 31,142; 31,622 | 0; 0; 0 |
| `slots` | 0; 0; 0 | 0; 0; 0 |
| `all` | 31,197; 28,519; 29,774 | 0; 0; 0 |
| Longest recovery | 850; 626; 614 | 233; 349; 314 |
| `flood-gateway-400k`, `queries`: lost | 21,198; 23,967; 18,760 | 0; 0; 0 |
| `tenant` | 40,084; 31,778; 32,741 | 0; 0; 0 |
| `slots` | 22,054; 38,937; 28,708 | 0; 0; 0 |
| `all` | 30,248; 31,442; 32,845 | 0; 0; 0 |
| Longest recovery | 6,286; 1,912; 6,594 | 485; 387; 615 |
| `reload-peak-400k -slots 10`: expired events | 3,090; 910; 7,288 | 0; 0; 0 |
| Queries over 50 ms | 9,794; 10,051; 14,521 | 10; 0; 0 |
| A requested reload, p50 | 1,207; 1,353; 1,462 | 1,964; 1,494; 1,823 |
| `beacon-load`, `storm`: the client's lost requests | 175; 154; 179 | 0; 0; 0 |
| Recovery | 781; 872; 794 | 266; 292; 276 |
| `stalled`: lost | 188; 188; 188 | 0; 3; 9 |
| Recovery | 12,747; 11,139; 8,961 | 558; 639; 647 |
| `signing`: lost | No result within 53-59 s | Failed; 0; 1 |
| `hung`: lost | The same | Failed; 0; 0 |
| `gateway-queries-120k-tls`, 64 connections: resolved a second | 16,501; 16,306; 14,390 | 24,449; 25,237; 24,586 |
| % of the node's | 42; 38; 42 | 72; 67; 64 |
| 3,000 connections | 471; 224; 391 | 22,017; 22,417; 19,997 |
| % of the node's | 1.7; 0.8; 1.7 | 66; 63; 64 |
| `gateway-stall`: recovery | None in 3 s | 200; 200; 300 |
| `gateway-replay-1m -slots 16`: per slot | 47; 43; 47 | 11.2; 11.5; 10.5 |
| At a node | 5.7; 5.0; 6.5 | 4.6; 4.5; 4.4 |
| `exit-reorg-400k` | 142; 150; 127 | 32; 38; 32 |
| Floor | 18; 20; 27 | 18; 21; 0.9 |
| `exit-subscribers`: p50 (slowest of 5) | 125 (150); 165 (169); 136 (167) | 131 (161); 175 (198); 128 (161) |
| Floor, p50 | 110; 123; 110 | 105; 147; 116 |

**The failed run.** A flood's request to `register_validator`, which the upstream leaves unanswered, received status 502, and the case does not accept that status. This was not traced.
The Beacon API's loads lost no event of the HTTP API in any run that finished.

The replay's ratio was [1.8 in one run](gateway-replays.md) on the loaded host, where the node took 7.6 ms. It did not repeat here, where the node is faster.

## Third series

The dispatcher's slice, the Beacon API's shares and a gateway's sets changed after the second series. The processors waited for the host for at most 3 s in a run, and every case passed.

| Case and figure | `49b56fb7` | `ea6108c3` |
|-|-|-|
| Lost duties in the four floods of a node and of a gateway; expired events in reloads | 0; 0; 0 | 0; 0; 0 |
| Longest recovery, node | 390; 529; 332 | 560; 369; 348 |
| Gateway | 584; 726; 485 | 448; 455; 452 |
| `reload-peak-400k`: queries over 50 ms | 24; 52; 0 | 14; 10; 115 |
| A requested reload, p50 | 2,013; 1,902; 1,699 | 2,064; 1,876; 1,955 |
| `beacon-load`, `storm` and `hung`: lost | 0; 0; 0 | 0; 0; 0 |
| `stalled`: lost | 0; 9; 47 | 13; 0; 7 |
| `signing`: lost | 0; 3; 0 | **18; 21; 24** |
| Longest recovery | 520; 599; 606 | 618; 604; 456 |
| `beacon-duties`, random order: p50 (slowest) | 36 (54); 37 (58); 39 (54) | 35 (57); 38 (54); 32 (48) |
| With a token of 30,000 clusters | 58 (90); 35 (48); 41 (66) | 43 (71); 48 (78); 38 (56) |

The loss in `signing` grew. That is a known cost of `7c706aa2`, which fixes the loss of a burst of attestations beside a second address.
