# A beacon node kept an old fee recipient, or lacked its preferences

- **Found by** a model tester, with mock beacon nodes.
- **Symptom:** In each of three cases, every later block paid a replaced or the default address.
- **Cause:**
  1. An earlier setting took effect after a later one, but was answered first. Only finished attempts counted as overridden, and only by a success.
  2. After the addresses A, B and A, the last request inherited the first one's acceptances. A beacon node that hung on it stayed the preferred builder.
  3. A sole beacon node that restarts at an old head has the winning head, so its refusal of the replay was final.
- **Fix:** An attempt in progress counts as overridden too, also by a failed attempt that will not be replayed. A preparation inherits nothing across a change of
  its validators, even one that the client has repeated since (a first version missed A, B, B, A). A final refusal needs a head of the last two slots, and a replay at an older head is repeated when the beacon node has caught up.
- **Cost:** One more request if two settings of one validator overlap in time. Refusals during empty slots are repeated, with the usual backoff.
- **Test:** `setting_targets_test.go` in `internal/beaconapi`.
