# The adapter dropped unquoted spec values

- **Found by** a model tester.
- **Symptom:** `"ALTAIR_FORK_EPOCH":0` made sync duties disappear.
- **Cause:** They arrive as `float64`, which `GetSpec` omitted.
- **Fix:** It formats them, and maps the rounded 2^64 back to the far future epoch.
- **Cost:** None.
- **Test:** `TestUnquotedSpecValuesAreKept` in `adapters/eth2client`.
