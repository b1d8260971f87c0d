# The limit of request headers was 20 KiB

- **Found by** a model tester.
- **Symptom:** 20,000 bytes were accepted.
- **Cause:** net/http adds 4 KiB to `MaxHeaderBytes`.
- **Fix:** The server counts the headers itself. Lowering the setting would have charged them for the path.
- **Cost:** None.
- **Test:** `TestHeadersAreLimitedTo16KiB` in `internal/httpapi`.
