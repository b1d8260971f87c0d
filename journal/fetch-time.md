# Where the time of a start and of a reorg goes

## Method

`go run ./bench -cases 'cold-|link-|cpu-|upload|memory-'` has one case per target, each with its floor. `BENCH_TRACE=1` logs every request as its beacon node saw it.
A node has two cores. *Slow* upstreams have a median latency of 150 ms and a p99 of 3 s. Commas separate runs, which alternate with `861022f`. Times are in ms.

The shares are samples of the daemon's threads, every 2 ms: *computing* if one runs, else *sending* if a body is on the link, else *disk* if one waits for I/O, else *waiting* if a request is unanswered.
For a start they begin once the daemon listens. A run's cell is the median of its starts or reorgs.

## A first start: 400,000 public keys, one slow upstream

An idle EPYC machine, 11 starts a run. The limit parses the list, downloads all lookups at once and then the attesters, decodes nothing and has no latency: 0.8 to 0.9 s. Three serial round trips
at the median, which a start cannot avoid, make it 1.3 s. Phases are the median; the 90th percentile; the last start, each as the middle of three runs.

| | `861022f` | `bbdb5afb` |
|-|-|-|
| Ready, median | 6,502, 5,355, 5,973 | 3,354, 3,077, 2,910 |
| 90th percentile | 8,082, 9,016, 8,501 | 4,385, 3,991, 4,055 |
| Last | 8,661, 10,405, 8,895 | 4,901, 5,042, 4,905 |
| Median over the limit of 1.3 s | 4.6 | 2.4 |
| Ready without latency, median | 3,221, 2,762, 2,815 | 1,482, 1,587, 1,726 |
| First lookup request | 815; 841; 932 | 694; 808; 823 |
| Lookup complete | 4,938; 7,107; 7,691 | 1,856; 2,350; 3,418 |
| Attesters complete | 5,746; 8,027; 8,873 | 2,865; 3,778; 4,546 |
| Computing, sending, disk, waiting for the upstream, % | 47, 2, 0.2, 51 | 64, 2, 0.4, 33 |
| Why the last request was last | Ten serial batches, of which only the first had a hedge | In the two slow starts that were traced, a batch or a set had a slow draw, and its hedge came 0.5 to 1 s later |

## A reorg: 40,000 validators, three slow upstreams behind one link of 100 Mbit/s

The same machine, 8 reorgs a run, so the 90th percentile is the last. The limit is one request and response on the idle link without latency: 839, or 226 with gzip. The request leaves 3 ms after the reorg, and
queries are fresh 10 ms after the response.

| | `861022f` | `bbdb5afb` |
|-|-|-|
| No compression served: median | 999, 929, 1,690 | 926, 952, 911 |
| Last | 1,811, 2,019, 2,781 | 1,416, 1,132, 1,113 |
| Computing, sending, disk, waiting, % | 5, 82, 0, 14 | 4, 85, 0, 8 |
| gzip served: median | 1,005, 930, 1,003 | 314, 449, 346 |
| Last | 1,965, 1,828, 2,010 | 679, 536, 755 |
| Computing, sending, disk, waiting, % | 4, 81, 0, 14 | 12, 48, 0, 29 |
| Without latency, plain; gzip (an earlier run, just before the last fixes) | 854, 849, 848; 853, 852, 852 | 848, 848, 851; 238, 238, 238 |
| A first start on that link, plain; gzip | 6,386, 7,090, 5,413; 6,487, 5,926, 6,678 | 3,602, 3,627, 3,597; 3,077, 3,099, 3,612 |
| Why the last request was last | Its time is two or three transfers: hedges shared the link to the end | One transfer after a slow draw |

## What each change gains

Unless a row says otherwise, these ran on a shared Xeon, which is slower than the EPYC above.

| First start at 400,000, each row on top of the last | Without latency, one start a run | Slow upstream, median of five a run |
|-|-|-|
| Before | 3,685, 4,112, 3,582 | 6,146 |
| Lookup rows by their layout | 2,765, 3,232, 2,869 | 8,642, 5,745 |
| Concurrent batches | 2,333, 2,704, 2,334 | 3,733, 3,419 |
| The current epoch's priority counts from the lookup: 294 MB instead of 398, and no measurable time | 2,735, 2,498, 2,460 | |
| The list parsed in windows, and no general decoder at the end of each read | 2,331, 2,380, 2,170 | |
| [The committees route](committees-route.md), which a first start has since given up | 2,192, 2,094, 1,850 | 2,640, 3,716 |
| A lookup's hedge follows one batch's latency. Within the noise. | 2,256, 2,009, 1,943 | 3,297, 2,956 |

| Change | Before → after |
|-|-|
| The first sets are requested while the lookup awaits the vote: 256 processes with three slow upstreams, in virtual time, two seeds | Median 1,050, 1,000 → 700, 700; 90th percentile 1,450, 1,350 → 1,050, 1,000 |
| A trailing response of another upstream is cancelled | The plain rows of the reorg above, where nothing else applies |
| gzip on a slow link | 852 → 238, without latency |
| A sync committee is renewed by its members | Upload per epoch 0.463 → 0.309 MB, which is the attester request alone |
| Windows, shared key columns and less headroom, measured only together; RSS at 1,000,000 after a start; through four reloads | 323; 1,006 → 240; 446 MiB |
| A completed probe drops its list | Through the reloads, 433, 438 → 363, 378 MiB |
| Reads of 32 KiB under HTTP/2 | `TestSlowUploadOverHTTP2IsNotRepeated` passes six of six times |

