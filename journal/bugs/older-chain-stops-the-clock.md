# The heads of an older chain stopped the clock

- **Found by** a model tester, on real processes.
- **Symptom:** While the only URL led to an older network without an event stream, stored duties did not fire, and `/readyz` blamed the clock.
- **Cause:** An early header ends the probe, so the root whose response would have asked for the genesis was never requested.
- **Fix:** An early header of an unknown block asks for the genesis itself.
- **Rejected:** Holding the header until then. It is also the evidence against a slow clock, which fires after the slot.
- **Cost:** One request per such header. If the genesis takes longer than the next probe, firing still pauses until it arrives.
- **Test:** `early_heads_of_another_chain_do_not_stop_the_clock`.
