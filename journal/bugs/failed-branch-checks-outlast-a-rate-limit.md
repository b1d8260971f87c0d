# Failed branch checks delayed the proposers behind a rate limit

- **Found by** a shrunk plan of the simulator, as part of `late-return-from-a-fork-without-a-stream`.
- **Symptom:** A load balancer without a stream or headers, and with only v1 proposers, had a forked backend. Proposals were lost for over two slots after that had returned.
- **Cause:** Each failed check added a round of eight requests to the next, up to 16 rounds. The rate limit refused half of them.
- **Fix:** At most three rounds. A wrong link needs one backend for each of the two queries, so it passes them with a probability of at most 4^-12. The plan failed with 26 of 150 seeds before, and with 3 after.
- **Tried:** One round failed with none of 40 seeds, but a wrong link would pass one check in 256.
- **Open:** A changed root still needs 20 equal responses, and fewer would let a forked backend elect it. The expected failure now has a limit of 3 requests per second instead of 100, so that it fails with each seed.
- **Test:** The plan `failed_branch_checks_do_not_outlast_a_rate_limit`.
