# A set that 0.3.0 had stored covered an omitted attester

- **Found by** a model's review of another fix, by reading.
- **Symptom:** After an upgrade, a validator without a row was `not_assigned`, although a corrected lookup held it active.
- **Cause:** Such a set lists an omitted validator only if the lookup of its request held it active.
- **Fix:** If a set has fewer rows and entries than validators, the missing entries are derived when it is compared with the list. Decoding does not add them, because an epoch lock names the digest of the encoding.
- **Cost:** None for a new set.
- **Test:** `TestStoredSetWithoutAnEntryDoesNotCoverAnActiveValidatorWithoutARow`.
