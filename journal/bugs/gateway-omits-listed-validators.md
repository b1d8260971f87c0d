# A gateway's list omitted validators during their lookup

- **Found by** a model tester, on real processes.
- **Symptom:** `/v1/validators` lacked validators that both running replicas listed.
- **Cause:** An entry was identified by its index and public key together.
- **Fix:** An entry with only one of them takes the other from any replica that has looked it up.
- **Cost:** One more pass over lists that differ.
- **Test:** `TestValidatorIsListedBeforeTheSecondReplicasLookup`.
