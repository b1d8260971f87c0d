# An upstream's error text reached tenants and /readyz

- **Found by** model testers.
- **Symptom:** The warning `stream_closed` quoted a provider's error, with an account and an address, to a scoped token and to `/readyz` without a token. A gateway quoted its replicas' errors and reasons in the same way.
- **Cause:** The scoped status selected fields, but copied their free text.
- **Fix:** Free text needs an unscoped token. The others get each warning's kind and each reason's category, so a new message cannot leak.
- **Cost:** A probe of `/readyz` without a token sees less, unless the process has no tokens.
- **Test:** `TestOnlyAnUnscopedTokenReadsTheDetailsOfAFault` in `internal/httpapi`.
