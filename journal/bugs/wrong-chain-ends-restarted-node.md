# A node that had lost its spec exited while its upstreams served another chain

- **Found by** a model that reviewed the checker's exemptions.
- **Symptom:** The process ended with the status of invalid settings, so its supervisor did not start it again when the upstream was corrected.
- **Cause:** Every start without a spec treated the conflict as a configuration error.
- **Fix:** Only the start of a new, initialized store does. Any other waits, and `/readyz` names the conflict.
- **Cost:** None.
- **Test:** `upstreams_of_another_chain_are_pending_after_a_wipe` in `internal/core/testdata/identity.txt`.
