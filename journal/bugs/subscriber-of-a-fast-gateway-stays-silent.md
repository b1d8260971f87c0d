# A stream that opened on a gateway's fast clock stayed silent

- **Found by** a model tester, on real processes, after [the first fix](fast-gateway-clock-stays-silent.md).
- **Symptom:** A signer subscribed while the clock was 1 h ahead, and lost every duty after the correction. The gateway was ready. During the step, its status said that it was behind the replicas.
- **Cause:** A stream without a cursor started in the slot of that clock. The status compared the replicas with the last published slot.
- **Fix:** If the clock is two or more slots after the last published one, such a stream starts with the next that the gateway publishes. The replicas are then `wrong_clock`.
- **Cost:** None known.
- **Test:** The last two tests of `internal/replicas/clock_test.go`.
