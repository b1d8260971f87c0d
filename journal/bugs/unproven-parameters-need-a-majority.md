# Unproven parameters of a first start needed a majority to be corrected

- **Found by** a search for the cause of [the permanent fork](adopted-fork-is-permanent.md) elsewhere.
- **Symptom:** The first of two upstreams was down at a first start, and the second had a wrong epoch length, or a wrong slot duration and an old head. The first stayed `other_chain` after its return.
- **Cause:** One upstream could bind the parameters, but only a majority could replace them.
- **Fix:** A head that refutes a slot duration which no head has supported replaces it. The first upstream replaces an epoch length under which no proposers have been served, one slot plus 3 s after the start.
- **Cost:** A store without proposers can take a wrong epoch length from the first upstream, as a new one does.
- **Test:** The script `first_upstream_corrects_unproven_parameters_of_a_start_without_it`.
