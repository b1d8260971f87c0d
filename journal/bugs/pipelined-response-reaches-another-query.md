# A gateway could give one query's answer to another

- **Found by** a model that read the code.
- **Symptom:** After a proxy had dropped one pipelined request, each later response went to the request before its own. Two replicas behind
  such a proxy can agree on that.
- **Cause:** Responses were matched only by their order.
- **Fix:** Each request has a `Dutyd-Request-Id`, which a node repeats. Another value closes the connection, and its requests are sent
  again.
- **Cost:** About 35 bytes per request or batch, each way. Replicas of 0.4.0 repeat nothing, and are trusted as before.
- **Test:** `TestResponseAfterADroppedRequestReachesNoOtherRequest`, `TestNodeRepeatsTheRequestID`.
