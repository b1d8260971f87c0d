# `Date` headers excluded a right wall clock

- **Found by** the seeds. The checker applied no time rule in this situation.
- **Symptom:** After a correction of 1.2 s, duties fired after their slot with a right wall clock, because one upstream of two kept the error and the other sent no `Date`.
- **Cause:** The majority was one of the headers received, and selecting the kept clock dropped the wall clock from the interval.
- **Fix:** An upstream without `Date` votes by its head. Under `kept_selected` the interval spans both clocks until heads refute the wall clock: one is early on it, or it is further ahead (8 s at 12 s slots) than a slow clock can be without early heads. The checker now applies its time rules there, and still requires no firing. Spanning after every forward step was rejected: a step of a slot or more would always stop all firing.
- **Cost:** A wrong forward step of 3.4 to 8 s loses the aggregations at 12 s slots until it is corrected, and from 7.4 s the attestations. At 2 s slots, one of 1 to 4.7 s loses everything.
- **Test:** `TestCorrectionThatOnlyDateHeadersRejectStaysInTheInterval`, `TestOneDateHeaderOfTwoUpstreamsDoesNotRejectACorrection`, and the plan `correction_is_rejected_by_one_date_header`.
- **Open:** Upstreams whose clocks and heads are all over 8 s behind show exactly what right ones show after a wrong step. `TestCorrectionOfOver8SecondsThatMostUpstreamsLackStaysInTheInterval` is an expected failure.
- **Open:** A wrong step of 1 to 2 s that no `Date` shows looks like a correction, after which P5 requires firing. Spanning both clocks for good would stop a right clock at 2 s slots. `TestSmallWrongStepThatNoDateShowsIsNotAccepted` is an expected failure.
