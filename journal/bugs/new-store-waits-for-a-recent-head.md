# A new store waited for a recent head

- **Found by** long seeds 2200058, 9104427, 9104445 and 9104463.
- **Symptom:** After a corruption, with one of two upstreams down and the other five slots behind, the node published no slot and fired nothing.
- **Cause:** Without a stored spec or a majority, a slot duration was used only once a recent head fitted it. A head that stays behind never does.
- **Fix:** An old head suffices if it would be early under a duration that is 1 ms longer, and the current proposers are served. At 12 s slots that holds from 12,000 slots of chain per slot of lag.
- **Later fix:** [chain-discovery.md](../chain-discovery.md) separates slots from duties. On a younger chain, a lag equals a wrong duration: in slot 341, a head is 6 slots old under 11.8 s instead of 12 s.
- **Tried:** Accepting any duration that no upstream disputes passes the four seeds, but publishes slots under those 11.8 s.
- **Cost:** None.
- **Test:** The plan `new_store_of_an_old_chain_beside_a_lagging_upstream`, and `new_store_beside_a_lagging_upstream`.
