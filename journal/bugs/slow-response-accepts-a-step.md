# One slow response got a wrong step accepted

- **Found by** a model tester, on the real programs.
- **Symptom:** The first response after a step of 4.3 s took 2.9 s. The step was accepted, and duties fired 3.8 s early from then on.
- **Cause:** That response's `Date` fitted both clocks. The wait for a more precise one ended 3 s after the step, before a second request could be answered.
- **Fix:** The wait grows by three times the latency in the `Date`'s bounds, which is what the timed probes can take.
- **Cost:** Beside an upstream that always takes 3 s, a right step of a few seconds stays `spanning` for up to 12 s instead of 3 s.
- **Test:** `TestOneSlowResponseDoesNotAcceptAWrongStep`.
