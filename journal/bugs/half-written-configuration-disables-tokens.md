# A failed reload turned authentication off

- **Found by** a model tester of the access fixes.
- **Symptom:** The configuration file was empty at a reload, which failed. A node or gateway on a loopback address then answered every request without a token. The gateway did so only since it rereads its configuration.
- **Cause:** The tokens were replaced before the other settings were validated, and an empty file names none.
- **Fix:** Invalid settings without tokens keep the files in use, whose revocations still apply.
- **Cost:** None. A half-written file that is valid, as every one is for the exporter, cannot be told from a removal.
- **Test:** `TestHalfWrittenConfigurationKeepsTheTokens` in `cmd/dutyd`.
