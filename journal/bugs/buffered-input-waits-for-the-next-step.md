# A buffered input that was ready waited for an unrelated step

- **Found by** a trace of a start at a constant latency, while its proofs of the chain were reordered.
- **Symptom:** A node was ready 100 ms after its last response.
- **Cause:** A step applied the buffered inputs once, and then counted the votes. A lookup that waited for that very vote stayed buffered until the next input or timer.
- **Fix:** The step repeats both until no input is ready.
- **Cost:** None measured. With one upstream, the median start in virtual time fell from 960 to 840 ms.
- **Test:** `TestStartTakesFourRoundTrips` in `internal/sim/deterministic` fails without it.
