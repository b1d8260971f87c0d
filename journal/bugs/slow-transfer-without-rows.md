# A slow upload, or a slow response through the adapter, never finished

- **Found by** a model tester.
- **Symptom:** With 40,000 public keys and an uplink of 1.5 Mbit/s, dutyd was not ready after 200 s and 58 lookups. Through the adapter, nothing fired in 200 s at a download rate of 8 Mbit/s.
- **Cause:** [Only rows counted as progress](slow-link-starves-fetch.md). An upload has none, and go-eth2-client reads the whole body first. So the attempt counted as lost, and four shared the link until each timed out.
- **Fix:** Until a batch's first row, `beaconhttp.TransferMonitor` reads the socket's counters once per second. Received parts count as rows do, and sent parts only extend the
  timeout of 60 s. The first part needs progress in two intervals, which neither a fast link nor a hung peer shows. A connection with unacknowledged data at a sample is reset
  when it is closed. That start is now ready after 114 s, and the adapter fires after 47 s, against 40 s by URL.
- **Undone:** Sent parts also counted as rows at first, and the start took 39 s. A model tester found that they barred hedges and cancelled attempts that had sent everything:
  one connection of 30 kB/s delayed a start from 16 s to 145 s, and a slow hedge from 5 s to 55 s. Both are back at the old times. The two tries below were made in that form.
- **Tried:** Parts of 256 KiB in both directions, without the reset: not ready after 200 s. Four uploads each took longer than the timeout for a part, and the kernel kept
  sending 600 kB of each cancelled one. Requiring two consecutive intervals: at 0.5 Mbit/s the duties had not resolved after 130 s, because the peer's window opens in steps.
- **Rejected:** Counting the reads of the request body, because the kernel buffers up to 4 MB. `GotFirstResponseByte`, because it says nothing about the rest. Halving the
  batch at a timeout, because a long hang would leave batches of 16. One attempt at a time after a timeout of 60 s needs no counters, and took 108 s and 162 s
  in the two cases, but notices the recovery of a hung route up to 60 s later.
- **Cost:** One goroutine per lookup or duty request. Through the adapter, as by URL, a connection that receives 256 KiB per timeout is not replaced, even if a new one would be faster.
- **Open then** ([the later fix](../unanswered-requests.md#slow-uploads)): `slow-upload-is-repeated`. Up to four uploads of each request share the link: 273 s at 0.75 Mbit/s, and 138 s with three upstreams at 1.5 Mbit/s. The same tester saw duty
  requests starve at 128 kbit/s even before the undo. Untried: treat the link as slow only once two connections are.
- **Open then:** `slow-transfer-without-counters`. A host's HTTP/2 connection counts other requests too, which could keep a hung one alive for ever. A tunnel on the same host
  acknowledges what it only buffers. The counters are read on Linux only.
- **Test:** `TestSlowUploadMayExceedTheRequestTimeout` and `TestSlowUploadDoesNotHoldUpAFastConnection` in `test/slowlink`;
  `TestHungRequestHasNoParts` in `internal/beaconhttp`.
