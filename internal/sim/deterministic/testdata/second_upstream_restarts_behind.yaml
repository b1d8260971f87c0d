description: The second of two upstreams restarts two epochs behind.
slot_count: 80
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: restarted, targets: [1], slot: 140, duration: 20s, depth: 64}
