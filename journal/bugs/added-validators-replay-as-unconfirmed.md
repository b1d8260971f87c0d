# A gateway replayed an added validator's misses as `unconfirmed`

- **Found by** a model tester, without any fault.
- **Symptom:** The fenced attestations were `missed` live, and `unconfirmed` under another ID in a replay: 17 of 17.
- **Cause:** An addition's fence has the reason `history_unknown`, which the rebuild took for lost records.
- **Fix:** The duty is `missed` if two replicas give that reason, and have had their replica IDs since before the slot.
- **Cost:** If two replicas are rolled back with their IDs inside one slot, a duty that they have just fired reads `missed` with
  `history_unknown`, as at a node.
- **Test:** `TestFenceOfAnAddedValidatorReplaysAsItsLiveMiss`.
