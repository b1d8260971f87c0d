# Behind a rate limit without a burst, go-eth2-client stays inactive (open)

- **Found by** a model tester.
- **Symptom:** After an outage, every request fails with "client is not active", although the limit admits one at a time.
- **Cause:** An inactive service requests the sync status and then at once the version, and needs both answers to become active.
- **Considered, not built:** The adapter could request the version by itself, which the service caches. The service holds a lock during that request, so in an outage every other request, also the host's, would queue for it instead of failing at once.
- **Cost:** None.
- **Test:** `TestServiceBecomesActiveBehindARateLimitWithoutABurst` in `adapters/eth2client` is expected to fail.
