# A handover refused a gated validator client as no signer

- **Found by** a model tester, on real processes.
- **Symptom:** After two epochs of uptime, each move to such a node ended with "attach the signer first".
- **Cause:** A client counts for the clusters of the validators that it requests, which the node knew only from its own list.
- **Fix:** The node keeps the requests for unlisted validators for two epochs, and takes their clusters from the draft. The check of the signers follows the draft.
- **Cost:** A second search per requested index, after the response for a large request, and up to 25 MiB.
- **Test:** `TestHandoverCountsAClientForTheValidatorsThatItHasRequested` in `internal/beaconapi`.
