# A gateway lost each slot's last duties to legal drift

- **Found by** the deterministic simulation.
- **Symptom:** With 2 s slots and a gateway's clock 200 ms ahead of its replicas', 240 of 520 duties expired.
- **Cause:** The deadline came from the gateway's clock alone, and the second vote from a clock that can be 1 s behind it.
- **Fix:** With short slots, the second slowest replica's clock bounds true time too. [The journal](../gateway-clocks.md) has the model's
  numbers.
- **Cost:** With short slots, two replicas with wrong clocks can make a duty up to 2 × `max-drift` late. Other slots are unchanged.
- **Test:** `TestGatewayLosesNoDutyWithShortSlotsAndExtremeClocks`, `TestLatestTimeWithShortSlots`.
