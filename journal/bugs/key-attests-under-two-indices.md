# A key could attest twice under two indices

- **Found by** the [restart model](open-fence-limits.md), which a model extended with lookups that return any index at any time. It was not seen in a run. An index is final before its validator's activation, so it takes an upstream that answers wrongly.
- **Symptom and cause:** Records and locks name indices, and a lookup that moved a key fenced only that key, in the present epoch. Three traces passed that fence:

| Trace | Fix |
|-|-|
| The key attests before its lookup is saved. After a restart, the lookup returns another index. | The attestation's commit also holds a fence of the keys whose index the saved list lacks |
| With `--commit-lead`, the key moves while the next epoch's first attestation is saved ahead | The fence lasts through the last pending record's slot and epoch |
| A key without an index takes one that the lock names, and after a restore another | The fence also names the former index |

- **Rejected:** Waiting for the list before attesting, which makes a failed save cost every attestation. Reading the records' keys at each start, which makes a damaged key table cost the epoch.
- **Cost:** 48 bytes per attestation while a lookup is not saved. If a kill falls between such a commit and its delivery, the attestation stays `unconfirmed`.
- **Test:** `TestKeyAttestsOnce*` in `internal/actor`, and `TestFenceOfAReassignmentCoversTheKeyThatTakesTheIndex` in `internal/dutyset`.
