# The simulator's first start was fenced

- **Found by** `make test-process-mutants`, whose unmodified daemon lost 96 attestations as `history_unknown`.
- **Cause:** The runner ran `dutyd init` up to 1.2 s before the launch, or minutes before it on several machines. The wider fence counts that
  as a downtime, and one that reaches an epoch's start bars the epoch's attestations. The checker dates the first marker at the launch.
- **Fix:** The runner runs `dutyd init` at the launch, as the deterministic simulation does. The scenarios and the checker are unchanged.
- **Cost:** None; dutyd is unchanged.
- **Test:** The four scenarios of `test/mutation`, which launch 2 s after an epoch's start.
