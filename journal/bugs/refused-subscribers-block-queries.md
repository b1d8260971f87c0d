# Refused subscribers took the connections of queries

- **Found by** a model tester.
- **Symptom:** With 800 signers and room for 563, no query, scrape or readiness check succeeded.
- **Cause:** The 503 left the connection open, and each retry renewed it.
- **Fix:** That response closes the connection.
- **Cost:** None.
- **Test:** `TestLimitsRefuseWithoutEvicting` in `internal/httpapi`, whose client no longer asks for the close.
