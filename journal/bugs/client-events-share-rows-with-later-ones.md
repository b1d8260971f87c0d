# A modified event changed the Go client's later events

- **Found by** a tester, with a consumer that sorts each event's definitions in place by committee position.
- **Symptom:** In a subscription with `upcoming` notices, 8 of 8 fired events paired a validator with another's definition. 0.4.0 did that too. `duty.Event` forbids the modification, but it is harmless without those notices, so a signer can work until it selects them.
- **Cause:** The client retains a notice's slices, and returned the same ones in each event that refers to it. With cluster keys, its decoder also returns the same slices for equal rows.
- **Fix:** A `Subscription` with either option copies each whole event's rows. A gateway's `Connection` still shares them, because the count of votes compares their addresses. The library's subscribers share them too, so the rule stays.
- **Cost:** 3.2 to 4.3 ms for the 31,250 rows of 1,000,000 validators, at a load average of 400. A gateway's events without a header are not copied.
- **Test:** `TestModifiedEventDoesNotChangeLaterEvents` in `client`.
