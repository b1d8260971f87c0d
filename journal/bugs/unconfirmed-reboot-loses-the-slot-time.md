# A wipe after a reboot with an unconfirmed clock accepted a wrong slot duration

- **Found by** parameter plan 140000299.
- **Symptom:** All upstreams report slots of twice the length. After a reboot and a wipe, slot 48 fires again, 48 slots late.
- **Cause:** The reboot deletes the slot time in `runtime-dir`, and only a confirmed clock wrote it again.
- **Fix:** The start of the stored head needs no clock, and is written at once.
- **Cost:** None.
- **Test:** The plan `wipe_follows_a_reboot_beside_wrong_specs` in `internal/sim/deterministic`.
