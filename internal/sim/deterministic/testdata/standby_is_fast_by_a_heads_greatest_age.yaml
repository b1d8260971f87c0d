name: standby_is_fast_by_a_heads_greatest_age
seed: 40
first_slot: 64
slot_count: 24
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 76, offset: 350ms, duration: 5400ms, targets: [0], step: 8400ms}
  - {kind: standby, slot: 76, offset: 350ms, duration: 5400ms, targets: [0]}
  - {kind: upstream, slot: 76, duration: 5750ms, targets: [2], mode: wrong_clock, step: 8400ms}
