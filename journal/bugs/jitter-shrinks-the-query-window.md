# Jitter made a gateway's queries wait far below its capacity

- **Found by** [the collective's second table](../collective-overload.md), before a release. It came with [the end of the collapse](gateway-queries-collapse.md).
- **Symptom:** On machines whose bare round trip had a p99 of 35 ms, 32,039 of 1,200,000 queries took over 50 ms, against 5,628 before. One gateway with 430 queries a second had 8,886 of them.
- **Cause:** Each slow response shrank the window, and it grew only while it was full. Jitter so wore it down to the mean number of unanswered requests. The next stall then left a backlog,
  which does not time out because it counts as the gateway's own delay.
- **Fix:** The windows of small queries stay at 256 or more, which a replica answers in under 10 ms. A window at its minimum measures the round trip again, so that it can still grow.
- **Options,** in virtual time, as the share of 2,000 queries a second that take over 50 ms, with a log-normal round trip of median 6, 10 and 15 ms:

  | Window | 6 ms | 10 ms | 15 ms |
  |-|-|-|-|
  | Down to 2 | 6.8% | 22% | 55% |
  | Shrinks only for a request in its second half | 0.7% | 1.6% | 31% |
  | At least 256 | 0 | 0 | 0.1% |

- **Cost:** More of such queries are `unresolved` in time, instead of resolved late: 13%, 19% and 47% failed at one replica, against 13%, 16% and 39%.
- **Exception,** from a model's review of that fix: A late response in a full window suspends the minimum until the backlog ends. Otherwise a replica that needs 130 µs or more per request answered none of 400 looping callers in time.
  With 10,000 queries a second and a median round trip of 10 ms or more, jitter can trigger that too. `TestWindowShrinksBelowItsMinimumForASaturatedServer` covers it.
- **Limit:** The window of large answers can still shrink to 2, because one request can take 15 ms.
- **Tests:** `TestJitterCausesNoBacklog` and `TestWindowGrowsFromItsMinimumAfterTheRoundTripRises` in `internal/pipeline`.
