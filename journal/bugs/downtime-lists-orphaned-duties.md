# Downtime records listed the duties of an orphaned root

- **Found by** the model that wrote the report.
- **Symptom:** After a reorg during the downtime, the wrong validators were recorded as missed.
- **Cause:** The report used the stored sets.
- **Fix:** It is stored once the sets of the current epoch are verified, or after one slot, from the sets then in use. Corrected records get other IDs. At first all did, so a subscriber that was inside a slot received its unchanged misses twice.
- **Second fix:** For the two previous epochs, a start checks the stored roots. If a later stored root is the verified one, that takes no request. Otherwise it asks that root's supporters with one index, and fetches a set whose root differs. A refusal ends the check without reaching the negotiation, where status 400 would start a search for a rejected validator.
- **Still open:** Older epochs, for which a beacon node would have to rebuild a finalized state while it serves live duties (`TestDowntimeOfAFinalizedEpochIsRecordedUnderTheCanonicalRoot`), upstreams that refuse or take over a slot, and [a subscriber whose wait ends before the verification](resumed-stream-precedes-the-vote.md).
- **Tried:** Fetching the earlier epochs from the first upstream. With the first of three on a fork, that replaced right records with wrong ones.
- **Tried later:** Checking roots of any age is one line, and passes the expected failure. But every start after three epochs would then ask for a finalized epoch's duties, reorg or not, and thousands would after a shared outage, from nodes that also serve their live duties. The simulated nodes do not model that load, so it was not shown to be harmless, and a firing outranks a record of a miss.
- **Cost:** Without an upstream, the records and log lines of a downtime come one slot later. A start after a reorg, or after a downtime of about an epoch, sends up to two more probes.
- **Test:** `downtime_test.go` in `scheduler`.
