# Open: one upstream's wrong rows are used under the right root

- **Found by** a model tester, with real processes.
- **Symptom:** Two healthy upstreams answered in 1.5 s. The third answered the hedge at once with a wrong shuffling, and its attestations fired.
- **Cause:** The vote compares only roots. The first response under the root in use is installed, and the other requests are cancelled.
- **Not fixed.** These options were considered, and none was built:
  - Waiting for a majority of equal sets doubles a healthy node's largest requests, and ends the hedging against a p99 of 3 s.
  - Replacing the set when a slower upstream disagrees gives one root two assignments. The fences and the epoch lock take a root as proof of its rows, so an attestation could then repeat after a restart.
  - A prefetch could be compared before its first use, on a sample of validators. That is the option to try, at one more request per set.
- **Test:** `rows-are-not-compared`, expected to fail.
