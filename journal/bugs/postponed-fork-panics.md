# A fork that moved later while no clock was in use caused a panic

- **Found by** a model tester.
- **Symptom:** A nil dereference in `addFetchNeed`.
- **Cause:** The schedule followed a new spec only while the clock was confirmed, so it requested a set whose boundary had no vote.
- **Fix:** It follows the spec in every step.
- **Cost:** None.
- **Test:** `fork_moves_later_while_no_clock_is_in_use` in `internal/core/testdata/identity.txt`.
