# A fork that was adopted in a short outage stayed for good

- **Found by** a model tester, on the real programs.
- **Symptom:** The second of two upstreams had a Gloas epoch that had been postponed. After a 6 s outage of the first, the node followed the second's branch, also after a restart.
- **Cause:** A lone voter could add a fork, but only a majority could remove one that had had a block. One of two is none.
- **Fix:** A minority with a current head removes it, by outvoting an upstream that has the fork, or by passing the fork's last block by 8 slots ([chain parameters](../chain-parameters.md)). The same fault let a second upstream that answered first decide a start with `--network`.
- **Cost:** If the only upgraded upstream is down for over 8 slots, and an outdated one imports two blocks within 8 slots, the node follows that branch until the upgraded one returns.
- **Test:** The scripts `first_upstream_removes_a_fork_that_was_adopted_in_its_outage`, `first_upstream_removes_the_fork_of_a_second_that_has_answered_earlier` and `second_upstream_removes_a_fork_whose_last_block_it_has_left_behind`.
