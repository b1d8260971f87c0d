# `maintenance` counted an operator whose next epoch had another root

- **Found by** a model tester, on real processes.
- **Symptom:** One operator's beacon node froze just before an epoch's end. A stop into the epoch after the next was called safe, and 3 of 55 attestations had a quorum.
- **Cause:** The next epoch had only to be resolved. Roots were compared for the current one.
- **Fix:** An operator counts in the next epoch only under its most common roots.
- **Cost:** Among operators of different clusters, the most common root is that of all, so a tie can refuse a stop that one cluster would tolerate.
- **Test:** `TestOperatorWithoutTheNextEpochDoesNotCountInIt` in `internal/maintenance`.
