name: fast_standby_beside_a_hung_upstream
seed: 41
first_slot: 64
slot_count: 24
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0.3, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 76, offset: 5050ms, duration: 38300ms, targets: [0], step: 9300ms}
  - {kind: standby, slot: 76, offset: 5050ms, duration: 38300ms, targets: [0]}
  - {kind: upstream, slot: 76, duration: 30s, targets: [0], mode: hang}
