# A restart returned to a root that the node had replaced

- **Found by** a model tester, on real processes.
- **Symptom:** Before Fulu, a reorg early in an epoch was followed by a restart in an outage. All four operators fired the orphan's attestations.
- **Cause:** The store keeps an ended epoch's sets until a commit of the next epoch, and no reorg updates them. The ended proposers share a boundary with the current attesters, and at a start the last stored set named that boundary's root.
- **Fix:** A set restores no root if a later epoch's set of that boundary is in use. An ended epoch's set also yields to an orphaned one.
- **Cost:** None beside an upstream. In an outage, an orphaned set no longer fires.
- **Test:** `TestSetOfAnEndedEpochRestoresNoReplacedRoot`.
