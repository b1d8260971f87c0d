# Open: a failing upstream on a fork keeps its vote for a second lease

- **Found by** long seed 9300397, traced by a model.
- **Symptom:** The first upstream won a tie for its fork, and then refused every request. The fork's duties fired for 15 s after its lease had ended.
- **Cause:** A lapsed view votes until 3 s after another upstream's next answer. The other's lease had just been renewed, and its stream was stalled, so nothing asked it.
- **Failed attempt:** Probing an upstream with another final root once the root in use had only lapsed voters. That fixed the seed. A model tester then showed that a forked second upstream beat a healthy first one at 2.5 s per request and 2 s slots, whose lease lapses in every probe. It was undone. Probing only if the lapsed view's probe has failed passed the tester's script, but was not tested further.
- **Cost:** None; nothing has changed.
- **Test:** `TestFailingUpstreamOnAForkLosesItsVoteAfterItsLease` is expected to fail.
