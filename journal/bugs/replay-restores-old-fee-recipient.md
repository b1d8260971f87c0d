# An earlier fee recipient overrode a confirmed one

- **Found by** a model tester.
- **Symptom:** A client's repeated preparation got 503. It then sent another fee recipient and got 200, but 4 of 4 blocks paid the old one. The same followed a request that was still unanswered.
- **Cause:** A setting counted as overriding only those that arrived after its first acceptance. Here that acceptance came last. The rule dated from before the log knew each setting's validators.
- **Fix:** A setting that an upstream takes can override every later one with a common validator, and those are sent again.
- **Cost:** Concurrent requests for one validator can be sent twice.
- **Test:** `TestEarlierFeeRecipientDoesNotOverrideAConfirmedOne` in `internal/beaconapi`.
