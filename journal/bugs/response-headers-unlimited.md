# The response limit did not cover headers

- **Found by** a model tester.
- **Symptom:** 9 MB of headers per response were accepted.
- **Cause:** The transport had Go's default of 10 MiB.
- **Fix:** 64 KiB.
- **Cost:** None.
- **Test:** `TestResponseHeadersAreLimited`.
