# A restart or reload returned to the orphan of a frozen first upstream

- **Found by** three model testers.
- **Symptom:** 87 wrong duties fired in two slots, although the node had followed the reorg before.
- **Cause:** A stall was only in the views, which a restart and a reload discard.
- **Fix:** A root that the vote replaces, or that a stalled view holds against another, is a *stalled branch*: its boundary, its root and its last known slot. The manifest stores them. A view that holds such a root before that slot loses ties, and replaces no final root. The same mistake let the frozen upstream win when the other stopped answering, and between the header and the root of its own silent reorg.
- **Rejected:** Letting the stored root keep each tie until the first upstream moves. After a reorg to a lower head during the downtime, a frozen second would keep its orphan.
- **Cost:** One optional manifest member. If only the frozen upstream answers, nothing fires.
- **Test:** `restart_or_reload_does_not_end_a_lag` and the scripts named `stalled_upstream_*` in `internal/core/testdata/lag.txt`.
