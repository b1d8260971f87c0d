name: validators_leave_and_return_during_a_standby
seed: 1
first_slot: 64
slot_count: 64
chain: {slot_duration: 2s, slots_per_epoch: 32}
topology: {validator_count: 16, cluster_count: 1}
queries: {rate: 0}
faults:
    - {kind: standby, slot: 70, duration: 1m2s, targets: [3]}
    - {kind: remove_validators, slot: 72, duration: 52s, targets: [3], validators: ["1", "2", "3", "4", "5", "6"]}
