# Open: losses beside a slow upstream without an event stream

- **Found by** model testers.
- **Symptom:** (1) A sole upstream answers in 2.8 s, and was behind in the last epoch. A reorg then costs 36 to 39 s of duties, where 0.2.0 lost 18 to 24 s. (2) Before Fulu at 2 s slots, with 0.6 s of latency or more, most epochs lose their first proposal. 0.2.0 loses fewer.
- **Cause:** (1) A root from an upstream that has contradicted itself needs 20 agreeing responses, in five rounds. (2) Not traced; the rounds are the likely cause.
- **Fix:** (1) Those responses keep [a backend that is behind](backend-behind-wins-by-chance.md) from supplying a wrong root, so their number stays. Once five agree, the rest are requested at once. The tester's script then lost 6, 7 and 9 slots of 3 s, against 10 to 13. (2) None was tried.
- **Test:** (1) `slow_upstream_that_was_behind_confirms_a_silent_reorg_in_two_rounds` in `internal/core/testdata/contradictions.txt`. (2) `slow-first-proposal-before-fulu` is expected to fail. `first-proposal-before-fulu` shows the second behind a balancer.

Release 0.4.0 addresses the open part: see [the block tree](../block-tree.md).
