# A first start took the slot parameters of the upstream whose head arrived first

- **Found by** a model tester, on the real programs.
- **Symptom:** The second of two upstreams reported 16 slots per epoch, and the first's head took 200 ms. The store kept the second's parameters, and the healthy first stayed `other_chain`.
- **Cause:** Each spec was ranked only by the heads of its own upstreams, and a head that had not arrived had no fit.
- **Fix:** Every head of the same genesis counts for every spec. The start also waits, for up to 3 s, for the head of an upstream with other slot times. The slot schedule is elected by the same fit, also under a network's name.
- **Cost:** That wait, only while the specs conflict.
- **Test:** The scripts `first_start_does_not_prefer_the_parameters_of_the_earliest_head` and `first_start_takes_the_slot_schedule_that_the_heads_fit`.
