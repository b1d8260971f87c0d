# One upstream's slot schedule moved the cursor and deleted records

- **Found by** a model tester, on the real programs.
- **Symptom:** The third of three upstreams reported a change to shorter slots in the past. In a 6 s outage of the others, the slot moved 200 ahead, and nothing fired until true time arrived there. With an older change, records that were 30 s old were pruned.
- **Cause:** The schedule followed the vote of the upstreams that answered, without the head that another base duration needs.
- **Fix:** A schedule that gives the current slot another time needs a head that is current under it ([chain parameters](../chain-parameters.md)).
- **Also:** A proven schedule could still prune recent records. A log is now kept while its last record's own slot start is inside the retention (`TestProvenSlotScheduleDoesNotPruneRecentRecords`). That costs one read before each deletion.
- **Cost:** A real change that is learned late waits for a current head.
- **Test:** The script `lone_voter_does_not_give_the_current_slot_another_time`.
