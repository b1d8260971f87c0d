base: demo
description: The Gloas fork at slot 128 moves the duty offsets and adds payload attestations, without a restart.
first_slot: 124
slot_count: 10
# A payload attestation is due at 3/4 of the slot, which leaves no window in a 2 s slot with 500 ms of drift.
chain: {slot_duration: 3s, gloas_epoch: 4}
faults: []
