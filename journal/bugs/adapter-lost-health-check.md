# Through the adapter, one lost health check blocked a recovered node for 60 s

- **Found by** a model tester.
- **Symptom:** After an outage whose last requests were never answered, the first probe came 50 s after the recovery. Three slots' attestations fired under an orphaned root.
- **Cause:** An inactive service checks the node's health under the caller's context, one check at a time, and refuses all other calls meanwhile. The scheduler keeps its oldest
  attempt for 60 s. Attester requests to a service that is not synced, and subscriptions, do the same.
- **Fix:** While such a call waits, the adapter requests the sync status every 4 s, which an inactive service does send. If that is answered first, the call is cancelled,
  and the next one checks again. The first probe now comes after 4.5 s, and the one slot that fires under the orphan is inside the lease.
- **Rejected:** A fixed timeout would never activate a slower node. One that doubles would wait up to 32 s after a long partition.
- **Cost:** One request per 4 s while a check is outstanding. A check that is slow beside a fast later request is repeated. A wrapper of the service must implement `eth2.Service`.
- **Open:** `adapter-lost-periodic-check`. The service's own check, every 30 s, and those of the host's calls run under contexts that the adapter cannot cancel, and the library
  has no other way to become active.
- **Not traced:** In one run of a model tester, only `/eth/v1/node/version` took 5 s, and each check was cancelled for at least 18 s. Before the fix that service was active after 6 s.
- **Test:** `TestLostHealthCheckIsReplaced`, `TestHealthCheckOfASlowNodeIsNotCancelled` in `adapters/eth2client`.
