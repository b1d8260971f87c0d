# A query value of `0` redacted every 0 of an error

- **Found by** a model developer.
- **Symptom:** `epoch 100` became `epoch 1[redacted]`.
- **Cause:** Every path segment and query value counted as a credential.
- **Fix:** Only those of 3 bytes or more do.
- **Cost:** None.
- **Test:** `TestShortQueryValueIsNotRedacted`.
