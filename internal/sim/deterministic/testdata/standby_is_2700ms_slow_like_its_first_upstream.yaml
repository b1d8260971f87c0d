seed: 740
first_slot: 64
slot_count: 30
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0.3}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 0.1}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s}
faults:
  - {kind: clock_step, slot: 73, offset: 148ms, duration: 7357ms, targets: [0], step: -2700ms}
  - {kind: standby, slot: 73, offset: 148ms, duration: 7357ms, targets: [0]}
  - {kind: upstream, slot: 73, offset: 148ms, duration: 9357ms, targets: [0], mode: wrong_clock, step: -2700ms}
