# The second upstream's lease lapsed while it alone opposed an old head

- **Found by** short seed 7600683, traced by a model.
- **Symptom:** Before Fulu, the first of two upstreams missed an epoch's last block and was stopped. Its root was suspended, but the next slot's proposal fired under it.
- **Cause:** The second upstream is probed only at the end of its lease while the first supports every root in use. A lapsed view votes for the root in use, so the suspension ended for one round trip.
- **Fix:** While a root is suspended, the second upstream's lease is renewed ahead of its end, like any other.
- **Cost:** Its probes come up to 3 s earlier during a suspension. The proposals stay lost until the first upstream's vote has ended.
- **Test:** `second_upstream_keeps_its_lease_while_it_blocks_the_root_of_the_first` in `internal/core/testdata/lag.txt`.
