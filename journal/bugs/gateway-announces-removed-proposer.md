# A gateway announced the preferences of removed validators

- **Found by** a model tester, on real processes.
- **Symptom:** Each new stream got `proposer_preferences` notices of a removed cluster, for up to two epochs.
- **Cause:** No notice retracts a proposal, and the gateway kept each while its root was unchanged.
- **Fix:** A notice of the proposers' epoch discards that replica's proposals, and the replica then repeats those that remain. It does so
  only in a stream with cluster keys.
- **Cost:** A replica of 0.4.0 repeats none, so beside two of them a new stream can lack preferences.
- **Test:** `TestPreferencesOmitAValidatorThatTwoReplicasHaveRemoved`, `TestPreferencesFollowAReloadInAStreamWithClusterKeys`.
