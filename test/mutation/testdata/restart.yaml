description: Restarts inside a slot with an intact and a wiped store, a downtime of two slots, and a full disk.
first_slot: 130
slot_count: 7
warmup: 4s
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
clocks: {operator_errors: [-500ms, 500ms, 0s, 0s]}
faults:
  - {kind: kill, targets: [2], slot: 130, offset: 800ms, duration: 10ms}
  - {kind: wipe, targets: [3], slot: 131, offset: 800ms, duration: 10ms}
  - {kind: terminate, targets: [2], slot: 132, offset: 400ms, duration: 5s}
  - {kind: full_disk, targets: [1], slot: 135}
