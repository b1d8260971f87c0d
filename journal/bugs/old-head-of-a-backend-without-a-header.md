# The head of a backend that was behind replaced a final root

- **Found by** long seed 2000121, traced by a model.
- **Symptom:** One of a balancer's two backends caught up from two epochs behind. Two probes in a row paired a current head with that backend's root, and its proposals fired as verified.
- **Cause:** An old head was recognized by its root. The sync status names none, and the backend had moved on since its last header.
- **Fix:** For one lease after a head has moved back before a boundary, every root of that boundary counts as a possible old head, and must persist for a lease.
- **Cost:** A node that restarts behind and catches up on another branch is followed up to one lease later.
- **Test:** `head_of_a_backend_that_has_just_been_behind_does_not_replace_a_final_root` in `internal/core/testdata/contradictions.txt`.
