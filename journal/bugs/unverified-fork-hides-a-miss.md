# A gateway misjudged misses beside unverified replicas

- **Found by** reading, after [an earlier fix](outage-reported-removed-validators.md).
- **Symptom:** With all replicas unverified, a fork passed for a difference of lists, and hid a miss. With replicas of 0.4.0, a difference
  of lists passed for a miss.
- **Cause:** An unverified notice has no root, and 0.4.0 sends no digest of its list.
- **Fix:** The root comes from the replica's status, and without a digest the lists' lengths are compared. Lists of 0.4.0 with equal lengths
  give the input of equal lists, so their difference still reads as a miss.
- **Cost:** None.
- **Test:** `TestUnverifiedForkHidesNoMissOfAReplicaWithAnotherList`, `TestRemovedValidatorIsNotMissedWithoutListDigests`. Their statuses
  now have the roots and lengths that real ones have.
