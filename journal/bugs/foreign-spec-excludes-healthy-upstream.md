# Another network's fork epochs excluded the healthy upstream

- **Found by** a model tester, on real processes.
- **Symptom:** The first URL began to lead to a network on which Gloas had started. The healthy second upstream became `other_chain`, and nothing fired, also after a restart. With one upstream, duties fired at that network's offsets.
- **Cause:** The closed stream caused a new request for the spec, and its response was combined with the old genesis. It won the tie, and a minority cannot take back a fork. The simulation's other chain has the same forks, so no seed showed it.
- **Fix:** A spec that differs from the upstream's last one is held until that upstream has shown the chain again, as a sync committee is.
- **Cost:** An upgrade is noticed one or two round trips later.
- **Test:** `forks_of_another_chain_are_not_adopted`.
