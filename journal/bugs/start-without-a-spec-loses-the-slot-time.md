# A process without a spec lost the slot time

- **Found by** parameter plans 140200074, 140200080, 146000013 and 146000105, and earlier 72000125. Those with a repeat had been attributed to a new host.
- **Symptom:** A wipe or a corrupt manifest is followed by a reboot before an upstream has provided a usable spec. Frozen upstreams with slots that are too long then make the node fire past slots.
- **Cause:** The slot time moved between the clock's record and the manifest only together with a spec. So the reboot deleted its only copy, or a wipe after the reboot did.
- **Fix:** A process copies it in both directions from its first step on.
- **Cost:** One more write of the manifest at such a start.
- **Limit:** A host that loses its runtime directory and its manifest with no start in between is a [new host](../../docs/known-issues.md#a-new-host-meets-a-wrong-slot-duration).
- **Test:** The script `slot_time_outlasts_wipes_and_reboots_without_a_spec` in `internal/core`.
