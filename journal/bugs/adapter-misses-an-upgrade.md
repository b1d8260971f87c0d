# Through the adapter, an upgrade's fork was missed for 16 epochs

- **Found by** a model tester.
- **Symptom:** 394 s after an upgrade behind a proxy, Gloas had started unnoticed, and payload attestations were `not_assigned`.
- **Cause:** go-eth2-client answered the one new read of the spec from its cache.
- **Fix:** The spec is read once more, five minutes after each sign of a restart.
- **Cost:** One request per start and restart. A fork within those five minutes is still noticed late.
- **Test:** `spec_is_read_again_once_the_cache_of_a_client_has_expired` in `internal/core/testdata`.
- **Open:** A second model tester switched the node in 0.4 s. The library hid the reconnect, so there was no sign of a restart. `TestChangedSpecIsRead` in `adapters/eth2client` shows the cache, and is expected to fail.
