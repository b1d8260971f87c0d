name: first_date_hides_a_fast_standby
seed: 395
first_slot: 64
slot_count: 24
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0.3, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 76, offset: 11500ms, duration: 23600ms, targets: [0], step: 2700ms}
  - {kind: standby, slot: 76, offset: 11500ms, duration: 23600ms, targets: [0]}
  - {kind: upstream, slot: 76, duration: 30s, targets: [0], mode: hang}
