# A stop before a removal was stored fenced all validators

- **Found by** the seeds.
- **Symptom:** After a removal on a stalled or full disk, a restart lost the epoch's attestations of every validator.
- **Cause:** The removal emptied the marker, which needs no free space, but names no validator.
- **Fix:** The names go to a `.removed` file beside the marker before the reload takes effect, and a start fences those. The file is deleted after the marker names a commit of the new list. If it cannot be written, the marker is emptied as before, and a torn file fences everybody. The checker now requires the other validators' attestations.
- **Tried:** [The exhaustive search](open-fence-limits.md#the-search) is safe with the file, and attests twice if any commit deletes it.
- **Regression:** A model tester found that a refresh restored a deleted marker without that file, so that a returning validator was not fenced. Each write of the marker now restores the file first, or else empties the marker.
- **Cost:** Up to 48 bytes of `runtime-dir` per removed validator until that commit. An earlier release ignores the file, so delete the files in `runtime-dir` before a downgrade.
- **Test:** `removal_internal_test.go` in `internal/actor`.
