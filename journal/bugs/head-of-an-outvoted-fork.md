# `head` notices named an outvoted fork's blocks

- **Found by** a model tester.
- **Symptom:** The first of three upstreams forked in the previous epoch, and its blocks stayed the head for a whole epoch.
- **Cause:** Only the earlier boundary's vote selected the head.
- **Fix:** An upstream that has lost the later boundary's vote is omitted.
- **Cost:** None. A fork that begins after the newest boundary has no vote, so its head can still be named.
- **Test:** `head_of_an_outvoted_fork_is_not_the_chains_head` in `internal/core/testdata/contradictions.txt`.
