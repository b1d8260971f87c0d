# The last process of a fleet refetches late (open)

- **Found by** `TestFleetRefetchesInTimeBesideALossyUpstream`, after a change of the vote had reordered its requests.
- **Symptom:** After a reorg, the last of 2,000 processes has the current epoch after up to 5 s, against a limit of 4.5 s. With five seeds for
  the packet loss, the code before that change exceeded the limit twice (3.75 to 4.8 s), and the code after it twice (3.85 to 5 s). The p99 was 3.2 to 3.4 s in both.
- **Cause:** In the traced process, both upstreams refused the request with 429 and `Retry-After`, one of them twice, and the accepted request then took 2 s.
- **Failed attempts:** Holding back the next epoch's requests for every set of the current one lowered the p99 by 0.1 s, but not the maximum. With three seeds, the last process took 4.9, 4.75 and 4.05 s. [Keeping one token](polls-empty-the-hedge-budget.md) for first hedges gave 3.9, 4.0 and 5.45 s, and was kept for its other use. Two tokens gave 3.9, 4.75 and 4.6 s. Also denying the next epoch that token gave 3.8, 4.2 and 4.2 s, which three seeds cannot tell from the spread.
- **Cost:** None; nothing has changed.
- **Test:** `TestLastProcessRefetchesInTimeBesideALossyUpstream` holds both epochs to 3.75 s, the limit of release 0.1.0, as an expected failure. A p99 above that, or a last process after 6.75 s, still fails CI.
