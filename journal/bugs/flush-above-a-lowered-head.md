# A proxy's buffered events elected an orphan after a reorg to a lower head

- **Found by** long seed 9500232, traced by a model.
- **Symptom:** Probes had followed a reorg to a lower head. A proxy then released the events of the old branch, and queries returned its duties for 15 ms.
- **Cause:** A [flush](buffered-fork-is-elected.md) was recognized only if its first event was no higher than the probed head.
- **Fix:** It also starts with an event whose slot has ended. A probe must still have overtaken the stream by 1 s, which a healthy stream never allows.
- **Cost:** After a lost event, a reorg that is announced after its slot is followed one probe later.
- **Test:** `flush_that_starts_above_the_probed_head_does_not_elect_an_orphan` in `internal/core/testdata/contradictions.txt`.
