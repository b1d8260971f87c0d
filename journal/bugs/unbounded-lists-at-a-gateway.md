# A gateway's lists and explanations had no bound

- **Found by** a survey of the limits with 1,000,000 validators.
- **Symptom:** Eight concurrent lists took 10.6 s and 1.3 GB. Four lists whose clients left after 0.3 s used 5.5 s of processor time.
- **Cause:** Only requests without a cluster ran one at a time, although 10,000 clusters can select as much. Any number could wait, the HTTP handler
  passed no context, and each replica's list had its own copy. An abandoned response was read for another 250 ms, outside any bound.
- **Fix:** [Queues with a small and a large class](../gateway-replays.md#lists-summaries-and-explanations), which go by the bytes received.
- **Cost:** A request beyond the bounds gets 503. A large selection first wastes 1 MiB from each replica. An explanation of all validators takes
  3.4 s instead of 2.4, because it decodes on one processor.
- **Test:** `TestLargeSelectionsRunOneAtATimeAndFurtherOnesAreRefused`, `TestWaitingListsShareOneRequestThatFollowsThem`,
  `TestSharedListEndsWithItsLastCaller` and `TestExplanationBeyondTheWaitingOnesIsRefused`.
