# A restart in an outage forgot a fork, and a standby's attestations repeated

- **Found by** a model tester of [the mark for a fork at the stop](fork-at-the-stop-is-forgotten.md), on the real programs.
- **Symptom:** The primary sees a fork and restarts while no upstream answers. A standby then attests under the fork, and the primary returns with its marker: 44 attestations repeat.
- **Cause:** Each process computed the mark from its own upstreams' answers, so no answer read as no fork.
- **Fix:** A loaded mark stays until every upstream has reported the root in use to this process. One healthy answer is not enough, because the forked upstream can be the silent one.
- **Model:** The mutant "a restart forgets a fork" has this trace. With the rule, the case is safe in 19.8 million states.
- **Cost:** One epoch's attestations, if a marked node restarts beside a silent upstream, and again across the next epoch's start. A crash in a start's first second sets the same mark.
- **Test:** `TestForkIsNotForgottenAtARestartInAnOutage` and `TestForkThatEndsAfterARestartCostsNoAttestation` in `internal/actor`.
