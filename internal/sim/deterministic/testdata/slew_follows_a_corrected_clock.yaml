name: slew_follows_a_corrected_clock
seed: 1
first_slot: 300
slot_count: 30
chain: {slot_duration: 12s, slots_per_epoch: 8, empty_slot_probability: 0.5, sync_committee_size: 1}
topology: {validator_count: 16, cluster_count: 2}
clocks: {operator_errors: [0s, 0s, 0s, -500ms]}
faults:
    - {kind: clock_step, slot: 302, offset: 9s, targets: [3], step: -5s}
    - {kind: reboot, slot: 302, offset: 9s, duration: 1s, targets: [3]}
    - {kind: clock_slew, slot: 305, offset: 9s, duration: 60s, targets: [3], step: 5s}
    - {kind: clock_slew, slot: 320, offset: 1s, duration: 32s, targets: [3], step: 866ms}
