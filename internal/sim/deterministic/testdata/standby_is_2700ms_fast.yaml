seed: 998
first_slot: 64
slot_count: 30
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0.3}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 0.1}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 79, offset: 1572ms, duration: 19735ms, targets: [0], step: 2700ms}
  - {kind: standby, slot: 79, offset: 1572ms, duration: 19735ms, targets: [0]}
