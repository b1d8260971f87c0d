# An interrupted first start hid the expiry of `init`, and attestations repeated

- **Found by** a model tester of [that expiry](initialized-standby-repeats.md), on the real programs.
- **Symptom:** A standby was prepared with `init` earlier in the epoch. After a reorg, its first process finds no beacon node or no confirmed clock, or is killed at once. The second attests, and 28 attestations of the primary repeat, as in earlier builds.
- **Cause:** A first start was recognized by a store without a list. But a process stores its list at once, and its fence only when it has a chain and a clock.
- **Fix:** The expiry applies until a commit has bound the chain, which is the commit of the first fence. Trust in any root still needs a store without a list. On real processes, none of 11 interruptions repeats.
- **Cost:** A node that started right after `init`, never had a chain and a clock, and is then down for two slots, loses the rest of that epoch's attestations. The simulator's checker does not expect that, and reports `P5/not_fired` for a plan with a first process without an upstream and a kill of four slots. None of 300 drawn plans had that failure.
- **Test:** `TestInitStaysExpiredAfterAnInterruptedFirstStart` in `internal/actor`.
