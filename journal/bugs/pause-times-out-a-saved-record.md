# A pause that began inside a commit lost that record's duties

- **Found by** a model, in plan 79000098 of `experiments/restartplans`.
- **Symptom:** A process is paused for 2 s during the sync of its attestations. It resumes inside their window, and reports them as missed 20 ms later.
- **Cause:** After a pause, a saved record waits for the vote on its root. It may delay the duties behind its ID for 1 s, and the pause itself had used that up.
- **Fix:** That second counts from the end of the pause.
- **Cost:** After such a pause, the slot's other duties can wait up to 1 s for a slow upstream, but never past the slot's last commit.
- **Test:** The plan `pause_begins_inside_a_commit` in `internal/sim/deterministic`.
