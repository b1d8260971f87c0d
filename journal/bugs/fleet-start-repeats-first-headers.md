# A fleet's start queued duplicates of its first headers

- **Found by** a model, which ran `TestFleetStartsIfUpstreamsNeverReject` with other seeds.
- **Symptom:** In 3 of 16 seeds, the last of 256 processes resolved after the limit of 17.5 s, at worst after 19 s.
- **Cause:** A process hedges and repeats its first requests before it knows a latency. The answer cancelled those duplicates, except the header's, whose need lasts until the probe ends. Each late header also restarted the probe. After the queue had drained, the median latency still held the time in it, so a slow request was not hedged.
- **Fix:** A header cancels the duplicates that were sent before its upstream's first answer. The slowest of the last four responses caps the median in the hedge delay.

| Change | Seeds over the limit | Last process, median and worst of the seeds |
|-|-|-|
| Only the cap | 4 of 40 | 16.6 s, 18.75 s |
| Only the cancellation | 2 of 40 | 15.2 s, 17.95 s |
| Both | 0 of 40 | 15.1 s, 16.95 s |

- **Cost:** About one more request per process in that start, from earlier hedges.
- **Test:** `TestFirstHeaderCancelsItsDuplicatesAlthoughItsTaskRemains`, `TestHedgeFollowsTheEndOfAnOverload`. The fleet's test is unchanged.
