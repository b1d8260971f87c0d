description: Restarts inside a slot with an intact and a wiped store, a downtime that covers a slot, and a full disk.
first_slot: 130
slot_count: 4
warmup: 6s
chain: {slot_duration: 4s}
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
clocks: {operator_errors: [-500ms, 500ms, 0s, 0s]}
faults:
  # SIGTERM precedes the attestations by 633 ms on operator 0, and by 433 ms on operator 2.
  - {kind: terminate, targets: [0], slot: 130, offset: 1200ms, duration: 8s}
  # Each restart follows the attestations by 667 ms and precedes their deadline by 1.5 s.
  - {kind: kill, targets: [2], slot: 130, offset: 2s, duration: 10ms}
  - {kind: wipe, targets: [3], slot: 131, offset: 2s, duration: 10ms}
  # No commit is in progress at this offset: one that is saved without its marker and its abort is listed as fired.
  - {kind: full_disk, targets: [1], slot: 131, offset: 3300ms}
  - {kind: terminate, targets: [2], slot: 132, offset: 900ms, duration: 2s}
