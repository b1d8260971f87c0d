# A reorg between the first probe and the first stream went unseen

- **Found by** a model's review of the code, and confirmed by a script.
- **Symptom:** If a start's stream opened late, the orphan's duties were answered and fired until the next block or probe.
- **Cause:** A stream has no replay, but only a reopened one requested a probe.
- **Fix:** The first opening requests one too. A probe whose request for the roots follows the opening satisfies it.
- **Cost:** One probe per start or reload, if the stream takes longer to open than the first header.
- **Test:** `reorg_before_the_first_stream_opens_is_probed` in `internal/core/testdata/unseen_changes.txt`.
