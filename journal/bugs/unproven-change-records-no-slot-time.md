# Slots that were published under an unproven change hid later firings

- **Found by** parameter plans 140100149 and 140200517.
- **Symptom:** A node follows a change to shorter slots that does not take place, and is wiped beside a frozen upstream. The second process publishes slots ahead of the chain. After another wipe and a corrected spec, the third stores duties in slots that its subscribers have passed.
- **Cause:** The first process's slot time let the second bind the change with an old head. The second then recorded no slot time, because its slot duration was unproven. So the third waited only for the slot that the first had reached.
- **Fix:** After a change of the slot duration, a process records the slot time whenever it publishes slots. [A rule that publishes none](../chain-parameters.md#a-third-attempt) cost duties after a real change.
- **Cost:** The third process publishes nothing until the chain has reached the second's epoch. A subscriber with a cursor received nothing in that time before either.
- **Test:** The script `slots_that_were_published_under_an_unproven_change_are_not_published_again` in `internal/core`.
