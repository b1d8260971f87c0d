# Clients' sockets could leave the store no descriptors

- **Found by** a model's review: with a limit of 1,024 files, a node reached 992.
- **Symptom:** No failure was seen, but the store, the scheduler's own connections and the work queues' pipes shared 64 descriptors.
- **Cause:** The HTTP API, the Beacon API and its connections to upstreams took fixed fractions, together 15/16.
- **Fix:** The fractions are of a number that leaves 192 descriptors. From 3,072 files on, nothing changes.
- **Cost:** With 1,024 files, the HTTP API has 663 connections instead of 768, and the Beacon API 55 instead of 64.
- **Test:** `TestSocketsLeaveDescriptorsToTheStore` in `internal/descriptors`.
