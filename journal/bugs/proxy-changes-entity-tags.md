# Large sets stayed unresolved behind a proxy that changes `ETag`

- **Found by** a model tester, with nginx and gzip in front of the replicas of an embedded gateway.
- **Symptom:** 39 of 40 queries for a slot were `unresolved`.
- **Cause:** The copy had the weak tag of the compressed response, and the strong tag of a 304 did not match. A 304 without a tag matched no
  copy either.
- **Fix:** The prefix `W/` is ignored, because a node's tag is a hash of the values. A 304 without a tag is followed by a request for the
  body.
- **Cost:** Behind a proxy that removes the tag, each query takes a second round trip and a transfer.
- **Test:** `TestSetResolvesBehindAProxyThatChangesTags`.
