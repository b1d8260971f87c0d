# `AttestOnBlock` attested late from Gloas on

- **Found by** a model that read the code.
- **Symptom:** Without a block it waited 4 s, although the chain's offset is 3 s.
- **Cause:** The third of a slot was a constant.
- **Fix:** At a quarter of the slot it reads the fork's epoch from the status.
- **Cost:** One status request per slot whose block is that late.
- **Test:** `TestCommitteeAttestsAtAQuarterOfTheSlotFromGloasOn`.
