description: >-
  Three operators lose their history on a wrong clock on which a head is current. The first clock is 20 s fast, the
  second is 8 s slow, and the third is 14 s slow from a reboot.
first_slot: 64
slot_count: 30
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 1, per_operator: 1}
faults:
  - {kind: clock_step, slot: 80, offset: 5s, duration: 30s, targets: [0], step: 20s}
  - {kind: restore, slot: 82, offset: 11s, duration: 1s, backup_age: 100s, targets: [0]}
  - {kind: clock_step, slot: 80, offset: 5s, duration: 60s, targets: [1], step: -8s}
  - {kind: restore, slot: 80, offset: 5s, duration: 500ms, backup_age: 100s, targets: [1]}
  - {kind: clock_step, slot: 80, offset: 1s, duration: 60s, targets: [2], step: -14s}
  - {kind: reboot, slot: 80, offset: 1s, duration: 100ms, targets: [2]}
  - {kind: restore, slot: 80, offset: 1200ms, duration: 100ms, backup_age: 100s, targets: [2]}
