# Connections for queries kept subscribers from reconnecting

- **Found by** a model developer, by reading.
- **Symptom:** Once queries held all connections, a signer or a gateway that reconnected got 503 for as long as they stayed busy. With an open file limit of 1,024, a few hundred connections suffice.
- **Cause:** A fifth of the connections was reserved for queries, but none for subscribers.
- **Fix:** A subscription above the limit closes the newest connection for queries, and takes its place.
- **Cost:** A query that is in progress on that connection fails.
- **Test:** `TestSubscriberReplacesTheNewestConnectionForQueries`.
