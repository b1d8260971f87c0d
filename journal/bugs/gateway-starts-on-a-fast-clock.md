# A gateway that started on a fast clock stayed silent

- **Found by** a model that read the code.
- **Symptom:** The gateway published its own clock's slot if fewer than two replicas had confirmed theirs, as after a power failure. It then
  fired nothing until true time reached that slot.
- **Cause:** Only confirmed clocks could contradict the first slot.
- **Fix:** The gateway takes no first slot while two unconfirmed clocks are over 5 s behind it.
- **Cost:** Beside two such replicas whose own clocks are wrong, slot events start only once one is corrected. Nothing can fire then.
- **Test:** `TestGatewayWithAFastClockWaitsUntilTwoClocksAreConfirmed`.
