name: slow_standby_starts_in_empty_slots
seed: 79000395
first_slot: 64
slot_count: 30
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0.3}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 0.1}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, step: -20s, slot: 73, offset: 3.933s, duration: 23.719s, targets: [0]}
  - {kind: standby, slot: 73, offset: 3.933s, duration: 23.719s, targets: [0]}
