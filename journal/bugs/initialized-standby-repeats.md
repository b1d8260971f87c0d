# A standby that was prepared with `init` repeated attestations after a reorg

- **Found by** the restart model, and by a model that reviewed [the pairs of restarts](../indistinguishable-restarts.md#review).
- **Symptom:** `dutyd init` runs on a standby, the primary attests, a reorg moves that duty, and the standby's first start attests again. On real processes, 51 attestations repeat before the fix, and none after it.
- **Cause:** A first start trusted any root for an epoch after `init`. Inside one epoch it had no limit at all.
- **Fix:** The declaration of `init` expires after two slots, and not before 4 s. A later first start blocks its epoch's attestations. The model's case "expired init, any roots" is safe in 11.1 million states, and has a repeat under all earlier rules, those of 0.3.0 too.
- **Cost:** A new node that starts 24 s or more after `init` loses the rest of that epoch's attestations.
- **Limit:** An `init` under two slots before the switch has the input of a new node, which must attest (test `init-at-a-switch`). That needs a reorg in the same epoch, and the declaration is false unless the epoch has just begun.
- **Test:** `TestInitializedStandbyRepeatsNoAttestationAfterAReorg` and `TestFirstStartKeepsTheEpochAfterARecentInit` in `internal/actor`.

| Other option (none was built) | Why not |
|-|-|
| Block the epoch at every first start | Every new node loses half an epoch on average, against the manual. |
| `init` stores the root that it sees | `init` has no upstream, and the quickstart gives it none. It would also miss a reorg between the primary's attestation and `init`, which the expiry covers. |
| Trust a root if the previous epoch is justified | That excludes a reorg of the network, but not a primary on a forked beacon node, which is a likely reason for a switch. |
