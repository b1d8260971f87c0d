# A wrong forward step was accepted against every Date header

- **Found by** a model tester, on the real programs.
- **Symptom:** With three healthy upstreams, a step of 3.5 s was accepted, and duties fired before their slot from then on.
- **Cause:** The step discards the `Date` headers. An upstream that had not answered again counted as timely, because its blocks lay in the first third of the stepped clock's slots, and so refuted each `Date` that arrived.
- **Fix:** Heads that are timely on both clocks count only with a `Date` that excludes the holdover clock or lies wholly within the wall clock's tolerance, or after an answer without one.
- **Tried:** Without the last clause, one slow `Date` rejects a correction beside a healthy upstream that sends none (`TestOneDateHeaderOfTwoUpstreamsDoesNotRejectACorrection`).
- **Regression:** The first fix required the exclusion. Clocks that are 1 s apart allow none, so a slewed correction stayed silent beside one slow upstream (seed 72001282 with wrong clocks; the plan `slewed_correction_beside_a_slow_upstream`).
- **Cost:** Beside faulty upstreams, a small correction waits until the healthy one's `Date` is precise enough.
- **Test:** `TestHeadsThatAreTimelyOnBothClocksDoNotRefuteADate`.
