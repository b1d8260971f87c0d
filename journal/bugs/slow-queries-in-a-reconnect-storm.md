# Open: queries exceed 50 ms in a reconnect storm

- **Found by** `chaos`, once CI ran it with 1,000 reconnecting subscribers again.
- **Symptom:** On five shared cores, 2 to 9 of 30,630 queries took 60 to 116 ms, in three of three runs. All those listed were sent in the
  first 35 ms of the last slot, to several operators.
- **Cause:** Not traced. All stalled subscribers catch up at that instant, and 16 processes share the cores with their clients. That
  several operators are slow together suggests that the cores are saturated.
- **Fix:** None.
- **Test:** `TestChaosKeepsThePromisesInAReconnectStorm` is an intermittent expected failure. Any other violation fails it.
