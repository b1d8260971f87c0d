# `Accept-Encoding: gzip` in the headers file stopped all firing

- **Found by** a model tester.
- **Symptom:** Behind a beacon node that compresses every route, dutyd could not read the genesis, the spec or a header. Forwarded duties failed with 502, and clients got gzip that they had not accepted.
- **Cause:** The header went with every request, but only responses with rows were decompressed.
- **Fix:** Every other request, including event streams and forwarded ones, asks for `identity`.
- **Cost:** Forwarded responses are not compressed on a slow link.
- **Test:** `TestConfiguredCompressionAppliesOnlyToResponsesWithRows` in `internal/beaconhttp`.
