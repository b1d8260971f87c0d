# Redaction made a forwarded error invalid JSON

- **Found by** a model tester.
- **Symptom:** With a header such as `X-Version: 1` for a beacon node, a client got `"index":[redacted]` in `failures`.
- **Cause:** Every header value counts as a credential, and was replaced anywhere in the body.
- **Fix:** In JSON, a credential of under 6 bytes is replaced only in string values.
- **Cost:** Such a credential is visible if a beacon node quotes it as a key or a number.
- **Test:** `TestShortCredentialLeavesAnErrorValidJSON` in `internal/beaconapi`.