Three comparisons of the core's changes had 370 held-out seeds. Canonical firings went from 3,736,350 to 3,736,217, failing seeds from 9 to 9, stale answers from 254,637 to 255,404, and firings under another root from
164,016 to 164,172. Early firings rose from 8,220 to 8,523, by one seed, and late ones stayed at 486. Requests rose by 0.3%, mostly in five seeds. Held-out seeds are not traced, so neither cause is known.

## What failed

| Option | Result |
|-|-|
| gzip for every request | Not built. nginx's level leaves 25% of the bytes, but a fast link sends 10 MB in 31 ms, and a server compresses for longer. A loopback address does not tell either, because a tunnel has one. |
| A lookup in two batches of 20 MB | Not built. It saves the simulated latency, but a real server's time follows the rows, and only concurrency divides that. |
| Doubling a sync committee's lifetime at each agreement | Not built. A proxy that misroutes for n epochs would leave a wrong committee for n more. |
| Renewing any committee by its members | A model reviewer showed that a merged or split one then kept a wrong part for the whole period. Only one whole response qualifies now. |
| A second proof of the chain while one is in flight | Three round trips instead of four, and a median of 650 for 700, for 7% more requests |
| Eight hedge tokens at a start instead of three | A p90 of 850 for 1,030, for 9% more requests |
| Requesting the first sets after a lookup of any latency | At upstreams that queue without limit, the fleet's p99 rose from 15.3 to 16.0 s. Now only a lookup of under 1 s qualifies. |
| `debug.FreeOSMemory` after a reload | 433 and 438 MiB against 453. The wrong guess was that garbage of the last reload made the peak. It was the first registry, which a root claim held through its request. |
| Headroom of half the scannable heap | 382 MiB through reloads, but a collection every 1.5 s at the peak load |

Requesting the first sets early changes the order of a start's requests, and so the random latencies. Two written plans with a sole upstream then failed at their seeds. They also fail without that change at other
seeds: `exchanged_event_roots_meet_earlier_roots_in_a_reorg` at 1 of 60 (3 with it), and `response_shows_a_silent_reorg` at 4 of 210 (9 with it). `all_upstreams_name_earlier_roots_at_a_reboot` fails at 6 of 60 (7 with it).
These are faults of the vote. The change was limited to several upstreams, where it gains most, and that hides the two again.

## Idle CPU

A wake-up of an idle process costs about 0.43 ms on the Xeon, spread evenly: the runtime's scheduler and monitor 45%, the step 20%, the marker's write 14%, the status 12%. So the count decides. `90bd462` woke once a second.
The marker adds three wake-ups, and one subscriber two more for its socket's backoff limit.

| Variant, one run side by side | 4 validators, s per 96 s | 40,000, s per epoch |
|-|-|-|
| Shipped | 0.232 | 0.344 |
| The refresh keeps the marker open, so a deleted one returns only once a slot | 0.214 | 0.339 |
| And a wake-up for the marker skips the vote and the status (`experiments/markerwakeup/idle_step.patch`) | 0.169 | 0.306 |
| The first, with one refresh a second, which fences restarts of 0.2 s | 0.108 | 0.273 |
| `90bd462` | 0.050 | 0.226 |

The idle step was neutral on 900 seeds, apart from late firings under wrong clocks: 5,577 before and 5,661 after, mostly from two seeds. But the script `upstream_that_returns_from_behind_on_another_branch_blocks_the_root_in_use`
lost a proposal with it, so the vote relies on frequent steps where it lists no deadline. A lost duty outweighs 0.05% of a core.

`experiments/markerwakeup` is a Go process that only writes a marker every 250 ms. Its 384 wake-ups are the floor of 96 s:

| Method | µs per wake-up | s per 96 s |
|-|-|-|
| A ticker and a write | 183, 194 | 0.07 |
| A locked thread and a mapped file | 111, 117 | 0.044 |
| A `timerfd` and a mapped file, hidden from the runtime | 51, 52 | 0.02 |

With the steps of `90bd462`, each exceeds that release's 0.043 to 0.050 s. So the target is closed for as long as a restart within 750 ms must cost no duty. A page fault on a mapped file would also stall every goroutine.

## Requests of a healthy node

`upload` counts them. Over 16 epochs, this code and `861022f` send the same 4.1 per epoch. A start with one upstream takes 24, against 22 to 24, and 28 against 24 on a busy host. It has
the headers by root that [test the first roots](block-tree.md), which stay. With three upstreams and a constant latency, a start now takes 34 requests instead of 37.

## What stands in the way

- **A start** parses and sorts its list for 0.7 s before the first request, and no function has over a seventh of that. Then come four serial draws of the latency: the first batch, the slowest other batch, and the sync committee
  twice. The tail is a draw and its hedge both being slow.
- **A reorg** on a slow link is at the link's limit. With latency, it is one draw plus the transfer. Asking all upstreams at once would triple the bytes.
- **A reload** at 1,000,000 validators has 160 MiB live, and adds the parsed list of 115 MiB and the next registry. That is over 280 MiB before any headroom. `Config.LoadValidators` returns a slice; only a streamed join avoids it.
- **`outage-before-prefetch`** remains for an epoch's first 12 s. A fetch at the boundary would compete with the first proposal, and precede the block that makes the root final.
