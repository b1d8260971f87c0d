# An outage that outlasted an epoch hid its lost proposals (partly open)

- **Found by** a model tester.
- **Symptom:** The proposers failed from slot 84 to 89, and an epoch began at 88. Only the proposals of 88 and 89 were logged and counted.
- **Cause:** A miss without validators waited for its epoch to resolve, and an ended epoch is never fetched.
- **Fix:** Once the current epoch is verified, [the check of past sets](downtime-lists-orphaned-duties.md) fetches the previous epoch's proposers if they were never in use, also after a restart in the outage. Only the log and the metrics get the result, so no query or firing depends on it.
- **Mistake:** At first this check had the other one's timeout of a slot. At 2 s slots and 1.5 s per request, its two requests never finished.
- **Open:** Older epochs, an upstream that refuses a past epoch, and a stop during the check. Real clients serve a past epoch's proposers by rebuilding a state, if at all, and would do so for every process just as they recover. No record says that the check has run, so a later start cannot repeat it without logging twice. Such an outage raises `DutydMissedDuty` and `DutydNextEpochUnresolved`.
- **Cost:** Up to two requests after such an outage. A validator that was added during it can be blamed for a proposal that preceded its addition.
- **Test:** `TestProposalsOfAnOutageAcrossAnEpochStartAreNamedOnce`, `TestProposalThatWasLostInAnEarlierEpochIsNamedOnce` and the expected failure `TestProposalThatWasLostTwoEpochsAgoIsNamedOnce`, in `scheduler`.
