# A rollback during an outage publishes no slots

- **Found by** a model tester.
- **Symptom:** After a return to 0.2.0 while no upstream answered, there were no slots until one did.
- **Cause:** 0.2.0 cannot read the longer clock record, and the changelog's rollback deletes it anyway, so the start counts as a reboot. After an outage of three epochs, 0.2.0 and this release both do the same without a rollback if `runtime-dir` is deleted.
- **Fix:** None is possible in the released program. It is [the known issue of a reboot](clock-unused-without-blocks.md), and the changelog says when to roll back.
- **Cost:** None.
- **Test:** That issue's expected failure, `TestRightClockIsUsedAfterEpochsWithoutABlockOrACommit`.
