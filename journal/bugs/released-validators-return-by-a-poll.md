# An outdated list brought released validators back

- **Found by** a model review; the manual had only a warning.
- **Symptom:** After a handover, the old node's URL returned its earlier list, or that file was restored. Both nodes fired.
- **Cause:** The old node kept nothing of a release.
- **Fix:** It stores both names of each released validator in a `.released` file before the removal. A poll and a start omit them, with the warning `released_validators`.
- **Cost:** About 50 bytes per released validator until it returns. Going back by hand needs a reload. A lost disk or an older backup lacks the file, so the old list must still be edited first.
- **Test:** `TestReleasedValidatorsReturnOnlyByAReloadOrAHandover` in `internal/handover`.
