description: The only upstream changes its sync_distance convention.
slot_count: 400
chain: {slot_duration: 2s, sync_committee_size: 4, empty_slot_probability: 0.03}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: sync_distance_change, targets: [0], slot: 130}
