description: The only upstream is optimistic, and later syncing, for 400 ms after each block.
slot_count: 200
chain: {slot_duration: 2s, sync_committee_size: 4, empty_slot_probability: 0.1}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: brief_optimistic, targets: [0], slot: 120, duration: 200s, delay: 400ms}
  - {kind: upstream, mode: brief_syncing, targets: [0], slot: 220, duration: 200s, delay: 400ms}
