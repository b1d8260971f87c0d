# The checker expected a reload before it could have returned

- **Found by** a seed, and listed as an untraced wrong answer.
- **Symptom:** Validators were removed, and added again 0.3 s later. Their queries stayed `not_assigned` for another 0.85 s.
- **Cause:** The process had started on a clock that was 20 s slow, so it could commit nothing. The first reload waited its second for the removal's commit, and the second reload, which had not returned, followed it. The checker allowed that wait only on a blocked disk. Release 0.4.0 has the same wait and order.
- **Fix:** The checker allows the wait in a process whose clock has been wrong since its start. The scheduler is unchanged.
- **Tried:** By reading only. A reload could return at once while no clock is in use, but then a removal in the first 100 ms of any start would return unstored.
- **Cost:** The checker expects such a process to apply its next list up to 1 s later.
- **Test:** The plan `validator_returns_after_reboots`, which failed with 6 of 40 seeds, and now with none.
