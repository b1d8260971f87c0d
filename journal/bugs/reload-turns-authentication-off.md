# A half-written configuration file turned authentication off

- **Found by** a model tester, by reading.
- **Symptom:** On a loopback listener, a reload of the valid first half of a configuration file removed all tokens. Behind a local proxy, every client then had the role `admin`.
- **Cause:** Only a public listener, or an error in another setting, kept the tokens.
- **Fix:** No reload turns authentication off, at a node, a gateway or the exporter. It fails, and applies the revocations of the files in use.
- **Cost:** Removing authentication on purpose needs a restart.
- **Test:** `TestReloadWithoutTokensKeepsAuthentication` in `internal/daemon`.
