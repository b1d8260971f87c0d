# A weaker fence hid a gap in an older log

- **Found by** two model testers; a model review found the fence that is dated again.
- **Symptom:** After a reorg, a lock and a reboot, a corrupt page or a backup that was unpacked over the directory let validators attest twice.
- **Cause:** Every global fence waived the check of all earlier logs. One with a lock exemption relies on those logs, and one that is dated again precedes some of them.
- **Fix:** Only a fence without an exemption that this process requested waives it, and only for the logs of earlier processes. The commit stores that boundary in a new entry. The old field is ignored, because it may be too high.
- **Cost:** A gap in the current epoch fences once more after the upgrade.
- **Test:** `TestOnlyANewFenceWithoutAnExemptionWaivesAGap` in `internal/store`.
