# A subscriber with short connections never got an undecided slot

- **Found by** a model tester, on real processes. No release had it.
- **Symptom:** Beside two paused replicas, a subscriber that reconnected every 300 ms replayed 4 slots in 20 s. With 0.4.0 it got all 15.
- **Cause:** A rebuild took 500 ms, and each new subscription discarded the undecided results, also those that nobody had read.
- **Fix:** A result stays cached until a cursor has loaded it.
- **Cost:** The first reader can get a result from before its subscription. A replica's next slot event or its return still discards it.
- **Test:** `TestShortSubscriptionsReceiveATimedOutRebuild`.
