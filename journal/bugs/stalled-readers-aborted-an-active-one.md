# Stalled readers aborted an active one

- **Found by** a model tester, on real processes. No release has it.
- **Symptom:** A list of 400,000 validators that a client read at 5 MB/s ended early, with an error, when 1,100 other connections asked for it and did not
  read. At the bound for all tokens, this also hit a token without a stalled connection.
- **Cause:** The bound on bodies in memory aborted the transfer that had started first, and a long list is older than the stalled ones around it.
- **Fix:** Each written part moves its transfer to the end of that order. Exempting every transfer with recent progress would let slow readers keep the memory.
- **Cost:** One lock for each part of a large body. A reader is still aborted if all other transfers have started or progressed since its last part.
- **Test:** `TestStalledBodyIsAbortedBeforeAnOlderOneThatProgresses`
