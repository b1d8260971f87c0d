# A crash loop left a preallocated log per process

- **Found by** a model tester.
- **Symptom:** 10 to 14 times the normal growth, nearly all zeros.
- **Cause:** Only the process that had sealed a log truncated it.
- **Fix:** Maintenance truncates each earlier log that still has a preallocated size and only zeros after its frames. That also shrinks an existing store.
- **Cost:** One scan of each such log.
- **Test:** `TestCrashLoopLeavesNoPreallocatedSpace` in `internal/store`.
