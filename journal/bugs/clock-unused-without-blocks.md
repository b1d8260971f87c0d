# Epochs without a block stopped a right clock

- **Found by** a model tester. The case of a reboot was a documented limit.
- **Symptom:** A node that had started before genesis, or rebooted, sent no slot once the newest head was older than the previous epoch.
- **Cause:** The genesis block never became current if it was first seen before genesis. A provisional clock was bounded only by the newest head, at every reading.
- **Fix:** The genesis block is current from its last report. The last commit counts like a head where most `Date` headers fit, and a clock in use stays in use while no newer head arrives. A first version kept it in use beside newer heads too, which let a fast clock run an epoch further in 1 of 1,000 seeds.
- **Cost:** A fast clock that the upstreams share can be two epochs past the last commit, instead of the newest head.
- **Test:** `TestGenesisBlockAcceptsAClockThatStartedBeforeGenesis`, `TestClockOfARebootIsUsedThroughEpochsWithoutBlocks`.
- **Open:** With neither a block nor a commit since the previous epoch, the node observes what it would with a clock that is hours fast on its own host and its upstream's. `TestRightClockIsUsedAfterEpochsWithoutABlockOrACommit` is an expected failure.
