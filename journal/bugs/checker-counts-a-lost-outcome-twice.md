# The checker counted one record twice after its outcome was lost

- **Found by** long seed 9106284, traced by a model.
- **Symptom:** `fired_twice` between two listings of the store. The stream had one firing.
- **Cause:** A record that was saved ahead fired without a validator that had just been removed. A corruption later destroyed that outcome, so the next listing showed the record as `unconfirmed`, with both validators. The checker merged such listings only in the opposite order.
- **Fix:** It merges them in either order, if the removed validators are listed as voided beside the firing.
- **Too loose twice:** A model tester showed that the first rule hid a real second record. The second guarded only a `fired` record with other validators, and needed neither a fault nor the same ID.
- **Now:** Two listings show one record only under one ID, or with `--commit-lead` under a higher sequence of the same process. Each listing repeats a record at most once. An outcome may vanish only across a fault that loses the data directory's or the runtime directory's contents.
- **Too strict once:** Seed 7400390 kills a process inside a commit and then restores its disk. The listing in between shows a record that was never delivered, and the duty fires under a new ID. So does a standby with a record that `--commit-lead` saved ahead (seed 5174). Only such a record may change its process; a model reviewer found that a wipe was excused too, which it no longer is without `--commit-lead`.
- **Cost:** History files hold the stored ID, so `dutysim` does not read those of an earlier release.
- **Test:** `TestTwoListingsAreMergedOnlyForOneRecord` in `internal/sim/checker`.
