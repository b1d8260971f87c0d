# A reload ignored a replaced token file

- **Found by** a model tester.
- **Symptom:** After SIGHUP the old token worked, the new one got 401, and nothing reported it. Twelve other settings were ignored as silently.
- **Cause:** A reload validated these settings without applying them.
- **Fix:** It installs the token first and ends all streams. It prints and logs the changed settings that need a restart.
- **Trap:** `dutyd reload` reads the same file, so it sends the new token to a daemon that knows only the old one. That route therefore also accepts the token in the file.
- **Cost:** An unreadable token file now fails a reload. An unauthenticated request to that route reads two small files, one request at a time.
- **Test:** `TestReloadReplacesTheToken` and `TestReloadAppliesOrReportsEachFlag` in `cmd/dutyd`.
