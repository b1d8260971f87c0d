name: slow_restore_beside_a_hung_first_upstream
seed: 5
first_slot: 64
slot_count: 24
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0.6, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 70, targets: [0], step: -3300ms}
  - {kind: restore, slot: 78, offset: 1650ms, duration: 100ms, backup_age: 4s, targets: [0]}
  - {kind: reboot, slot: 78, offset: 1751ms, duration: 100ms, targets: [0]}
  - {kind: upstream, slot: 78, duration: 10s, targets: [0], mode: hang}
