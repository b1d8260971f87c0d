description: A reorg happens while one operator is paused and another suspended.
slot_count: 60
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: pause, targets: [0], slot: 136, duration: 8s}
  - {kind: suspend, targets: [1], slot: 136, duration: 8s}
  - {kind: reorg, slot: 136, offset: 1s, depth: 70}
  - {kind: reorg, slot: 164, offset: 1s, depth: 70}
  - {kind: reorg, slot: 172, offset: 1s, depth: 70}
