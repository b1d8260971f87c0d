name: slow_standby_with_a_delayed_date
seed: 61
first_slot: 64
slot_count: 24
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0.8, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 70, targets: [0], step: -14s}
  - {kind: standby, slot: 76, offset: 5500ms, duration: 60s, targets: [0]}
  - {kind: upstream, slot: 76, duration: 20s, targets: [0], mode: slow, endpoint: spec, delay: 10s}
