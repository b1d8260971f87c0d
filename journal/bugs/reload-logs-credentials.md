# A failed reload logged a URL's password

- **Found by** a model tester.
- **Symptom:** With a URL under the wrong key, such as `validators`, the log and the response of a reload had the whole URL. A start redacted it.
- **Cause:** Only `main` redacted its error.
- **Fix:** The reloader redacts its error before it logs or returns it.
- **Later:** Another model tester found the path of a URL in `listen` in the resolver's error, which has no scheme to redact by. Such a value is now refused first (`TestErrorOmitsThePathOfAURLInListen`).
- **Cost:** None.
- **Test:** `TestReloadRefusesWhatAStartWouldRefuse` in `cmd/dutyd`.
