# A `dutyd reload` that could not read its configuration raised no alert

- **Found by** a model tester.
- **Symptom:** With a misspelled key the command failed and named it, and `dutyd_reload_failed` stayed 0.
- **Cause:** The command reads the daemon's address and token from the same file, so it sends no request.
- **Fix:** Only the manual changed. The daemon cannot count a request that it never receives.
- **Tried:** Nothing was built. A request to the default address could reload another daemon on the host.
- **Cost:** None.
- **Test:** `TestReloadRefusesWhatAStartWouldRefuse` in `cmd/dutyd` covers the files that reach the daemon.
