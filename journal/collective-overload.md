# Where the replicated collective's time goes at peak load

## Question

With three replicas per operator, 10,000 cluster streams and 5,000 queries a second, how far is each phase from its limit through a reorg and
the failure of one replica of every operator, at 120,000 and 1,200,000 validators? One machine cannot answer that: 600 replicas and 200 gateways
saturate its 32 cores in a reorg, so it would measure itself. The cluster has the size of [the earlier table](collective-time.md), so that the two compare.

## Method

`bench/collective run -replicas` ran `peak-job.yaml`: 200 operators with Zipf membership, 600 replicas, 200 gateways and 12 s slots. A reorg changes every duty 1 s before
the attestations of slot 133. In slot 136, 0.5 s before its attestations, one replica of every operator is killed, and it returns 24 s later. The report compares
each firing and each answer with the chain.

The machines, the limits and the shares are [those of the earlier table](collective-time.md#method): 12 machines of 4 cores hold 50 replicas each. The limits of a start and a
reorg count only round trips to the upstreams, and no bytes or processor time. An attestation's limit is a bare sync plus one round trip, because a vote and then an event cross the
network. `experiments/hostdelay` measured both on the replicas' machines during each run. Times are in milliseconds, and each configuration ran once.

## Before the work on overload

The code is that of `9805b366`. The hosts were busy: 15% of the processors' time was stolen, and the median machine's bare sync and round trip each had a p99 of 16.

| Phase | Validators | Half | 90% | Last | Limit: half; 90%; last | Ratio at half | User; kernel; disk; stolen; idle, % | Why the last were last |
|-|-|-|-|-|-|-|-|-|
| Start until ready | 120,000 | 3,714 | 4,809 | 7,051 | 246; 478; 1,385 | **15** | 30; 40; 2; 8; 20 | A slower machine has four of the last five. A node sends 59 requests. |
| | 1,200,000 | 4,563 | 7,250 | 16,535 | The same | **19** | 36; 41; 1; 7; 15 | Not their size: they have 8,000 to 92,000 validators. Not traced. |
| Reorg until the new attesters | 120,000 | 375 | 791 | 1,561 | 53; 168; 747 | **7.1** | 40; 38; 3; 9; 11 | One machine has three of the last five, and two have 43,413 validators. |
| | 1,200,000 | 1,616 | 3,515 | 9,172 | The same | **31** | 29; 29; 1; 20; 21 | Bytes, and stolen time. Three of the last five have over 400,000 validators. |
| Attestation, due time to signer; median slot | 120,000 | 4.6 | 18 | 64 | 3.1; not measured; 114 | 1.5 | 11; 16; 0; 15; 57 | Slower machines, and the largest operators |
| | 1,200,000 | 7.2 | 28 | 248 | 3.2; not measured; 147 | **2.3** | 12; 16; 0; 15; 57 | More work: the largest operator, with 24,000 events, in 12 of 20 slots |
| The same in the reorg's slot | 120,000 | 12 | 189 | 551 | As above | | | Waiting for the new attesters |
| | 1,200,000 | 636 | 2,280 | 5,176 | As above | | | The same |
| The same in the slot of the kill | 120,000 | 3.9 | 7.8 | 28 | As above | 1.3 | | |
| | 1,200,000 | 11 | 80 | 459 | As above | **3.4** | | |

The limit of the last attestation is the sum of the worst machines' p99. After their return the killed replicas fire only a part of each slot's attestations, because a reorg preceded their downtime and
they are [fenced](../docs/restarts.md#after-a-downtime). The rest waits for the slowest clock's vote, for up to 917 ms.

| Single requests | Validators | Typical | Slowest 1% | Slowest | Limit: typical; 1% | `unresolved`, of 1,200,000: in the reorg's slot; with a replica down; otherwise |
|-|-|-|-|-|-|-|
| Query of a gateway | 120,000 | 2.9 | 32 | 338 | 2.2; 16 | 3,233; 259; 6,061 |
| | 1,200,000 | 3.0 | 32 | 417 | 2.2; 16 | 14,035; 19,385; 8,061 |
| Exit of a process | 120,000 | 8.1 | 56 | 88 | Not measured | |
| | 1,200,000 | 7.2 | 74 | **167** | Not measured | |

**No duty was lost at any signer, repeated or wrong** (170,500 and 1,520,500 duties), and no answer was wrong. 28 and 50 answers had the orphaned root. All were asked within 29 ms of the reorg, while its event was on its way.

**What it says.**

- The start and the reorg keep the machines busy, so each node needs less to do: about 200 ms of processor time for a start and 50 for a reorg, over half of it in the kernel.
- The largest gateway's events are the tail of each slot.
- A query's slowest 1% is the gateway's timeout of 30 ms. With one replica down, a query needs both others in that time, and 11% were `unresolved` at 1,200,000.

## After the work on overload

The question is the same. The hosts differ from one cluster to the next, so the larger size also runs once with the old code on the new machines.
