# A failing upstream on a fork kept its vote for a second lease

- **Found by** long seed 9300397, traced by a model.
- **Symptom:** The first upstream won a tie for its fork, and then refused every request. The fork's duties fired for 15 s after its lease had ended.
- **Cause:** A lapsed view votes until 3 s after another upstream's next answer. The other's lease had just been renewed, and its stream was stalled, so nothing asked it.
- **Fix:** An upstream that holds another final root is probed once the root in use has only lapsed voters.
- **Cost:** One probe.
- **Test:** `failing_upstream_on_a_fork_loses_its_vote_after_its_lease`.
