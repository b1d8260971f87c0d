# Forwarded requests took the store's file descriptors

- **Found by** a model tester.
- **Symptom:** With 1,024 open files, 700 connections to the HTTP API and five slow beacon nodes, 56 of 145 attestations were missed with `store_error`.
- **Cause:** The connections to each upstream had a fixed limit, whatever the open file limit.
- **Fix:** All pools and the number of topic sets shrink to share an eighth of the limit.
- **Cost:** Below 2,048 files per upstream, fewer requests are forwarded at once.
- **Test:** `TestConnectionsFitIntoTheFileLimit` in `internal/beaconapi`.
