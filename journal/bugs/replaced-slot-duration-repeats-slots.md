# A wrong slot duration repeated slots and firings

- **Found by** a model tester, and seeds 2000579, 2007809 and 2008273.
- **Symptom:** After a start without a stored spec, a subscriber received slots 23 to 34 and then 23 to 37, with second attestations. In 2008273 the wrong duration stayed for good. In 2007809 a frozen head became current under twice the duration, and its duties fired 5,190 s late.
- **Cause:** The cursor started under any spec once a clock was in use, and a replacement reset it with the identities. Stored duties counted as proof of the duration although every head had been early.
- **Fix:** A chain is adopted first, and bound only when a head fits its duration, judged at the head's first arrival. The cursor starts then. A majority whose heads refute the duration still corrects it, and the cursor, the identities and the subscribers' positions stay.
- **Tried:** At first any head that was current under the majority's duration replaced it. On a young, sparse chain an old head did that to a right spec, so a late head now counts only an epoch after the last current one. The missing records of seeds 2005574 and 2007809 were not lost: a firing that is many slots late fell between two listings of the simulation, which now list every stored slot. The late firings of 2005574 come from a clock that is 48 s slow.
- **Cost:** A start without a stored spec waits for a head of the last two slots, or with a majority, for the proposers.
- **Test:** `nothing_is_published_under_a_slot_duration_that_the_heads_contradict` and the three scripts after it in `internal/core/testdata/identity.txt`; four plans with `slot_duration` in `internal/sim/deterministic/testdata/drawn`.
