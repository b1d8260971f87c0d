# The checker expects a reload before it has returned

- **Found by** a seed, and first listed as an untraced wrong answer.
- **Symptom:** Validators were removed, and added again 0.3 s later. Their queries stayed `not_assigned` for another 0.75 s.
- **Cause:** The process had started on a clock that was 20 s slow, and committed nothing. The first reload waited 1.05 s for the removal's commit. The second one followed it, and returned 0.75 s after its request. The reported answer came 0.37 s after that request, so the scheduler is right. The checker allows that wait only on a blocked disk.
- **Tried and reverted:** The checker allowed the wait in every process whose clock had been wrong since its start. That covers processes which commit. With the plan's step changed to -700 ms, +700 ms or -3 s, all 24 runs passed without the allowance, and the nine removals that were timed returned within 6 ms. One run with the step of -20 s returned in 3 ms too.
- **Tried, by reading only:** A reload could return at once while no clock is in use, but then a removal in the first 100 ms of any start would return unstored.
- **Open:** The exact rule needs the history to record when a reload returns. The removal's timeout has no timer either: it ends at the next step, once after 1.57 s.
- **Test:** The plan `validator_returns_after_reboots` is an expected failure. It fails with 6 of 40 seeds.
