# Upstreams without `Date` headers accepted a wrong step before the one with them answered

- **Found by** seed 140000204 with wrong clocks, whose result changed with the order of the answers.
- **Symptom:** After a step of 3 s, 121 duties fire before their slot.
- **Cause:** Two current heads outvoted one pending answer. But a head is current on both clocks after a small step, and one `Date` would have refuted it.
- **Fix:** Without any `Date`, a holdover waits for the pending answers.
- **Cost:** Up to 3 s of `spanning` after a right step, beside a hung upstream and others without `Date` headers.
- **Test:** `TestUpstreamsWithoutADateDoNotAcceptAStepBeforeAPendingOne` in `internal/clock`.
