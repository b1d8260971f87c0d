# The fence of moved attestations barred or reported too much

- **Found by** a model tester.
- **Symptom:** A start after a long downtime reported a fence that barred nothing. In a locked epoch, a long orphaned set cost up to 38% of the remaining attestations.
- **Cause:** Every known set that was not in use counted as a standby's, even one that had only arrived before the vote.
- **Fix:** A set counts only once another has replaced it, only for validators that the set in use does not put into the downtime, and not under a confirmed lock.
- **Tried:** The tester's script stopped the node for three epochs and expected no fence. No scheduler can pass it together with [the standby's case](standby-second-attestation.md), which gives the primary the same inputs. The first test replaces it with a downtime inside an epoch.
- **Cost:** In an unlocked epoch with two roots, those validators still lose their attestation. That guards against a standby without an epoch fence, such as one of an earlier release.
- **Test:** `TestSetThatPrecedesTheVoteOnItsRootSetsNoFence` and `TestOrphanedSetCostsNoAttestationThatTheLockNames` in `internal/actor`.
