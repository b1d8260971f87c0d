# A gateway omitted a miss beside a fork

- **Found by** the deterministic simulation. Release 0.4.0 has it too: both failed the same 25 of the plan's first 40 seeds.
- **Symptom:** One replica was on a fork, and one had a clock that was 5 s slow. An aggregation that only the third had fired had no event.
- **Cause:** The slow replica's set was unverified when its upcoming notice was due, so it sent none. The gateway took the absent notice for "no
  duty". With the forked replica, that made two against the duty, which was dropped as one replica's error.
- **Fix:** The gateway records which types were unresolved at a replica's slot event. Without a notice or a later event of that slot, such a replica
  outvotes no named duty. It still counts against unknown duties, or an outage of the upstreams would report those in every slot without a duty.
- **Cost:** In that state, a forked replica's duty can be reported `missed` too, but [not that of a stale list](outage-reported-removed-validators.md).
  `experiments/replicamodel` has no notices, and is unchanged.
- **Test:** `TestReplicaThatCouldNotAnnounceItsDutiesOutvotesNone`, and the plan `unverified-slow-replica-beside-a-fork`, which passes 100 seeds.
