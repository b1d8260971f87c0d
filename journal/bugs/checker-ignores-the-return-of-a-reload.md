# The checker took a pending reload for a wrong answer

- **Found by** the plan `validator_returns_after_reboots`, and the replica seeds 6541 and 143000087.
- **Symptom:** `P3/wrong_answer` for a validator that a reload was adding, milliseconds after a pause or up to 1 s after a start on a wrong
  clock.
- **Cause:** The deterministic driver did not record when a reload returned, so the checker assumed 0.4 ms. Each of those queries preceded
  the return.
- **Fix:** The driver records the return as the fault's end, as the driver in real time does. The checker's rules are unchanged, and a
  reload that never returns keeps the planned end.
- **Cost:** The checker does not bound how long an addition takes to return.
- **Test:** That plan, which is now among those that must pass.
