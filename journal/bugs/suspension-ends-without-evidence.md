# A root that had lost to another final root fired again without any support

- **Found by** long seeds 9500480 and 9500110, traced by a model.
- **Symptom:** Every upstream held another final root, which could have been a replayed orphan, so the root in use was suspended. Its duties fired again once the upstream restarted behind (9500480). In 9500110 the next epoch's duties of the same orphan fired for 16 slots.
- **Cause:** The suspension ended as soon as any root had supporters, also a provisional one that cannot replace it. The next boundary's root was suspended only through the previous boundary's vote, which ends with the epoch.
- **Fix:** A root that has lost to a final root stays suspended beside heads before the boundary. The next boundary's root inherits that when the vote ends, unless it has a supporter. Only an election that was already undecidable is affected, so a restart behind on the same branch is not.
- **Rejected:** Keeping every suspension until the root has a supporter. A probe that straddles an ordinary restart behind suspends the root briefly, and that must end.
- **Cost:** If the suspended root was right, its duties are lost until an upstream has passed the boundary. 9500110 now loses the slots that it fired wrongly.
- **Test:** `restart_behind_does_not_end_the_evidence_conflict_by_a_final_root` and `evidence_conflict_by_a_final_root_passes_to_the_next_epochs_root` in `internal/core/testdata/undecidable.txt`.
