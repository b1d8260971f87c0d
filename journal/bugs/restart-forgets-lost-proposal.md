# A restart in an outage hid a lost proposal

- **Found by** a model tester.
- **Symptom:** A proposal was missed as `unresolved`, and its epoch resolved after a restart. It had no log line and raised no alert.
- **Cause:** The slots that awaited their proposer were only in memory.
- **Fix:** A start takes them from the records of its epoch. It skips a slot that the stored set resolves. At first it reopened those without a managed proposer, and blamed a validator that the start added (`TestProposerThatIsAddedAfterAnUnresolvedSlotHasLostNothing`).
- **Regression:** Without a stored set, a slot whose proposal had fired beside an unresolved validator was reopened too. A model tester found that in the code (`TestFiredProposalIsNotUnknownAtAStartWithoutItsSet` in `internal/actor`).
- **Second fix:** A stop between the arrival of that set and its verification, or before the next scrape, hid the alert. A start now counts the lost proposals of a stored set again, without a log line (`TestLostProposalWhoseSetIsStoredIsCountedAfterARestart`).
- **Open:** [An outage that outlasts the next epoch](outage-hides-proposals-of-an-ended-epoch.md).
- **Cost:** A restart in that epoch prolongs the alert.
- **Test:** `TestProposalThatWasLostBeforeARestartIsNamedOnce` in `scheduler`.
