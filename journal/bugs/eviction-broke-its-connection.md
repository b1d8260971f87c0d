# An eviction from memory broke its keep-alive connection

- **Found by** a tester (model-labelled), with 12 registrations of 30 MiB at a slow relay. `9805b366` has the fault too.
- **Symptom:** Every later request on the connection of an evicted request got 503 "the request was cancelled", also one for attestation data.
- **Cause:** The eviction set a read deadline. Once the body has been read, that fails net/http's background read, which cancels the context of the whole connection and leaves it open.
- **Fix:** The deadline is set only while the body is being read, and the response then closes the connection.
- **Cost:** One `context.AfterFunc` for each request with a body.
- **Test:** `TestConnectionOfAnEvictedRequestServesTheNextOne` in `internal/beaconapi`.
