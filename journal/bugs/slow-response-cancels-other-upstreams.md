# A slow upstream cancelled a healthy one's request

- **Found by** a model tester.
- **Symptom:** Beside a second upstream on a link of 300 kB/s, 16,035 of 17,820 duties were lost after a reorg. The fix for slow links had introduced this.
- **Cause:** An arriving response cancelled the attempts at every upstream, and barred new ones for as long as it lasted.
- **Fix:** It does so only at its own upstream. The others wait for one timeout from its first row.
- **Cost:** If the node's own link is the bottleneck, a large response arrives once per upstream, and takes that many times as long.
- **Test:** `TestSlowlyArrivingResponseDoesNotHoldUpAnotherUpstream` in `internal/core/dispatch`.
