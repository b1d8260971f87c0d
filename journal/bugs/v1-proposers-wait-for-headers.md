# v1 proposers waited for one header after another

- **Found by** the long seeds 15264, 15846 and 15858.
- **Symptom:** After Fulu, with only v1 proposer duties and no stored root, a start lost or delayed proposals.
- **Cause:** The response is keyed by the ancestry of the root that it names. That took one round trip for each block of the previous epoch.
- **Fix:** Seven further walks start at blocks that are read by slot. Only the headers' parents link the roots, so a load balancer cannot pass this test, as it can a branch check. The plan failed with 60 of 100 seeds before, and with none after.
- **Cost:** Seven requests by slot at such a start, and up to eight headers in flight. An upstream that refuses blocks by slot is as slow as before.
- **Test:** The plan `v1_proposers_follow_a_wipe`.
