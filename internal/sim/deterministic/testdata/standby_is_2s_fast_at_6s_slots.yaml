seed: 947
first_slot: 64
slot_count: 30
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 0.1}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s}
faults:
  - {kind: clock_step, slot: 77, offset: 1364ms, duration: 17356ms, targets: [0], step: 2000ms}
  - {kind: standby, slot: 77, offset: 1364ms, duration: 17356ms, targets: [0]}
